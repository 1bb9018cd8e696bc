//! What it costs to fill, sum, read, write and free memory.

use std::time::Duration;

use serde_json::json;
use stillpoint_machine::{LANE_PAGES, Origin, PageNumber, Start};
use stillpoint_runstate::{AttemptId, Ticket};

use crate::rig::{Guest, Rig, shape, sleep_ms};
use crate::timed;

const MIB: u64 = 4096;

fn rate(time: Duration) -> String {
    format!("{:.1}", (MIB << 20) as f64 / time.as_secs_f64() / 1e9)
}

pub async fn measure(rig: &Rig) {
    println!("memory: a full guest of {MIB} MiB, in GB/s");
    let create =
        |content| rig.guest(shape(2, MIB), Start::Paused, json!({"fill": 1, "content": content}));
    let (cold, first) = timed(create("random")).await;
    cold.destroy().await;
    let (mixed, second) = timed(create("mixed")).await;
    let ((), free) = timed(mixed.destroy()).await;
    let (guest, third) = timed(create("random")).await;
    let (_, sum) = timed(guest.checksums()).await;
    let [first, second, third, free, sum] = [first, second, third, free, sum].map(rate);
    println!("create {first} first, {second} mixed, {third} random; free {free}; sum {sum}");

    let in_order: Vec<PageNumber> = (0..guest.shape().pages()).collect();
    let stride = |page: &PageNumber| page.wrapping_mul(0x9e37_79b9) % guest.shape().pages();
    let scattered: Vec<PageNumber> = in_order.iter().map(stride).collect();
    for (name, pages) in [("in order", in_order), ("scattered", scattered)] {
        let ticket =
            Ticket { attempt: AttemptId(1), from: "a".into(), to: "a".into(), generation: 0 };
        let incoming = rig.launch(guest.shape(), Origin::Incoming(ticket)).await.unwrap();
        incoming.load_ahead(&guest.save_ahead(0).await.unwrap().bytes).await.unwrap();
        sleep_ms(500).await;
        let read = rate(through_lane(&guest, &pages, false).await);
        let write = rate(through_lane(&incoming, &pages, true).await);
        let rewrite = rate(through_lane(&incoming, &pages, true).await);
        println!("one lane, {name}: read {read}, write {write}, write again {rewrite}");
        incoming.destroy().await;
    }
    guest.destroy().await;
}

async fn through_lane(guest: &Guest, pages: &[PageNumber], write: bool) -> Duration {
    let mut lane = guest.pages().open_lane().await.unwrap();
    lane.buffer().fill(7);
    let all = async {
        for batch in pages.chunks(LANE_PAGES) {
            match write {
                true => lane.write(batch, &[]).await.unwrap(),
                false => drop(lane.read(batch).await.unwrap()),
            }
        }
    };
    timed(all).await.1
}
