//! A guest that is driven through its authority alone.
#![allow(dead_code, reason = "each test file uses its own part")]

use std::time::Duration;

use stillpoint_runstate::*;

pub const SECOND: Duration = Duration::from_secs(1);

pub fn pause(ttl: Option<Duration>) -> Command {
    Command::Pause { ttl, holder: "test".into() }
}

pub fn delivered(id: &str, delivery: u128, command: Command) -> Request {
    Request { delivery: DeliveryId(delivery), ..Request::new(id, command) }
}

pub fn stamp(outcome: Result<Answer, Refusal>) -> Epoch {
    match outcome {
        Ok(Answer::Held { epoch, .. } | Answer::Accepted { epoch, .. }) => epoch,
        other => panic!("expected a stamp, got {other:?}"),
    }
}

pub struct Guest {
    pub authority: Authority,
    window: usize,
    ids: u64,
}

impl Guest {
    pub fn new() -> Self {
        Self::remembering(RECEIPT_WINDOW)
    }

    pub fn remembering(window: usize) -> Self {
        Self { authority: Authority::owner().with_receipt_window(window), window, ids: 0 }
    }

    pub fn state(&self) -> &State {
        self.authority.state()
    }

    pub fn runs(&self) -> bool {
        self.state().admission() == Admission::Open
    }

    /// Sends a command under a new request id.
    pub fn send(&mut self, command: Command) -> Result<Answer, Refusal> {
        self.ids += 1;
        self.authority.submit(&Request::new(format!("fresh-{}", self.ids), command))
    }

    pub fn submit(&mut self, request: &Request) -> Result<Answer, Refusal> {
        self.authority.submit(request)
    }

    pub fn order(&mut self, order: Order) -> Result<Answer, Refusal> {
        self.authority.order(&order)
    }

    pub fn pause(&mut self) -> Epoch {
        stamp(self.send(pause(None)))
    }

    pub fn resume(&mut self, epoch: Epoch) -> Result<Answer, Refusal> {
        self.send(Command::Resume { epoch })
    }

    pub fn ticket(&mut self) -> Ticket {
        self.ids += 1;
        let (attempt, generation) = (AttemptId(self.ids.into()), self.state().generation);
        Ticket { attempt, from: "a".into(), to: "b".into(), generation }
    }

    /// Starts an attempt, and returns it with the destination's copy.
    pub fn begin(&mut self) -> (AttemptId, Authority) {
        let ticket = self.ticket();
        self.order(Order::Begin(ticket.clone())).unwrap();
        (ticket.attempt, Authority::incoming(ticket).with_receipt_window(self.window))
    }

    pub fn seal(&mut self, attempt: AttemptId) {
        let hold = stamp(self.order(Order::HoldForMigration(attempt)));
        self.order(Order::Seal { attempt, hold }).unwrap();
    }

    /// Goes on as `destination`, which has the receipts before `position`.
    pub fn commit(&mut self, attempt: AttemptId, mut destination: Authority, position: u64) {
        destination.arrive(self.authority.parcel(position).unwrap()).unwrap();
        assert_eq!(destination.state().admission(), Admission::Closed);
        destination.order(&Order::Activate(attempt)).unwrap();
        self.authority = destination;
    }

    pub fn migrate(&mut self) {
        let (attempt, destination) = self.begin();
        self.seal(attempt);
        self.commit(attempt, destination, 0);
    }

    pub fn fail_to_migrate(&mut self) {
        let (attempt, _) = self.begin();
        self.seal(attempt);
        self.order(Order::Unseal(attempt)).unwrap();
    }
}
