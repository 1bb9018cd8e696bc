//! P6: one command brings a saved guest back as the same guest, once.

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use stillpoint_api::{Filter, Guest, GuestState, Recover};
use stillpoint_checker::{Event, HoldKind, Look};
use stillpoint_http::new_request_id;
use stillpoint_lab::Cluster;
use stillpoint_scenario::{Recorder, persist_for};
use stillpoint_synthetic::Witness;

use crate::case::{MOVER, RunState};
use crate::saboteur::ledger_nodes;
use crate::trial::{PATIENCE, eventually};

pub async fn recover(cluster: &Cluster, order: &Recover) -> stillpoint_api::Result<Guest> {
    // Only a host whose power was cut is retired.
    let retired = Filter { state: Some("retired".into()), ..Filter::default() };
    let retired = cluster.client().hosts(retired).await?.items;
    let order =
        Recover { powered_off: retired.into_iter().map(|it| it.name).collect(), ..order.clone() };
    Ok(cluster.client().recover(MOVER, order).await?.guest)
}

/// With `forgetful`, the ledger then returns to before the recovery, and the command is given again.
pub async fn bring_back(
    cluster: &Cluster,
    first: &Guest,
    state: RunState,
    forgetful: bool,
    accepted_disks: Option<&str>,
) -> Result<()> {
    let nodes = if forgetful { ledger_nodes(cluster) } else { Vec::new() };
    let disks = try_join_all(nodes.iter().map(|node| cluster.copy_disk(node))).await?;
    let order = Recover {
        request_id: Some(new_request_id()),
        host: accepted_disks.map(Into::into),
        accept_older_disks: accepted_disks.is_some(),
        ..Recover::default()
    };
    let back = persist_for(PATIENCE, || recover(cluster, &order))
        .await
        .context("it cannot be recovered")?;
    ensure!(back.id == first.id, "it came back as another guest");

    // A history of its own, since a recovery skips epochs.
    let recorder = Recorder::new(cluster.client());
    recorder.push(Event::Identified { guest: MOVER.into(), id: first.id.clone() });
    recorder.push(Event::Recovered { guest: MOVER.into() });
    let holds = Look::of(&back, Default::default()).context("it is still lost")?.holds;
    let pauses = holds.iter().filter(|hold| hold.kind == HoldKind::Pause);
    match state {
        // The callers have left, perhaps under a hold.
        RunState::Stormed => {
            for hold in pauses {
                cluster.client().resume(MOVER, stillpoint_http::Resume::at(hold.epoch)).await?;
            }
        }
        RunState::Running => {}
        _ => ensure!(pauses.count() > 0, "it came back without its holds"),
    }
    let wanted = state.guest(MOVER, "").state;
    let is_well = async || {
        let (before, now) = (&back.steps, cluster.client().guest(MOVER).await?);
        ensure!(Some(now.state) == wanted, "it came back {:?}", now.state);
        ensure!(
            (now.steps != *before) == (now.state == GuestState::Running),
            "it is at {:?}, from {before:?}",
            now.steps
        );
        cluster.check_tidy().await
    };
    eventually(is_well).await?;

    if forgetful {
        for outage in try_join_all(disks.iter().map(|disk| cluster.roll_back(disk))).await? {
            cluster.undo(outage).await?;
        }
        // Any answer will do, as long as no second copy starts.
        let anew = Recover::default();
        let _ = persist_for(PATIENCE, || recover(cluster, &anew)).await;
        cluster.ready().await?;
        eventually(is_well).await.context("after the ledger had forgotten the recovery")?;
    }
    persist_for(PATIENCE, || recorder.sum(MOVER)).await?;
    let broken = recorder.finish(Witness::read_all(&cluster.witness_dir())?).check();
    broken
        .first()
        .map_or(Ok(()), |violation| Err(anyhow::anyhow!("after its recovery: {violation}")))
}
