//! A client that writes a history of what it sends and gets back.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stillpoint_api::{
    Code, Filter, Guest, Limit, Migration, NewGuest, Problem, Result, Snapshot, Span,
};
use stillpoint_checker::{
    Call, Command, During, Event, Harm, History, Look, MigrationLook, Missing, Nanos, Reply,
    RunState, Sum,
};
use stillpoint_http::{Accepted, Client, Once, Pause, Paused, Plain, Released, Resume, Wake};
use stillpoint_synthetic::{Witness, boot_id, monotonic_ns};

use crate::witness::executions;

/// Clones share one history. Guests are filed by name, so a name must not be reused. Each method
/// makes one try; repeat it under the same `request` to retry.
#[derive(Clone)]
pub struct Recorder {
    client: Client,
    log: Arc<Mutex<Log>>,
}

#[derive(Default)]
struct Log {
    events: Vec<Event>,
    /// The first look at each migration, the last that found it undecided, and each outcome and landing.
    migrations: HashMap<String, Vec<MigrationLook>>,
    faults: Vec<stillpoint_checker::Fault>,
}

/// A recorded fault, until [`Recorder::fault_ended`].
pub struct FaultMark(usize);

pub(crate) async fn timed<T>(call: impl Future<Output = T>) -> (During, T) {
    let sent = monotonic_ns();
    let result = call.await;
    (During(sent, monotonic_ns()), result)
}

fn released(reply: &Released) -> Reply {
    let released = |state| Reply::Released { state, epoch: Some(reply.epoch) };
    RunState::shown(reply.state).map_or(Reply::Unknown, released)
}

fn stamped(reply: &Accepted) -> Reply {
    Reply::Stamped(reply.epoch)
}

fn plain(request: &str) -> Plain {
    Plain { request_id: Some(request.into()), seen_epoch: None }
}

impl Recorder {
    pub fn new(client: Client) -> Self {
        Self { client, log: Arc::default() }
    }

    /// Writes the same history through another client, such as a host's.
    pub fn through(&self, client: Client) -> Self {
        Self { client, log: self.log.clone() }
    }

    /// For calls that a history has no use for.
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn push(&self, event: Event) {
        self.log.lock().events.push(event);
    }

    async fn call<T>(
        &self,
        (guest, request): (&str, &str),
        command: Command,
        call: impl Future<Output = Result<T>>,
        granted: impl FnOnce(&T) -> Reply,
    ) -> Result<T> {
        let (during, result) = timed(call).await;
        let reply = result.as_ref().map_or_else(Reply::of_problem, granted);
        let (guest, request) = (guest.into(), request.into());
        self.push(Event::Call(Call { guest, request, during, command, reply }));
        result
    }

    pub async fn create(&self, guest: NewGuest) -> Result<Guest> {
        let (during, guest) = timed(self.client.create_guest(guest)).await;
        let guest = guest?;
        let mut log = self.log.lock();
        log.events.push(Event::Identified { guest: guest.name.clone(), id: guest.id.clone() });
        log.events.extend(Look::of(&guest, during).map(Event::Created));
        Ok(guest)
    }

    /// A guest that is shown as lost is recorded as missing.
    pub async fn look(&self, guest: &str) -> Result<Guest> {
        let (during, guest) = timed(self.client.guest(guest)).await;
        let guest = guest?;
        match Look::of(&guest, during) {
            Some(look) => self.push(Event::Looked(look)),
            None => self.missing(&guest.name, Some(guest.host.clone())),
        }
        Ok(guest)
    }

    pub fn missing(&self, guest: &str, host: Option<String>) {
        self.push(Event::Missing(Missing { guest: guest.into(), at: monotonic_ns(), host }));
    }

    /// Has the guest sum all its memory. A daemon that stalls loses its hold, and may be asked again.
    pub async fn sum(&self, guest: &str) -> Result<()> {
        let (during, sums) = timed(self.client.checksum(guest)).await;
        let sums = sums.map_err(|problem| Problem {
            retryable: problem.retryable || problem.code == Code::HoldLapsed,
            ..problem
        })?;
        self.push(Event::Summed(Sum::of(guest, &sums, during)));
        Ok(())
    }

