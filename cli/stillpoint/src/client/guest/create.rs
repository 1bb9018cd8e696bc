//! The flags of `guest create`.

use clap::Args;
use stillpoint_api::{
    Content, GuestState, Limit, NewGuest, Problem, Rate, Size, Span, Workload, variant,
};

use super::vm::VmFlags;
use crate::client::Repeatable;
use crate::client::placement::RuleFlags;

#[derive(Args)]
pub struct Create {
    name: String,
    /// From 2 to 64, or from 1 for a real VM
    #[arg(long, value_name = "N", default_value_t = 2)]
    vcpus: u16,
    /// [default: 64MiB, or 512MiB for a real VM]
    #[arg(long, value_name = "SIZE", default_value = "64MiB", hide_default_value = true)]
    #[arg(default_value_if("machine", "qemu", "512MiB"))]
    memory: Size,
    /// Where to start it [default: a host with room]
    #[arg(long)]
    host: Option<String>,
    /// running, paused, suspended or, for a VM, stopped [default: running]
    #[arg(long, value_parser = variant::<GuestState>)]
    state: Option<GuestState>,
    #[command(flatten)]
    repeatable: Repeatable,
    #[command(flatten, next_help_heading = "Rules")]
    rules: RuleFlags,
    #[command(flatten, next_help_heading = "Machine")]
    vm: VmFlags,
    #[command(flatten, next_help_heading = "Workload")]
    workload: WorkloadFlags,
}

#[derive(Args)]
struct WorkloadFlags {
    /// The share of pages that are not zero
    #[arg(long, value_name = "SHARE", default_value_t = Workload::default().fill)]
    fill: f64,
    /// random, or mixed, which compresses about 2:1
    #[arg(long, value_parser = variant::<Content>, default_value = "random")]
    content: Content,
    /// The share of pages that get written
    #[arg(long, value_name = "SHARE", default_value_t = Workload::default().working_set)]
    working_set: f64,
    /// The Zipf exponent over the working set
    #[arg(long, default_value_t = Workload::default().skew)]
    skew: f64,
    /// How often other pages become the hot ones
    #[arg(long, value_name = "DURATION")]
    drift: Option<Span>,
    /// Page writes a second times 4 KiB, or `max`
    #[arg(long, value_name = "RATE", default_value_t = Workload::default().write_rate)]
    write_rate: Limit<Rate>,
    /// The bytes that one write changes, 8 to 4096
    #[arg(long, value_name = "N", default_value_t = Workload::default().write_bytes)]
    write_bytes: u16,
    /// The mean running time between the guest's own reboots
    #[arg(long, value_name = "DURATION", default_value = "never")]
    reboot_every: Limit<Span>,
    /// Seeds the content [default: the guest's id]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

impl Create {
    pub fn into_request(self) -> Result<NewGuest, Problem> {
        let Self { name, vcpus, memory, host, state, repeatable, rules, vm, workload: flags } =
            self;
        let workload = Workload {
            seed: flags.seed,
            fill: flags.fill,
            content: flags.content,
            working_set: flags.working_set,
            skew: flags.skew,
            drift: flags.drift,
            write_rate: flags.write_rate,
            write_bytes: flags.write_bytes,
            reboot_every: flags.reboot_every,
        };
        let (request_id, (machine, vm)) = (repeatable.request_id, vm.into_request());
        rules.add_to(NewGuest {
            host,
            state,
            request_id,
            machine,
            vm,
            workload,
            ..NewGuest::new(name, vcpus, memory)
        })
    }
}
