//! The pure parts, on a view that takes each edit as the ledger would.

mod attempts;
mod carried;
mod cordons;
mod disks;
mod drains;
mod generations;
mod holders;
mod intents;
mod last_resorts;
mod losses;
mod machines;
mod majority;
mod needs;
mod pace;
mod placement;
mod remembered;
mod repair;
mod retirees;
mod seats;
mod small_fleets;
mod stalls;
mod vms;

use stillpoint_handoff::{AttemptId, Decision, GuestId, Incarnation, Mark, Side, Word};
use stillpoint_ledger::MAX_OPERATIONS;
use stillpoint_protocol::{Attempt, GuestFacts, HostFacts};
use stillpoint_state::attempts::rules::amend;
use stillpoint_state::attempts::{Move, record};
use stillpoint_state::drains::record::DrainRecord;
use stillpoint_state::key::{Key, Pool};
use stillpoint_state::records::{DrainId, GuestRecord, HostRecord, Life};
use stillpoint_state::store::Edit;
use stillpoint_state::view::{HostEntry, View};
use tokio::time::Instant;

use crate::drains::tend;
use crate::hosts::cordons::{Request, end};

const GIB: u64 = 1 << 30;
const KEEP: std::time::Duration = std::time::Duration::from_secs(60);
const NOW: Incarnation = Incarnation(1);

struct Fleet {
    view: View,
    last_id: u128,
}

impl Fleet {
    /// Hosts and their memory in GiB, on links of 1 GiB/s.
    fn new(hosts: &[(&str, u64)]) -> Self {
        let mut fleet = Self { view: View::new(NOW), last_id: 0 };
        for (name, gibibytes) in hosts {
            let facts = HostFacts {
                address: format!("{name}:1"),
                api: String::new(),
                memory_bytes: gibibytes * GIB,
                link_bytes_s: Some(GIB),
                labels: [("initial".to_owned(), name[..1].to_owned())].into(),
                ..HostFacts::default()
            };
            let record = HostRecord {
                facts,
                boot: 1,
                rivals: Vec::new(),
                was_retired: false,
                may_lack_revocations: false,
                earlier_ticks: Vec::new(),
                silent: false,
                audited: NOW,
                keeper: None,
            };
            fleet.edit(|edit| edit.put(Key::Host(name.to_string()), &record));
        }
        fleet
    }

    fn edit<T>(&mut self, build: impl FnOnce(&mut Edit) -> T) -> T {
        let claims = Default::default();
        let mut edit = Edit::new(&self.view, &claims);
        let result = build(&mut edit);
        let transaction = edit.transaction();
        assert!(transaction.conditions.len() <= MAX_OPERATIONS);
        self.view.revision += u64::from(!transaction.writes.is_empty());
        for (key, value) in transaction.writes {
            let key = Key::parse(&key).unwrap();
            self.view.apply(&key, value.as_deref(), Instant::now(), &mut Vec::new()).unwrap();
        }
        result
    }

    fn host(&self, name: &str) -> &HostEntry {
        &self.view.hosts[name]
    }

    fn silence(&mut self, name: &str) {
        let record =
            HostRecord { silent: true, ..self.host(name).record.as_ref().unwrap().record.clone() };
        self.edit(|edit| edit.put(Key::Host(name.into()), &record));
    }

    fn new_guest(&mut self, gibibytes: u64) -> GuestFacts {
        self.last_id += 1;
        let name = format!("g{}", self.last_id);
        GuestFacts {
            id: GuestId(self.last_id),
            name,
            vcpus: 2,
            memory_bytes: gibibytes * GIB,
            machine: None,
        }
    }

    fn add_guest(&mut self, host: &str, gibibytes: u64) -> GuestId {
        let record = GuestRecord::new(self.new_guest(gibibytes), host.into(), 0, Life::Live);
        self.edit(|edit| edit.put(Key::Guest(record.facts.id), &record));
        record.facts.id
    }

    fn placement(&self, id: GuestId) -> (&str, u64, Life) {
        let guest = &self.view.guests[&id];
        (&guest.host, guest.generation, guest.life)
    }

    fn start(&mut self, guest: GuestId, to: &str) -> Attempt {
        self.last_id += 1;
        let id = AttemptId(self.last_id);
        self.edit(|edit| {
            let view = edit.view;
            let guest = &view.guests[&guest];
            let step = Move {
                id,
                guest,
                to: &view.hosts[to],
                boot: None,
                drain: view.hosts[&guest.host].drain(),
                deadline: None,
                max_blackout: None,
                last_resort: None,
                shares_link: false,
                seats: vec![edit.take_seat(Pool::Fleet, 100, 0).unwrap()],
            };
            record(edit, step, (1, Default::default()), None, 0);
        });
        self.view.attempts[&id].attempt.clone()
    }

    fn decide(&mut self, attempt: &Attempt, change: impl Fn(&mut Decision)) {
        self.edit(|edit| amend(edit, attempt, 0, |record| change(&mut record.decision))).unwrap();
    }

    fn abort(&mut self, attempt: &Attempt) {
        self.decide(attempt, |decision| decision.call_off(NOW));
    }

    /// The host has finished its part.
    fn hear(&mut self, attempt: &Attempt, side: Side, mark: Mark) {
        self.decide(attempt, |it| it.hear(side, Word { finished: true, ..mark.into() }));
    }

    fn complete(&mut self, attempt: &Attempt) {
        self.hear(attempt, Side::Destination, Mark::Ran);
        self.hear(attempt, Side::Source, Mark::Left);
    }

    fn drain(&mut self, hosts: &[&str], terms: DrainRecord) -> DrainId {
        self.last_id += 1;
        let (id, stamp) = (DrainId(self.last_id), self.view.next_stamp(0));
        let hosts = hosts.iter().map(|name| name.to_string()).collect();
        let order =
            DrainRecord { stamp, version: stamp, hosts, owner: Some("ops".into()), ..terms };
        self.edit(|edit| edit.put(Key::Drain(id), &order));
        self.edit(|edit| tend::cordon(edit, id, 0));
        id
    }

    fn uncordon(&mut self, name: &str) {
        let request = Request { caller: "ops", hash: self.view.revision, wall_ms: 0, keep: KEEP };
        let which = stillpoint_api::Uncordon::default();
        self.edit(|edit| end(edit, &edit.view.hosts[name], &which, request)).unwrap();
    }
}
