//! A lightweight host's two sides of a handoff. It follows the real rules, makes the calls that a
//! real host makes and opens a real stream; but a wait stands in for the pages.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, Problem, Result};
use stillpoint_handoff::part::{Action, Condition, Part};
use stillpoint_handoff::{AttemptId, GuestId, Mark, Side, Ticket, Word};
use stillpoint_protocol::{Attempt, Mandate, Plan, Report, Role, Stream, spawn};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};

use crate::host::{LightHost, State};
use crate::report::{Sending, now_s};

/// How long a source waits for its destination on the stream.
const PATIENCE: Duration = Duration::from_secs(1);

const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct LightPart {
    attempt: Attempt,
    side: Side,
    mandate: Mandate,
    rules: Part,
    mark: Mark,
    copy: Condition,
    pub born: Instant,
    pub time_given: Option<Duration>,
    is_finished: bool,
}

impl LightPart {
    pub fn new(attempt: Attempt, side: Side, mandate: Mandate) -> Self {
        let (rules, born) = (Part::new(side), Instant::now());
        let (mark, copy) = (Mark::Open, Condition::Engaged);
        Self {
            attempt,
            side,
            mandate,
            rules,
            mark,
            copy,
            born,
            time_given: None,
            is_finished: false,
        }
    }

    pub fn departure_of(&self, guest: GuestId) -> Option<&Ticket> {
        (self.mark == Mark::Left && self.attempt.guest.id == guest).then_some(&self.attempt.ticket)
    }

    fn word(&self) -> Word {
        let word = Word { finished: self.is_finished, ..self.mark.into() };
        if self.rules.is_pledged() { word.with_pledge(self.side) } else { word }
    }
}

impl LightHost {
    /// Gives a part news, does at once all that the rules then ask, and returns its word.
    fn learn(&self, id: AttemptId, news: impl FnOnce(&mut LightPart)) -> Word {
        let State { parts, copies, authorities, .. } = &mut *self.state.lock();
        let Some(part) = parts.get_mut(&id) else { return Mark::NoTrace.into() };
        news(part);
        let guest = part.attempt.guest.id;
        while !part.is_finished {
            match part.rules.next(part.copy, part.mark, part.born.elapsed()) {
                Action::Wait(_) | Action::Restore | Action::Reopen => break,
                Action::Mark(mark) => part.mark = mark,
                Action::Save => part.mark = Mark::Saved,
                Action::Resume | Action::Run(_) => {
                    part.mark = if part.side == Side::Source { Mark::Kept } else { Mark::Ran };
                    part.copy = Condition::Free;
                    copies.entry(guest).and_modify(|copy| copy.role = Role::Owner(None));
                }
                Action::End => {
                    authorities.end(guest);
                    (_, part.copy) = (copies.remove(&guest), Condition::Gone);
                }
                Action::Done => {
                    part.is_finished = true;
                    let (attempt, signed) = (part.attempt.clone(), part.mandate.signed.clone());
                    let (host, report) = (self.shared(), Report::of(part.word()));
                    spawn(async move {
                        let tell = || {
                            let (attempt, signed) = (attempt.clone(), Some(signed.clone()));
                            let report = report.clone();
                            host.uplink.call(move |to| {
                                Box::pin(to.report(attempt.clone(), signed.clone(), report.clone()))
                            })
                        };
                        host.insist(tell).await
                    });
                }
            }
        }
        part.word()
    }

    pub(crate) fn answer(&self, id: AttemptId, heard: Option<Word>, call_off: bool) -> Word {
        self.learn(id, |part| {
            heard.into_iter().for_each(|word| part.rules.hear(word));
            if call_off {
                part.rules.call_off();
            }
        })
    }

    pub(crate) fn pledge(&self, id: AttemptId) -> Word {
        self.learn(id, |part| {
            if part.mark.can_pledge(part.side) {
                part.rules.pledge();
            }
        })
    }

