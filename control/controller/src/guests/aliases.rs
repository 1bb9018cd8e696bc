//! Keeps a VM off a shared file that another names by a different path.
//!
//! Locks do that while the other's process lives. For the rest, a host compares the files themselves.

use std::time::Duration;

use stillpoint_api::{Code, Problem, Result, Vm, VmFile};
use stillpoint_protocol::GuestFacts;

use crate::Controller;

const BUDGET: Duration = Duration::from_secs(5);
const PATHS_AT_ONCE: usize = 1000;

fn shared_files(vm: &Vm) -> impl Iterator<Item = VmFile<'_>> {
    vm.files().filter(|file| !file.is_local())
}

impl Controller {
    /// Before `host` opens the files of a new definition.
    pub(super) async fn check_no_aliases(&self, host: &str, guest: &GuestFacts) -> Result<()> {
        let Some(vm) = Vm::shown(&guest.machine) else { return Ok(()) };
        let own = Vec::from_iter(shared_files(&vm));
        if own.is_empty() {
            return Ok(());
        }
        let unlocked: Vec<_> = {
            let view = self.store.view();
            let others = view.unlocked_vms().filter(|it| it.name != guest.name);
            others.filter_map(|it| Some((it.name.clone(), Vm::shown(&it.machine)?))).collect()
        };
        let theirs = Vec::from_iter(
            unlocked.iter().flat_map(|(name, vm)| shared_files(vm).map(move |file| (name, file))),
        );
        for theirs in theirs.chunks(PATHS_AT_ONCE) {
            let paths = own.iter().map(|file| file.path.into()).collect();
            let others = theirs.iter().map(|(_, file)| file.path.into()).collect();
            let peer = self.peer_named(host)?;
            let same = self.host_client(&peer, BUDGET).same_files(paths, others).await;
            let same = same.map_err(|problem| Problem::unsent(problem.detail))?;
            let mut pairs =
                same.iter().filter_map(|(one, other)| own.get(*one).zip(theirs.get(*other)));
            if let Some((file, (name, other))) =
                pairs.find(|(it, other)| !it.may_share_with(&other.1))
            {
                let detail = format!(
                    "cannot use {}: another VM is using it as {}; change or delete {name} first",
                    file.path, other.path
                );
                return Err(Problem::new(Code::NoCapacity, detail));
            }
        }
        Ok(())
    }
}
