//! Keeps a VM off a shared file that another names by a different path.
//!
//! Locks do that while the other's process lives. For the rest, a host reads the files' identities, and
//! compares the files themselves, since a hard link or a read-only image has no identity in common.

use std::time::Duration;

use stillpoint_api::{Code, FOLDER_MARK, Problem, Result, Vm, VmFile, is_device};
use stillpoint_protocol::GuestFacts;

use crate::Controller;

const BUDGET: Duration = Duration::from_secs(5);
const PATHS_AT_ONCE: usize = 1000;

fn shared_files(vm: &Vm) -> impl Iterator<Item = VmFile<'_>> {
    vm.files().filter(|file| !file.is_local())
}

fn taken(path: &str, theirs: &str, name: &str, other_cure: &str) -> Problem {
    let detail = format!(
        "cannot use {path}: another VM is using it as {theirs}; change or delete {name} first{other_cure}"
    );
    Problem::new(Code::NoCapacity, detail)
}

impl Controller {
    /// Before `host` opens the files of a new definition.
    pub(super) async fn check_no_aliases(&self, host: &str, guest: &GuestFacts) -> Result<()> {
        let Some(vm) = Vm::shown(&guest.machine) else { return Ok(()) };
        let own = Vec::from_iter(shared_files(&vm));
        if own.is_empty() {
            return Ok(());
        }
        self.check_identities_are_free(host, guest, &vm).await?;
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
                return Err(taken(file.path, other.path, name, ""));
            }
        }
        Ok(())
    }

    /// It does not matter whether the other VM's host is known to be silent yet.
    async fn check_identities_are_free(
        &self,
        host: &str,
        guest: &GuestFacts,
        vm: &Vm,
    ) -> Result<()> {
        let is_new = |path: &&str| {
            !is_device(path) && vm.device_ids.iter().all(|it| !it.contains_key(*path))
        };
        let paths =
            Vec::from_iter(shared_files(vm).map(|it| it.path).filter(is_new).map(String::from));
        if paths.is_empty() {
            return Ok(());
        }
        let (peer, unsent) = (self.peer_named(host)?, |it: Problem| Problem::unsent(it.detail));
        let host = || self.host_client(&peer, BUDGET);
        let found = host().identify_images(paths.clone()).await.map_err(unsent)?;
        let mut rivals = Vec::new();
        for (path, id) in
            paths.iter().zip(&found).flat_map(|(path, ids)| ids.iter().map(move |id| (path, id)))
        {
            let view = self.store.view();
            let others = view.writers_of(id).filter(|(it, _)| it.name != guest.name);
            rivals.extend(others.map(|(it, theirs)| (path, id, it.name.clone(), theirs)));
        }
        if rivals.is_empty() {
            return Ok(());
        }
        // A copy of a folder has its mark. So this may be another file, if the rival's is still there.
        let theirs = Vec::from_iter(rivals.iter().map(|it| it.3.clone()));
        let there = host().identify_images(theirs.clone()).await.map_err(unsent)?;
        let same = host().same_files(paths.clone(), theirs).await.map_err(unsent)?;
        for (at, (path, id, name, theirs)) in rivals.into_iter().enumerate() {
            if same.iter().any(|(one, other)| paths.get(*one) == Some(path) && *other == at) {
                return Err(taken(path, &theirs, &name, ""));
            } else if there.get(at).is_none_or(|ids| !ids.contains(id)) {
                let cure = format!(", or if this is a copy, remove {FOLDER_MARK} from its folder");
                return Err(taken(path, &theirs, &name, &cure));
            }
        }
        Ok(())
    }
}