    pub(crate) async fn hand_over(self: Arc<Self>, plan: Plan, mandate: Mandate) {
        let (attempt, id) = (&plan.attempt, plan.attempt.ticket.attempt);
        let turn = if plan.shares_link { None } else { Some(self.link.lock().await) };
        let began_s = now_s();
        let stream = self.network.open_stream(&mandate.peer).await;
        self.copy(attempt.guest.memory_bytes).await;
        let cleared = self.insist(|| self.uplink.call(|to| Box::pin(to.clear(attempt.clone()))));
        let cleared = cleared.await;
        let mut sending =
            Sending { to: attempt.ticket.to.clone(), began_s, ended_s: now_s(), handoff_ms: None };
        drop(turn);

        if let (Ok(mut stream), Ok(())) = (stream, cleared)
            && self.freeze(attempt)
        {
            let frozen = Instant::now();
            let exchange = async {
                let parcel = self.state.lock().authorities.pack(attempt);
                let parcel = serde_json::to_vec(&parcel.map_err(io::Error::other)?)?;
                stream.write_u128(id.0).await?;
                stream.write_u32(parcel.len() as u32).await?;
                stream.write_all(&parcel).await?;
                self.converse(id, &mut stream).await
            };
            if let Ok(Ok(Mark::Left)) = timeout(PATIENCE, exchange).await {
                sending.handoff_ms = Some(frozen.elapsed().as_secs_f64() * 1e3);
            }
        }
        self.state.lock().sent.push(sending);
        self.see_it_out(attempt).await;
    }

    fn freeze(&self, attempt: &Attempt) -> bool {
        let freeze = |part: &mut LightPart| part.mark = part.mark.max(Mark::Frozen);
        let is_frozen = self.learn(attempt.ticket.attempt, freeze).mark == Mark::Frozen;
        if let Some(copy) =
            self.state.lock().copies.get_mut(&attempt.guest.id).filter(|_| is_frozen)
        {
            copy.role = Role::Sealed(attempt.ticket.clone());
        }
        is_frozen
    }

    pub(crate) async fn receive(&self, mut stream: Box<dyn Stream>) -> io::Result<()> {
        let id = AttemptId(stream.read_u128().await?);
        let mut parcel = vec![0; stream.read_u32().await? as usize];
        stream.read_exact(&mut parcel).await?;
        let attempt = {
            let State { parts, authorities, .. } = &mut *self.state.lock();
            let open = parts.get(&id).filter(|part| part.mark == Mark::Open);
            if let Some((part, parcel)) = open.zip(serde_json::from_slice(&parcel)?) {
                authorities.unpack(part.attempt.guest.id, parcel).map_err(io::Error::other)?;
            }
            parts.get(&id).map(|part| part.attempt.clone())
        };
        let word = self.learn(id, |part| {
            part.copy = if part.mark == Mark::Open { Condition::Verified } else { part.copy };
        });
        let exchange = async {
            stream.write_u8(word.mark as u8).await?;
            self.converse(id, &mut stream).await
        };
        let _ = timeout(PATIENCE, exchange).await;
        if let Some(attempt) = attempt {
            self.see_it_out(&attempt).await;
        }
        Ok(())
    }

    /// Answers each of the other host's marks with this one's, until that is final.
    async fn converse(&self, id: AttemptId, stream: &mut Box<dyn Stream>) -> io::Result<Mark> {
        loop {
            stream.flush().await?;
            let heard = Mark::from_number(stream.read_u8().await?.into());
            let mark = self.answer(id, heard.map(Word::from), false).mark;
            if mark == Mark::Left {
                return Ok(mark);
            }
            stream.write_u8(mark as u8).await?;
            if mark.is_final() {
                return stream.flush().await.map(|()| mark);
            }
        }
    }

    /// Gives up what is still this host's to give up, and asks the other host for the rest.
    async fn see_it_out(&self, attempt: &Attempt) {
        let mut word = self.answer(attempt.ticket.attempt, None, true);
        while !word.finished {
            let relay = self.uplink.call(|to| Box::pin(to.relay(attempt.clone(), word.into())));
            let heard = relay.await.ok().map(|report| report.statement.word);
            word = self.answer(attempt.ticket.attempt, heard, true);
            self.wait_about(RETRY_AFTER).await;
        }
    }

    async fn insist<F: Future<Output = Result<()>>>(&self, call: impl Fn() -> F) -> Result<()> {
        loop {
            match call().await {
                Err(Problem { code: Code::Unreachable | Code::Overloaded, .. }) => {
                    self.wait_about(RETRY_AFTER).await;
                }
                answer => return answer,
            }
        }
    }
}
