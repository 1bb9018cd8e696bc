//! `stillpoint etcd-member`.

use anyhow::Result;
use stillpoint_etcd_member as member;

use super::log;

pub fn run(args: member::Args) -> Result<()> {
    let _log = log::start(tracing::Level::INFO, log::Format::Text);
    // Not once it votes: the first of three to boot would wait for the others.
    super::report_readiness();
    crate::runtime::on_one_thread(async { member::run(args, stillpoint_os::interrupted()).await })
}
