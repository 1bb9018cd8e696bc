//! What the directory costs with 1,500,000 guests on 100,000 hosts.

use std::time::Instant;

use stillpoint_handoff::GuestId;
use stillpoint_router::{Directory, GuestHint, Outline};

const GUESTS: u32 = 1_500_000;

fn print_memory() -> std::io::Result<()> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmRSS")).for_each(|line| println!("{line}"));
    Ok(())
}

fn main() -> std::io::Result<()> {
    let directory = Directory::default();
    directory.set_outline(Outline { has_gathered: true, ..Outline::default() });
    print_memory()?;
    let began = Instant::now();
    for number in 0..GUESTS {
        let (id, name, host) = (
            GuestId(number.into()),
            format!("guest-{number}"),
            format!("host-{}", number % 100_000),
        );
        directory.set_guest(id, GuestHint { name: &name, host: &host, heading: None });
        directory.set_name(&name, Some(id));
    }
    println!("{:?} to list a guest", began.elapsed() / GUESTS);
    let began = Instant::now();
    assert!((0..GUESTS).all(|number| {
        directory.find(&format!("guest-{number}")).is_none_or(|id| id.0 == number.into())
    }));
    println!("{:?} to find one by name", began.elapsed() / GUESTS);
    print_memory()
}
