//! Two controllers, and hosts whose heartbeats all go to the second.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use stillpoint_api::Problem;
use stillpoint_protocol::{COMMAND_BUDGET, Stream, refusal};
use stillpoint_runstate::{Answer, Command, Request};

use super::*;

#[derive(Clone, Copy, Default)]
enum Gateway {
    #[default]
    Sound,
    Frozen,
    OfAnOldRelease,
}

#[derive(Default)]
struct Wires {
    state: Gateway,
    gateway: OnceLock<Router>,
    has_the_hosts: bool,
    dialled: Mutex<BTreeSet<Peer>>,
    commands: Arc<Mutex<usize>>,
}

impl Wires {
    fn serve_as_host(&self, request: &[u8]) -> Bytes {
        if !request.starts_with(br#"{"command""#) {
            return r#"{"Ok":null}"#.into();
        }
        *self.commands.lock() += 1;
        serde_json::to_vec(&Ok::<_, Problem>(Answer::held(1, true))).unwrap().into()
    }
}

#[async_trait]
impl Network for Wires {
    async fn call(&self, to: &Peer, request: Bytes, budget: Duration) -> Result<Bytes> {
        if to.identity != Identity::Controller {
            self.dialled.lock().insert(to.clone());
            return Ok(self.serve_as_host(&request));
        }
        match self.state {
            Gateway::Sound => Ok(self
                .gateway
                .get()
                .unwrap()
                .pass_on(&to.identity, &request, budget)
                .await
                .unwrap()),
            Gateway::OfAnOldRelease => Ok(refusal(Problem::invalid("malformed call"))),
            Gateway::Frozen => {
                tokio::time::sleep(budget).await;
                Err(Problem::unreachable("no answer"))
            }
        }
    }

    async fn call_back(&self, _: &Peer, request: Bytes, _: Duration) -> Result<Bytes> {
        self.has_the_hosts.then(|| self.serve_as_host(&request)).ok_or(Problem::unsent("no line"))
    }

    fn is_connected(&self, to: &Peer) -> bool {
        self.dialled.lock().contains(to)
    }

    async fn open_stream(&self, _: &Peer) -> std::io::Result<Box<dyn Stream>> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    fn stream_bytes(&self) -> u64 {
        0
    }
}

/// Pauses a guest on each of 3,000 hosts at once. Returns how many were dialled.
async fn storm(state: Gateway) -> usize {
    let start =
        |address: &str, wires| Router::new(address.into(), wires, Entropy::seeded(1).into());
    let wires = Arc::new(Wires { state, ..Wires::default() });
    let theirs =
        Wires { has_the_hosts: true, commands: wires.commands.clone(), ..Wires::default() };
    wires.gateway.get_or_init(|| start("second", Arc::new(theirs)));
    let router = start("first", wires.clone());
    let controllers = vec!["first".into(), "second".into()];
    router.directory.set_outline(Outline { controllers, ..Outline::default() });
    let request = Request::new("p", Command::Pause { ttl: None, holder: String::new() });
    let pause = async |host: u32| {
        let peer = Peer { identity: Identity::Host(format!("h{host}")), address: "h:1".into() };
        router.command(&peer, GuestId(1), &request, Instant::now() + COMMAND_BUDGET).await
    };
    futures_util::future::try_join_all((0..3000).map(pause)).await.unwrap();
    assert_eq!(*wires.commands.lock(), 3000);
    wires.dialled.lock().len()
}

#[tokio::test(start_paused = true)]
async fn a_storm_dials_only_so_many_hosts_and_reaches_the_rest_through_their_controller() {
    assert_eq!(storm(Gateway::Sound).await, 512);
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_passes_on_nothing_fails_no_pause() {
    assert_eq!(storm(Gateway::Frozen).await, 3000);
    assert_eq!(storm(Gateway::OfAnOldRelease).await, 3000);
}

/// Has every guest on "h0".
struct OldView;

impl SlowPath for OldView {
    fn check_loaded(&self) -> Result<()> {
        Ok(())
    }

    async fn hearsay_of(&self, _: &str) -> Option<(GuestId, Peer)> {
        None
    }

    async fn whereabouts(&self, _: GuestId, _: bool, _: Instant) -> Result<Whereabouts> {
        Ok(Whereabouts { host: "h0".into(), heading: None })
    }

    fn home_of(&self, _: GuestId) -> Option<Arc<str>> {
        Some("h0".into())
    }

    fn address_of(&self, host: &str) -> Result<Peer> {
        Ok(Peer { identity: Identity::Host(host.into()), address: "h:1".into() })
    }

    async fn check_in_service(&self, _: &str) -> Result<()> {
        Ok(())
    }

    fn report_absence(&self, _: &str) {}
}

#[tokio::test(start_paused = true)]
async fn a_call_follows_any_number_of_hints() {
    let router = Router::new("first".into(), Arc::<Wires>::default(), Entropy::seeded(1).into());
    let call = async |peer: Peer| match name_of(&peer)[1..].parse::<u32>().unwrap() {
        20 => Ok(()),
        host => {
            let moved_to = Some(format!("h{}", host + 1));
            Err(Problem { moved_to, ..Problem::new(stillpoint_api::Code::NotHere, "it has left") })
        }
    };
    router.follow(&OldView, GuestId(1), Instant::now() + COMMAND_BUDGET, call).await.unwrap();
}