    /// The client withdraws a try whose outcome is unknown. Follow it with
    /// [`cancel_pause`](Self::cancel_pause) to put the end of its hold on record.
    pub async fn pause(&self, guest: &str, request: &str, ttl: Option<Duration>) -> Result<Paused> {
        let pause =
            Pause { request_id: Some(request.into()), ..Pause::lasting(Limit(ttl.map(Span))) };
        let command = Command::Pause { ttl: ttl.map(|ttl| ttl.as_nanos() as Nanos) };
        let call = self.client.pause(guest, pause);
        self.call((guest, request), command, call, |it| Reply::Stamped(it.epoch)).await
    }

    pub async fn resume(&self, guest: &str, request: &str, epoch: u64) -> Result<Released> {
        let resume = Resume { request_id: Some(request.into()), ..Resume::at(epoch) };
        let call = self.client.resume(guest, resume);
        self.call((guest, request), Command::Resume { epoch }, call, released).await
    }

    pub async fn cancel_pause(&self, guest: &str, request: &str, pause: &str) -> Result<Released> {
        let (request_id, pause_request_id) = (Some(request.into()), Some(pause.into()));
        let call =
            self.client.resume(guest, Resume { request_id, pause_request_id, ..Resume::default() });
        self.call((guest, request), Command::CancelPause { request: pause.into() }, call, released)
            .await
    }

    pub async fn suspend(&self, guest: &str, request: &str) -> Result<Accepted> {
        let call = self.client.suspend(guest, plain(request));
        self.call((guest, request), Command::Suspend, call, stamped).await
    }

    pub async fn wake(&self, guest: &str, request: &str, epoch: u64) -> Result<Released> {
        let call =
            self.client.wake(guest, Wake { request_id: Some(request.into()), ..Wake::at(epoch) });
        self.call((guest, request), Command::Wake { epoch }, call, released).await
    }

    pub async fn reboot(&self, guest: &str, request: &str) -> Result<Accepted> {
        let call = self.client.reboot(guest, plain(request));
        self.call((guest, request), Command::Reboot, call, stamped).await
    }

    pub async fn snapshot(&self, guest: &str, request: &str) -> Result<Snapshot> {
        let call = self.client.take_snapshot(guest, Once { request_id: Some(request.into()) });
        self.call((guest, request), Command::Snapshot, call, |it| Reply::Stamped(it.epoch)).await
    }

    pub async fn migration(&self, id: &str) -> Result<Migration> {
        let (during, migration) = timed(self.client.migration(id)).await;
        migration.inspect(|migration| self.log.lock().saw(migration, during))
    }

    pub async fn migrations(&self, filter: Filter) -> Result<Vec<Migration>> {
        let (during, page) = timed(self.client.migrations(filter)).await;
        let migrations = page?.items;
        // The lock is taken anew for each, so that a long list does not delay the storm.
        migrations.iter().for_each(|migration| self.log.lock().saw(migration, during));
        Ok(migrations)
    }

    /// Call it just before causing the fault.
    pub fn fault_begins(&self, node: &str, harm: Harm) -> FaultMark {
        let mut log = self.log.lock();
        let (node, from) = (node.into(), monotonic_ns());
        log.faults.push(stillpoint_checker::Fault { node, harm, from, until: None });
        FaultMark(log.faults.len() - 1)
    }

    pub fn fault_ended(&self, mark: FaultMark) {
        self.log.lock().faults[mark.0].until = Some(monotonic_ns());
    }

    pub(crate) fn has_had_fault(&self, node: &str) -> bool {
        self.log.lock().faults.iter().any(|fault| fault.node == node)
    }

    /// Declares that faults are over, and that no migration or snapshot is under way.
    pub fn settled(&self) {
        self.push(Event::Settled(monotonic_ns()));
    }

    /// Takes out all that was recorded, and adds the vCPUs' own record.
    pub fn finish(&self, witnesses: Vec<Witness>) -> History {
        let Log { mut events, migrations, faults } = std::mem::take(&mut *self.log.lock());
        events.extend(migrations.into_values().flatten().map(Event::Migration));
        events.extend(faults.into_iter().map(Event::Fault));
        events.extend(executions(witnesses, &events));
        History { clock: boot_id().into(), events }
    }
}

impl Log {
    fn saw(&mut self, migration: &Migration, during: During) {
        let look = MigrationLook::of(migration, during);
        let looks = self.migrations.entry(look.id.clone()).or_default();
        match looks.as_mut_slice() {
            [_, .., last] if (last.outcome, last.landed) == (look.outcome, look.landed) => {
                *last = look
            }
            _ => looks.push(look),
        }
    }
}
