//! A controller that is short of open files. The limit is the whole process's, so this test is alone.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stillpoint_protocol::{Identity, Network, Peer};
use stillpoint_transport::pki::Authority;

#[allow(dead_code)]
#[path = "network/fixture.rs"]
mod fixture;
use fixture::*;

const FILES: u64 = 256;

/// Opens files until all numbers below `end` are taken.
fn take_files(end: u64) -> Vec<File> {
    let files = std::iter::from_fn(|| File::open("/dev/null").ok());
    files.take_while(|file| (file.as_raw_fd() as u64) < end).collect()
}

#[tokio::test]
async fn a_controllers_own_calls_leave_it_files_and_take_turns_with_the_few_that_they_get() {
    let authority = Authority::generate().unwrap();
    let controller = Node::start(&authority, Identity::Controller, "127.0.0.1:0").await;
    let hosts = (0..40).map(|it| Node::start(&authority, host(&format!("h{it}")), "127.0.0.1:0"));
    let hosts = join_all(hosts).await;
    let silent = stillpoint_transport::listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let limit = Rlimit { current: Some(FILES), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let _callers = take_files(FILES / 8 * 7);

    // The hosts' ends of these connections take files too.
    let answers = join_all(hosts.iter().map(|host| controller.call(&host.peer, "hello"))).await;
    answers.into_iter().for_each(|answer| assert_eq!(answer.unwrap(), "hello"));

    let address = silent.local_addr().unwrap().to_string();
    let call_in_vain = async |it| {
        let peer = Peer { identity: host(&format!("silent{it}")), address: address.clone() };
        controller.network.call(&peer, "hello".into(), Duration::from_secs(2)).await.unwrap_err()
    };
    assert!(join_all((0..100).map(call_in_vain)).await.iter().all(|problem| problem.unsent));
    assert!(take_files(FILES).len() >= 8, "no files are left for the ledger and for clients");
}
