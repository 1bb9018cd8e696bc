//! A destination serves any stream to its end.
#![no_main]

use std::time::Duration;

use stillpoint_machine::{PAGE_BYTES, Shape};
use stillpoint_runstate::{AttemptId, Ticket};
use stillpoint_transfer::testing::MemoryMachine;
use stillpoint_transfer::{Inbound, Link, Timer, read_greeting};
use stillpoint_protocol::{Attempt, GuestFacts, Plan};
use tokio::io::{empty, join};

async fn serve(bytes: Vec<u8>) {
    let mut stream = join(std::io::Cursor::new(bytes), empty());
    let Ok(greeting) = read_greeting(&mut stream).await else { return };
    let (id, name, vcpus, memory_bytes) = (Default::default(), String::new(), 2, 4 * 4096);
    let machine = MemoryMachine::new(Shape { id, name: name.clone(), vcpus, memory_bytes, machine: None });
    let attempt: AttemptId = greeting.attempt;
    let ticket = Ticket { attempt, from: "a".into(), to: "b".into(), generation: 0 };
    let plan = Plan {
        attempt: Attempt { guest: GuestFacts { id, name, vcpus, memory_bytes, machine: None }, ticket },
        time_left: Duration::from_secs(60),
        max_blackout: Duration::from_millis(300),
        min_progress: None,
        restarts: false,
destination: None,
        link_bytes_s: None,
        shares_link: false,
    };
    let inbound = Inbound::new(Link::new(Some(1 << 20), Timer::Runtime), machine, &plan);
    let served = async {
        inbound.serve(greeting, Box::new(stream)).await;
        drop(inbound.saved().await);
    };
    tokio::time::timeout(Duration::from_secs(3600), served).await.expect("it hangs");
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // One byte value stands for a whole page, so that short inputs carry several.
    let spread = |byte: &u8| vec![*byte; if *byte == 0xaa { PAGE_BYTES } else { 1 }];
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    runtime.block_on(serve(bytes.iter().take(512).flat_map(spread).collect()));
});
