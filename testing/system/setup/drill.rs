//! Rotations under load, each without one kind of node. Every node is called with every token throughout.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde_json::Value;

use crate::isolation::until;
use crate::left_out::{SECOND, call, without_its_second_controller};
use crate::site::Site;

const NODES: [&str; 4] = ["1:7400", "2:7400", "11:7402", "12:7402"];

#[derive(Default)]
struct Load {
    network: String,
    /// Those that no node may refuse for good.
    good_tokens: Mutex<Vec<Value>>,
    is_over: AtomicBool,
}

impl Load {
    fn pause(&self, token: &Value, node: &str) -> (u16, String) {
        let guest = if node == NODES[3] { "db" } else { "web" };
        let place = format!("{node}/v1/guests/{guest}/pause");
        call(&self.network, token, &place, Some(r#"{"ttl": "100ms"}"#))
    }

    fn keep_calling(&self, node: &str) {
        while !self.is_over.load(SeqCst) {
            let tokens = self.good_tokens.lock().unwrap().clone();
            for token in tokens {
                let (status, body) = self.pause(&token, node);
                let is_good = self.good_tokens.lock().unwrap().contains(&token);
                assert!(!is_good || ![401, 403].contains(&status), "{node}: {body}");
            }
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    }
}

/// Also if the drill fails.
struct Ending<'a>(&'a Load);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, SeqCst);
    }
}

/// `away` is the number of the daemon that is down meanwhile, its name, and how it starts.
fn drill(away: Option<(usize, &str, &str)>) {
    let mut site = both_controllers_and_two_hosts();
    let (old, load) =
        (site.client_token(), &Load { network: site.network.clone(), ..Load::default() });
    load.good_tokens.lock().unwrap().push(old.clone());
    until("all serve", || NODES.iter().all(|node| load.pause(&old, node).0 == 200));
    std::thread::scope(|scope| {
        let _ending = Ending(load);
        NODES.iter().for_each(|node| _ = scope.spawn(|| load.keep_calling(node)));
        away.iter().for_each(|(daemon, ..)| site.stop(*daemon));
        let without = away.map_or(String::new(), |(_, name, _)| format!(" --without {name}"));
        site.ok(&format!("keys rotate{without}"));
        let new = site.client_token();
        load.good_tokens.lock().unwrap().push(new.clone());
        until("both work", || [&old, &new].iter().all(|it| load.pause(it, NODES[2]).0 == 200));
        load.good_tokens.lock().unwrap().remove(0);
        site.ok(&format!("keys finish{without}"));
        away.iter().for_each(|(.., line)| site.start(line));

        for node in NODES {
            until("it refuses the old token", || {
                let (status, body) = load.pause(&old, node);
                assert!(status != 200, "{node} takes a dropped token");
                // A controller that was left out is shut out of etcd, and so judges no token at all.
                let is_shut_out = node == NODES[1] && away.is_some_and(|(.., line)| line == SECOND);
                match is_shut_out {
                    true => {
                        body.contains("has not read the ledger") && body.contains("certificate")
                    }
                    false => body.contains("rotation"),
                }
            });
            assert!((0..5).all(|_| load.pause(&old, node).0 != 200), "{node} takes it again");
        }
        until("the new token works", || load.pause(&new, NODES[0]).0 == 200);
    });
}

/// The second controller is daemon 6, and b is 7.
fn both_controllers_and_two_hosts() -> Site {
    let (mut site, _) = without_its_second_controller();
    site.start(SECOND);
    site.join_and_start("b", "@12");
    site.ok("guest create db --host b --memory 1MiB --request-id db");
    site
}

#[test]
fn with_every_node() {
    drill(None);
}

#[test]
fn without_a_controller() {
    drill(Some((6, "@2:7401", SECOND)));
}

#[test]
fn without_a_host() {
    drill(Some((7, "b", "host --config b/host.toml")));
}
