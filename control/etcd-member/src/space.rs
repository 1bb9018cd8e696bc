//! Ends the alarm that etcd raises when a member's store meets its quota. etcd never does, and the
//! file never shrinks by itself.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use stillpoint_etcd::connection::Connection;
use stillpoint_etcd::proto::*;
use tokio::time::{sleep, timeout};

use crate::Plan;

pub(crate) const QUOTA_BYTES: u64 = 8 << 30;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const ANSWER_TIME: Duration = Duration::from_secs(5);
const MENDING_TIME: Duration = Duration::from_secs(600);
/// The member serves nothing while it rewrites its store, so tries that do not help grow rarer.
const LONGEST_REST: Duration = Duration::from_secs(600);

pub(crate) async fn tend(plan: &Plan<'_>) -> Infallible {
    let mut rest = LOOK_EVERY;
    loop {
        sleep(rest).await;
        let connect = async { plan.own_route()?.connect().await };
        let Ok(connection) = connect.await else { continue };
        rest = LOOK_EVERY;
        while let Ok(Ok(status)) = timeout(ANSWER_TIME, connection.call(Status {})).await {
            let full = out_of_space(&connection, &status).await;
            if !full.is_empty() {
                _ = timeout(ANSWER_TIME, disarm_the_departed(&connection, &full)).await;
            }
            if !full.contains(&status.header.member_id) {
                rest = LOOK_EVERY;
            } else {
                tracing::warn!("its store has met its quota: dropping old values");
                match timeout(MENDING_TIME, mend(&connection, status.header)).await {
                    Ok(Ok(())) => tracing::info!("its store has room again"),
                    Ok(Err(error)) => tracing::error!("etcd's space alarm stands: {error:#}"),
                    Err(_) => tracing::error!("etcd's space alarm stands: etcd does not answer"),
                }
                rest = LONGEST_REST.min(rest * 2);
            }
            sleep(rest).await;
        }
    }
}

/// The members with a space alarm. Asking for them is a write to etcd's log, so `status` comes first.
pub(crate) async fn out_of_space(member: &Connection, status: &StatusReply) -> Vec<u64> {
    if !status.has_alarm() {
        return Vec::new();
    }
    let list = member.call(Alarm { action: ALARM_LIST, member_id: 0, kind: ALARM_NO_SPACE });
    let Ok(Ok(Alarms { raised })) = timeout(ANSWER_TIME, list).await else { return Vec::new() };
    raised.iter().filter(|it| it.kind == ALARM_NO_SPACE).map(|it| it.member_id).collect()
}

/// etcd keeps the alarm of a member that has been removed, as one is that rejoins.
async fn disarm_the_departed(own: &Connection, full: &[u64]) -> Result<()> {
    let Members { members } = own.call(ListMembers {}).await?;
    for &member_id in full.iter().filter(|id| members.iter().all(|member| member.id != **id)) {
        own.call(Alarm { action: ALARM_DISARM, member_id, kind: ALARM_NO_SPACE }).await?;
        tracing::info!("the space alarm of the former member {member_id:x} has ended");
    }
    Ok(())
}

async fn mend(own: &Connection, Header { member_id, revision, .. }: Header) -> Result<()> {
    // This fails harmlessly if somebody has gone as far.
    _ = own.call(Compact { revision, physical: true }).await;
    own.call(Defragment {}).await?;
    let bytes = own.call(Status {}).await?.store_bytes;
    ensure!(bytes < QUOTA_BYTES / 10 * 9, "{bytes} bytes of its store are in use");
    own.call(Alarm { action: ALARM_DISARM, member_id, kind: ALARM_NO_SPACE }).await?;
    Ok(())
}
