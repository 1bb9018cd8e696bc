//! Lets only a bare majority of the members start from their disks when there is no leader.
//!
//! They all have to vote, so the newest of their disks wins. A further member could be outvoted by
//! older copies, and would keep writes that the others never had. It waits, and has its disk tried.

use std::net::TcpListener;
use std::time::Duration;

use futures_util::future::join_all;
use stillpoint_net::connect_tcp;
use tokio::time::{sleep, timeout};

use super::Plan;

/// Longer than a member's port is closed while it becomes etcd.
const SECOND_LOOK: Duration = Duration::from_millis(500);
/// Members that start together would otherwise all give way.
const STAGGER: Duration = Duration::from_millis(600);

/// Whether fewer than a majority of the members are running, or about to.
///
/// It opens its own port before it looks at theirs, so of two that ask at once, one sees the other.
pub(super) async fn has_room(plan: &Plan<'_>) -> bool {
    let members = &plan.args.members;
    let rank = members.iter().take_while(|member| member.name != plan.me.name).count();
    sleep(STAGGER * rank as u32).await;
    // If this fails, so will etcd, which says why.
    let _about_to_run = TcpListener::bind(plan.args.peer_listen);
    let is_open = async |url: &str| {
        let dial = connect_tcp(plan.args.listen.ip(), url.trim_start_matches("https://"), 0);
        matches!(timeout(SECOND_LOOK, dial).await, Ok(Ok(_)))
    };
    let is_up = async |url: &str| {
        is_open(url).await || {
            sleep(SECOND_LOOK).await;
            is_open(url).await
        }
    };
    let others = members.iter().filter(|member| member.name != plan.me.name);
    let up = join_all(others.map(|member| is_up(&member.peer_url))).await;
    2 * up.into_iter().filter(|is_up| *is_up).count() <= members.len()
}
