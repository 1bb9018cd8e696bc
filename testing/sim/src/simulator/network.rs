//! Calls and streams that can be lost, late, repeated, reset or silently held back.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_api::{Problem, Result};
use stillpoint_protocol::{BEGIN_WITHIN, Endpoint, Identity, Network, Peer, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::Notify;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout_at};

use super::dice::pass;
use super::scheduler::Life;
use super::stage::{Stage, note};

/// The chances, in percent, of harm to each message while the storm lasts.
#[derive(Clone, Copy, Debug)]
pub struct Noise {
    pub loss: u32,
    pub delay: u32,
    pub repeat: u32,
    /// For each piece of a stream.
    pub reset: u32,
    /// The longest ordinary trip, in milliseconds.
    pub latency: u64,
    /// As in TCP, a connection's later messages wait behind one that is late, lost or unacknowledged.
    pub keeps_order: bool,
}

impl Noise {
    pub fn loses_time(self) -> bool {
        self.loss + self.delay > 0
    }
}

/// The longest that noise delays a message.
pub const LATEST_MESSAGE: Duration = Duration::from_secs(4);

/// The longest wait, in milliseconds, for a segment to be sent again once its link is back.
const RETRANSMIT: u64 = 800;

/// How long a kernel keeps a connection whose handshake gets no further. Linux takes a minute.
const HALF_OPEN_FOR: Duration = Duration::from_secs(5);

/// One direction of a connection. It says whether its last message is unacknowledged.
type Pipe = tokio::sync::Mutex<bool>;

#[derive(Clone)]
struct Listener {
    identity: Identity,
    life: Arc<Life>,
    endpoint: Arc<dyn Endpoint>,
}

/// Drops what `from` sends to `to`. `None` is every node.
#[derive(Clone, Debug, PartialEq)]
pub struct Cut {
    pub from: Option<String>,
    pub to: Option<String>,
}

impl Cut {
    fn covers(&self, from: &str, to: &str) -> bool {
        let covers = |end: &Option<String>, node| end.as_deref().is_none_or(|end| end == node);
        covers(&self.from, from) && covers(&self.to, to)
    }
}

/// For each node, a rate, and until when earlier bytes use that up. Only scripts set one.
#[derive(Default)]
pub struct Bottlenecks(Mutex<BTreeMap<String, (u64, Instant)>>);

impl Bottlenecks {
    #[cfg(test)]
    pub fn set(&self, node: &str, bytes_s: u64) {
        self.0.lock().insert(node.into(), (bytes_s, Instant::now()));
    }

    async fn pass(&self, node: &str, bytes: usize) {
        let through_at = self.0.lock().get_mut(node).map(|(bytes_s, free_at)| {
            let time = Duration::from_secs_f64(bytes as f64 / *bytes_s as f64);
            *free_at = Instant::now().max(*free_at) + time;
            *free_at
        });
        if let Some(time) = through_at {
            tokio::time::sleep_until(time).await;
        }
    }
}

