//! `stillpoint etcd-member`.

use anyhow::Result;
use stillpoint_etcd::member;

pub fn run(args: member::Args) -> Result<()> {
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .log_internal_errors(false)
        .init();
    crate::runtime::on_one_thread(async { member::run(args, stillpoint_os::interrupted()).await })
}
