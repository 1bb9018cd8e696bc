//! A member's peer port while no etcd runs on it, and what the others learn by calling there.
//!
//! Nothing here is authenticated. It decides only when a member starts or stands aside.

use std::future::pending;
use std::io::ErrorKind;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use stillpoint_etcd::connection::Route;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::{Member, Plan};

const ANSWER_TIME: Duration = Duration::from_secs(1);
const CALL_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// An etcd that calls begins its handshake at once, and a supervisor says nothing.
const FIRST_WORD_TIME: Duration = Duration::from_millis(200);

const TURNED_AWAY: &[u8] = b"turned away\n";
/// Longer than between two looks of a member that does not serve.
const TELLING_TIME: Duration = Duration::from_secs(3);

/// Returns when packets pass between this machine and enough others for a majority, whether or not
/// etcd runs there. Until then this member is of no use to them, and cannot tell if they need it.
pub(crate) async fn until_in_touch(plan: &Plan<'_>) {
    let reach = async |member: &Member| {
        while !is_reachable(plan, member).await {
            sleep(CALL_AGAIN_AFTER).await;
        }
    };
    let majority = async {
        let (mut calls, mut reached) = (FuturesUnordered::from_iter(plan.others().map(reach)), 0);
        while !plan.is_majority(reached + 1) && calls.next().await.is_some() {
            reached += 1;
        }
    };
    // The caller may be a machine that this one's config file does not have.
    let called_by_etcd = async {
        let Ok(port) = TcpListener::bind(plan.args.peer_listen).await else {
            return pending().await;
        };
        while let Ok((mut caller, _)) = port.accept().await {
            if matches!(timeout(FIRST_WORD_TIME, caller.read_u8()).await, Ok(Ok(_))) {
                return;
            }
        }
        pending().await
    };
    tokio::select! {
        () = majority => {}
        () = called_by_etcd => {}
    }
}

async fn is_reachable(plan: &Plan<'_>, member: &Member) -> bool {
    // From the address from which the others are asked, which may come up later than another.
    let Ok(route) = plan.route(&member.peer_url) else { return false };
    match timeout(ANSWER_TIME, route.dial()).await {
        Ok(Err(error)) => error.kind() == ErrorKind::ConnectionRefused,
        answer => answer.is_ok(),
    }
}

/// An etcd that another member takes for removed ends too soon to be seen running.
pub(crate) async fn say_turned_away(plan: &Plan<'_>) {
    let tell = async {
        if let Ok(port) = TcpListener::bind(plan.args.peer_listen).await {
            while let Ok((mut caller, _)) = port.accept().await {
                _ = caller.write_all(TURNED_AWAY).await;
            }
        }
        pending::<()>().await
    };
    _ = timeout(TELLING_TIME, tell).await;
}

/// False for a caller that speaks first.
pub(crate) async fn tell_if_it_listens(caller: &TcpStream) -> bool {
    timeout(FIRST_WORD_TIME, caller.peek(&mut [0])).await.is_err()
        && caller.try_write(TURNED_AWAY).is_ok()
}

pub(crate) async fn was_turned_away(plan: &Plan<'_>, member: &Member) -> bool {
    let listen = async {
        let mut words = [0; TURNED_AWAY.len()];
        let route = Route::new(&member.peer_url, &plan.args.identity, None)?;
        route.dial().await?.read_exact(&mut words).await?;
        anyhow::Ok(words == TURNED_AWAY)
    };
    matches!(timeout(ANSWER_TIME, listen).await, Ok(Ok(true)))
}