pub struct Wires {
    stage: Arc<Stage>,
    noise: Noise,
    listeners: Mutex<BTreeMap<String, Listener>>,
    cuts: Mutex<Vec<Cut>>,
    ended_cuts: Mutex<Vec<(Cut, Instant)>>,
    mended: Notify,
    /// The machines that are off for good, and so answer no knock.
    pub dead: Mutex<BTreeSet<String>>,
    /// When a node's call last reached another, whose answer could not reach it.
    half_open: Mutex<BTreeMap<[String; 2], Instant>>,
    /// The nodes whose connections seem to come from another address.
    pub behind_nat: Mutex<BTreeMap<String, std::net::IpAddr>>,
    /// The next call of this name is lost without a trace.
    doomed: Mutex<Option<&'static str>>,
    /// The caller of the next call of this name stalls for so long, just before it sends it.
    stalled: Mutex<Option<(&'static str, Duration)>>,
    /// Every call that contains this text is lost, until then.
    banned: Mutex<Option<(&'static str, Instant)>>,
    /// The offers of signed entries that were lost, with the hosts that they were for.
    lost_offers: Mutex<Vec<(String, Bytes)>>,
    /// What calls lose on their way, as if their nodes did not know those fields.
    pub unknown_fields: Mutex<&'static [&'static str]>,
    /// What is replaced in every call and reply of this node, as if it were of an older release.
    pub dialect: Mutex<Option<(&'static str, Replacements)>>,
    /// How many calls have carried copies of stops.
    pub calls_for_stops: Mutex<usize>,
    pub bytes_for_stops: Mutex<usize>,
    pub calls_for_traces: Mutex<usize>,
    /// The most bytes a second that streams carry out of a node, and into one, although it says more.
    pub slow_senders: Bottlenecks,
    pub slow_receivers: Bottlenecks,
    /// Each stream's two nodes, and the task that carries it.
    streams: Mutex<Vec<([String; 2], AbortHandle)>>,
    /// The connections for calls, by caller and callee: their requests, and their replies.
    connections: Mutex<BTreeMap<[String; 2], Arc<[Pipe; 2]>>>,
}

type Replacements = &'static [(&'static str, &'static str)];

impl Wires {
    pub fn new(stage: Arc<Stage>, noise: Noise) -> Arc<Self> {
        let (listeners, cuts, mended, doomed, banned, streams, connections) = Default::default();
        Arc::new(Self {
            stage,
            noise,
            listeners,
            cuts,
            mended,
            ended_cuts: Mutex::default(),
            dead: Mutex::default(),
            half_open: Mutex::default(),
            behind_nat: Mutex::default(),
            doomed,
            stalled: Mutex::default(),
            banned,
            lost_offers: Mutex::default(),
            unknown_fields: Mutex::default(),
            dialect: Mutex::default(),
            calls_for_stops: Mutex::default(),
            bytes_for_stops: Mutex::default(),
            calls_for_traces: Mutex::default(),
            slow_senders: Bottlenecks::default(),
            slow_receivers: Bottlenecks::default(),
            streams,
            connections,
        })
    }

    pub fn plug(self: &Arc<Self>, node: &str, identity: Identity, life: &Arc<Life>) -> Arc<Plug> {
        Arc::new(Plug { wires: self.clone(), node: node.into(), identity, life: life.clone() })
    }

    pub fn unplug(&self, node: &str) {
        let listener = self.listeners.lock().remove(node);
        drop(listener);
        self.connections.lock().retain(|ends, _| !ends.iter().any(|end| end == node));
        self.reset_streams(node);
    }

    pub fn reset_streams(&self, node: &str) {
        let streams = &mut *self.streams.lock();
        let of_node = streams.extract_if(.., |(ends, _)| ends.iter().any(|end| end == node));
        of_node.for_each(|(_, carrier)| carrier.abort());
    }

    #[cfg(test)]
    pub fn lose_next(&self, call: &'static str) {
        *self.doomed.lock() = Some(call);
    }

    #[cfg(test)]
    pub fn stall_next(&self, call: &'static str, time: Duration) {
        *self.stalled.lock() = Some((call, time));
    }

    /// Loses the requests that have `text`, which may begin with the receiver's name and a space.
    /// `SENDER>` before it spares those of other nodes.
    #[cfg(test)]
    pub fn lose_all(&self, text: &'static str, time: Duration) {
        *self.banned.lock() = Some((text, Instant::now() + time));
    }

    pub fn cut(&self, cut: Cut) {
        self.cuts.lock().push(cut);
    }

    pub fn mend(&self, cut: &Cut) {
        self.cuts.lock().extract_if(.., |other| other == cut).next();
        self.ended_cuts.lock().push((cut.clone(), Instant::now()));
        self.mended.notify_waiters();
    }

    fn is_cut(&self, from: &str, to: &str) -> bool {
        from != to && self.cuts.lock().iter().any(|cut| cut.covers(from, to))
    }

    pub fn has_been_open(&self, from: &str, to: &str, time: Duration) -> bool {
        let was_cut = |(cut, end): &(Cut, Instant)| cut.covers(from, to) && end.elapsed() < time;
        !self.is_cut(from, to) && !self.ended_cuts.lock().iter().any(was_cut)
    }

    fn is_half_open(&self, from: &str, to: &str) -> bool {
        let began = self.half_open.lock().get(&[from.into(), to.into()]).copied();
        began.is_some_and(|at| at.elapsed() < HALF_OPEN_FOR)
    }

    /// One trip. It waits out a partition.
    async fn travel(&self, from: &str, to: &str, pipe: &Pipe) {
        let is_late = self.stage.strikes(self.noise.delay);
        let longest = if is_late { LATEST_MESSAGE.as_millis() as u64 } else { self.noise.latency };
        let arrival = Instant::now() + self.stage.dice.millis(longest);
        let turn = if self.noise.keeps_order { Some(pipe.lock().await) } else { None };
        pass(arrival.saturating_duration_since(Instant::now())).await;
        let Some(mut is_unacknowledged) = turn else { return self.wait_for_link(from, to).await };
        while self.is_cut(from, to) || *is_unacknowledged && self.is_cut(to, from) {
            self.stage.mark("network: a connection waits behind a lost message");
            let began = Instant::now();
            self.wait_for_link(from, to).await;
            if *is_unacknowledged {
                self.wait_for_link(to, from).await;
            }
            pass(self.stage.dice.millis(RETRANSMIT).min(began.elapsed())).await;
        }
        *is_unacknowledged = self.is_cut(to, from);
    }

    pub async fn wait_for_link(&self, from: &str, to: &str) {
        while self.is_cut(from, to) {
            self.mended.notified().await;
        }
    }

    /// Takes a connection's first trip, and finds who listens.
    async fn reach(&self, from: &str, to: &Peer, pipe: &Pipe) -> Option<Listener> {
        self.travel(from, &to.address, pipe).await;
        self.listeners.lock().get(&to.address).filter(|it| it.identity == to.identity).cloned()
    }

    /// The hosts that an offer with this text has failed to reach.
    pub fn missed(&self, text: &str) -> Vec<String> {
        let lost = self.lost_offers.lock();
        let missed = lost.iter().filter(|(_, offer)| String::from_utf8_lossy(offer).contains(text));
        missed.map(|(host, _)| host.clone()).collect()
    }

    fn note_lost(&self, to: &str, message: &Bytes) {
        if method(message) == "exchange" {
            self.lost_offers.lock().push((to.into(), message.clone()));
        }
    }

    async fn lose_by_chance(&self, from: &str, to: &str, message: &Bytes) -> Result<()> {
        if self.stage.strikes(self.noise.loss) || self.is_cut(from, to) && self.stage.strikes(50) {
            note!(self.stage, "{from} -> {to} is lost");
            self.note_lost(to, message);
            if self.stage.dice.percent(50) {
                std::future::pending::<()>().await;
            }
            return Err(Problem::unreachable("the connection was reset"));
        }
        Ok(())
    }

    async fn carry(
        &self,
        mut input: ReadHalf<DuplexStream>,
        mut output: WriteHalf<DuplexStream>,
        [from, to]: [&str; 2],
    ) -> io::Result<()> {
        let (mut piece, pipe) = (Vec::new(), Pipe::default());
        while input.read_buf(&mut piece).await? > 0 {
            self.slow_senders.pass(from, piece.len()).await;
            self.slow_receivers.pass(to, piece.len()).await;
            self.travel(from, to, &pipe).await;
            if self.stage.strikes(self.noise.reset) {
                note!(self.stage, "{from} => {to} is reset");
                self.stage.mark("network: a stream is reset inside a frame");
                output.write_all(&piece[..self.stage.dice.range(0..=piece.len())]).await?;
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            output.write_all(&piece).await?;
            piece.clear();
            piece.reserve(16 << 10);
        }
        self.travel(from, to, &pipe).await;
        output.shutdown().await
    }
}

/// One daemon's way onto the network.
#[derive(Clone)]
pub struct Plug {
    wires: Arc<Wires>,
    node: String,
    identity: Identity,
    life: Arc<Life>,
}

impl Plug {
    pub fn listen(&self, endpoint: Arc<dyn Endpoint>) {
        let listener =
            Listener { identity: self.identity.clone(), life: self.life.clone(), endpoint };
        self.wires.listeners.lock().insert(self.node.clone(), listener);
    }

    /// Goes on after the caller has given up or died. None if the request came too late.
    async fn exchange(self, to: Peer, request: Bytes, budget: Duration) -> Result<Option<Bytes>> {
        let stall = self.wires.stalled.lock().take_if(|(call, _)| *call == method(&request));
        if let Some((_, time)) = stall {
            tokio::time::sleep(time).await;
        }
        let Self { wires, node: from, identity, .. } = self;
        let (stage, sent) = (&wires.stage, Instant::now());
        let has = |text: &str| {
            let (sender, text) = text.split_once('>').unwrap_or((&from, text));
            sender == from
                && format!("{} {}", to.address, String::from_utf8_lossy(&request)).contains(text)
        };
        let is_banned = wires.banned.lock().is_some_and(|(text, end)| sent < end && has(text));
        if is_banned || wires.doomed.lock().take_if(|call| *call == method(&request)).is_some() {
            wires.note_lost(&to.address, &request);
            std::future::pending::<()>().await;
        }
        if !wires.is_cut(&from, &to.address) && wires.is_cut(&to.address, &from) {
            wires.half_open.lock().insert([from.clone(), to.address.clone()], sent);
        }
        wires.lose_by_chance(&from, &to.address, &request).await?;
        let ends = [from.clone(), to.address.clone()];
        let connection = wires.connections.lock().entry(ends).or_default().clone();
        let [requests, replies] = &*connection;
        let refused = || Problem::unsent(format!("{} refused the connection", to.address));
        let Listener { life, endpoint, .. } =
            wires.reach(&from, &to, requests).await.ok_or_else(refused)?;
        note!(stage, "{from} -> {} {}", to.address, String::from_utf8_lossy(&request));

        let serve = |delay: Option<Duration>| {
            let (endpoint, identity, request) =
                (endpoint.clone(), identity.clone(), request.clone());
            life.spawn(async move {
                if let Some(delay) = delay {
                    pass(delay).await;
                }
                if sent.elapsed() >= budget.min(BEGIN_WITHIN) {
                    return None;
                }
                Some(endpoint.serve_call(&identity, request, budget - sent.elapsed()).await)
            })
        };
        if stage.strikes(wires.noise.repeat) {
            let delay = stage.dice.millis(budget.min(BEGIN_WITHIN).as_millis() as u64);
            note!(stage, "{from} -> {} will be repeated in {delay:?}", to.address);
            serve(Some(delay));
        }
        let reply = serve(None).await.map_err(|_| Problem::unreachable("the peer died"))?;
        match &reply {
            Some(reply) => mark_exchange(stage, &request, reply),
            None => stage.mark("network: a call arrives too late to be served"),
        }

        wires.lose_by_chance(&to.address, &from, &Bytes::new()).await?;
        wires.travel(&to.address, &from, replies).await;
        let Some(reply) = reply else { return Ok(None) };
        note!(
            stage,
            "{from} <- {} {}: {}",
            to.address,
            method(&request),
            String::from_utf8_lossy(&reply)
        );
        Ok(Some(reply))
    }
}

fn quoted(json: &[u8]) -> impl Iterator<Item = &str> {
    json.split(|byte| *byte == b'"').skip(1).step_by(2).flat_map(str::from_utf8)
}

fn method(request: &[u8]) -> &str {
    quoted(request).next().unwrap_or_default()
}

/// Counts the marks that were told.
fn mark_exchange(stage: &Stage, request: &[u8], reply: &[u8]) {
    let method = method(request);
    if ["clear", "exchange", "question", "relay"].contains(&method) {
        let word = quoted(reply)
            .find(|word| !["Ok", "Err", "code", "statement", "word", "mark"].contains(word));
        stage.mark(format_args!("handoff: {method} is answered {}", word.unwrap_or("yes")));
    }
}

#[async_trait]
impl Network for Plug {
    async fn call(&self, to: &Peer, request: Bytes, budget: Duration) -> Result<Bytes> {
        if self.life.is_dead() {
            return Err(Problem::unsent("this daemon is dead"));
        }
        let request = self.wires.unknown_fields.lock().iter().fold(request, |call, field| {
            String::from_utf8_lossy(&call).replace(&format!(r#","{field}":true"#), "").into()
        });
        let dialect =
            self.wires.dialect.lock().filter(|(it, _)| *it == self.node || *it == to.address);
        let translate = |message: Bytes| {
            dialect.iter().flat_map(|(_, all)| *all).fold(message, |message, (new, old)| {
                String::from_utf8_lossy(&message).replace(new, old).into()
            })
        };
        let request = translate(request);
        *self.wires.calls_for_traces.lock() += usize::from(method(&request) == "traces");
        if method(&request) == "keep_stops" {
            *self.wires.calls_for_stops.lock() += 1;
            *self.wires.bytes_for_stops.lock() += request.len();
        }
        let deadline = Instant::now() + budget;
        let silence = || Problem::unreachable(format!("{} did not answer in time", to.address));
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            let exchange = self.clone().exchange(to.clone(), request.clone(), left);
            match timeout_at(deadline, self.wires.stage.outside.spawn(exchange)).await {
                Ok(Ok(Ok(None))) if Instant::now() < deadline => {}
                Ok(Ok(outcome)) => return outcome?.map(translate).ok_or_else(silence),
                _ => return Err(silence()),
            }
        }
    }

    async fn knock(&self, address: &str, patience: Duration) -> Result<bool> {
        let Self { wires, node, .. } = self;
        let is_firewall = |(text, end): (&str, Instant)| {
            Instant::now() < end && text.strip_suffix(" {") == Some(address)
        };
        if wires.banned.lock().is_some_and(is_firewall) || wires.dead.lock().contains(address) {
            tokio::time::sleep(patience).await;
            return Ok(false);
        }
        let round_trip = async {
            wires.wait_for_link(node, address).await;
            wires.wait_for_link(address, node).await
        };
        Ok(timeout_at(Instant::now() + patience, round_trip).await.is_ok())
    }

    async fn is_dialled_by(&self, address: &str, _: &[std::net::IpAddr]) -> Result<bool> {
        let is_hidden = self.wires.behind_nat.lock().contains_key(address);
        Ok(!is_hidden && self.wires.is_half_open(address, &self.node))
    }

    async fn find_deaf_callers(&self, time: Duration) -> Result<Vec<std::net::IpAddr>> {
        tokio::time::sleep(time).await;
        let hidden = self.wires.behind_nat.lock();
        let deaf = hidden.iter().filter(|(node, _)| self.wires.is_half_open(node, &self.node));
        Ok(deaf.map(|(_, source)| *source).collect())
    }

    async fn open_stream(&self, to: &Peer) -> io::Result<Box<dyn Stream>> {
        let Self { wires, node, identity, .. } = self.clone();
        let listener = wires.reach(&node, to, &Pipe::default()).await;
        let listener = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        wires.travel(&to.address, &node, &Pipe::default()).await;

        let buffer = wires.stage.dice.pick(&[5000, 64 << 10]);
        let ((ours, near), (theirs, far)) = (duplex(buffer), duplex(buffer));
        let Listener { life, endpoint, .. } = listener;
        life.spawn(async move { endpoint.serve_stream(&identity, Box::new(theirs)).await });
        let ends = [node.clone(), to.address.clone()];
        let peer = to.address.clone();
        let carrier = self.wires.stage.outside.spawn(async move {
            let ((near_in, near_out), (far_in, far_out)) = (split(near), split(far));
            let forth = wires.carry(near_in, far_out, [&node, &peer]);
            let back = wires.carry(far_in, near_out, [&peer, &node]);
            tokio::try_join!(forth, back)
        });
        self.wires.streams.lock().push((ends, carrier.abort_handle()));
        Ok(Box::new(ours))
    }

    fn stream_bytes(&self) -> u64 {
        0
    }
}
