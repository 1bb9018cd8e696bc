//! The faults that the whole table plays.

use itertools::{chain, iproduct};
use stillpoint_lab::FaultKind::*;
use stillpoint_lab::{FolderFault, LedgerKind};

use crate::case::Kind::{self, Delay, FakeSyncs, Lab, Retire, RollBack};
use crate::case::Target::{self, Controller, Destination, Ledger, Source, WholeLedger};
use crate::case::{Fault, Row};

const OF_ANY_NODE: [Kind; 6] =
    [Lab(Kill), Lab(PowerOff), Lab(Freeze), Lab(Partition), Lab(Mute), Lab(Deafen)];
const OF_A_HOST: [Kind; 6] =
    [Lab(LinkReset), Lab(Wipe), Lab(Reimage), Retire, Lab(KillGuest), Lab(FreezeGuest)];
const OF_A_DISK: [Kind; 4] = [Lab(FailSyncs), FakeSyncs, RollBack, Lab(Wipe)];

fn on(node: Target, kinds: impl IntoIterator<Item = Kind>) -> Vec<Fault> {
    kinds.into_iter().map(|kind| Fault { node, kind }).collect()
}

pub fn singles(ledger: LedgerKind) -> Vec<Fault> {
    let mut faults = vec![
        on(Source, chain!(OF_ANY_NODE, OF_A_HOST, [Lab(CutPath), Lab(CutRack)])),
        on(Destination, chain!(OF_ANY_NODE, OF_A_HOST, FolderFault::ALL.map(Kind::Folder))),
        on(Ledger, chain!(OF_ANY_NODE, OF_A_DISK)),
    ];
    // With the embedded ledger these are the same process again.
    if ledger == LedgerKind::Etcd {
        faults
            .extend([on(Controller, OF_ANY_NODE), on(WholeLedger, chain!([Lab(Kill)], OF_A_DISK))]);
    }
    faults.concat()
}

/// A fault of each host; and one of either host while the ledger is gone or wrong.
pub fn pairs(ledger: LedgerKind) -> Vec<Row> {
    let deaths = [Lab(Kill), Lab(PowerOff), Lab(KillGuest)];
    let of_both = iproduct!(
        on(Source, chain!(deaths, [Lab(Partition)])),
        on(Destination, chain!(deaths, [Lab(Partition), Lab(FreezeGuest)]))
    );
    let of_either = chain!(
        on(Source, chain!(deaths, [Lab(CutPath), Delay])),
        on(Destination, chain!(deaths, [Lab(Deafen), Delay]))
    );
    let whole = if ledger == LedgerKind::Etcd { WholeLedger } else { Ledger };
    let with_ledger = iproduct!(of_either, on(whole, chain!([Lab(Kill)], OF_A_DISK)));
    of_both.chain(with_ledger).map(|(first, with)| Row { first, with: Some(with) }).collect()
}
