//! Settles what a move has left, by the claims of other hosts, however long afterwards.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{Code, DiskRemoval, Problem, Result, Vm};
use stillpoint_handoff::disks::{Claim, DiskSet, Folder, Next, Step, Tenant};
use stillpoint_protocol::{
    CopyReport, DiskAnswer, DiskOrder, DiskWord, FilesAre, Identity, Peer, PeerClient,
};
use tokio::time::{Instant, timeout, timeout_at};
use tracing::warn;

use super::files::{Files, Hindrance, Known};
use crate::Host;

const PEER_BUDGET: Duration = Duration::from_secs(4);
const FIRST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_secs(5);
/// Incoming files wait so long for a retry, and longer for each GiB that it would be spared.
const KEEP_FOR_RETRY: Duration = Duration::from_secs(60);
const KEEP_PER_GIB: Duration = Duration::from_secs(10);

/// The rules for a host without a part. They never remove a running VM's files, and nor does this.
fn between_moves(rule: impl Fn(&Folder) -> Next) -> impl Fn(&Folder, &mut Known) -> Next {
    move |folder, known| match rule(folder) {
        _ if known.parts > 0 => Next::Refuse,
        Next::Do(Step::Remove(_) | Step::RemoveNote) if known.processes > 0 => Next::Refuse,
        next => known.keeping_note(next),
    }
}

impl Known {
    fn idle_folder(&self) -> Option<&Folder> {
        self.at_rest().filter(|_| self.parts == 0)
    }

    fn is_settled(&self) -> bool {
        let has_no_note = self.folder.as_ref().is_some_and(|it| it.note().is_none());
        has_no_note || self.state_of_names() == FilesAre::Whole
    }
}

impl Files {
    async fn tidy(self: &Arc<Self>, heard: Option<Claim>) -> Result<(), Hindrance> {
        self.follow(between_moves(|folder| folder.tidy(heard))).await
    }

    /// The release that may now be acted on.
    fn due_release(&self, word: &DiskWord) -> Option<Claim> {
        let (known, release) = (&mut *self.known.lock(), word.release?);
        let keep = KEEP_FOR_RETRY + KEEP_PER_GIB * (known.data_bytes >> 30) as u32;
        let earlier = known.released.filter(|(earlier, _)| *earlier == release);
        let (_, until) =
            *known.released.insert(earlier.unwrap_or((release, Instant::now() + keep)));
        (!word.may_retry || known.data_bytes == 0 || until <= Instant::now()).then_some(release)
    }
}

impl Host {
    /// Ends once nothing of the copy is left.
    pub(super) async fn tend_files(self: Arc<Self>, files: Arc<Files>) {
        let mut rest = FIRST_REST;
        loop {
            let processes = files.until(|it| (it.parts == 0).then_some(it.processes)).await;
            let is_tidy = self.settle(&files, None).await.is_ok();
            self.local_disks.measure_now.notify_one();
            if processes == 0 {
                self.begin_look(files.clone(), None);
            }
            {
                let mut all = self.local_disks.all.lock();
                if files.known.lock().is_void() {
                    all.remove(&files.set);
                    return;
                }
            }
            let is_settled = is_tidy && files.known.lock().is_settled();
            let is_news = |it: &mut Known| {
                (it.parts > 0
                    || it.processes != processes
                    || is_settled && (it.is_void() || !it.is_settled()))
                .then_some(())
            };
            let patience = if is_settled { Duration::MAX } else { rest };
            rest = match timeout(patience, files.until(is_news)).await {
                Ok(()) => FIRST_REST,
                Err(_) => LONGEST_REST.min(rest * 2),
            };
        }
    }

    /// Asks the other host of the last move, and then those that the ledger names. For an operator,
    /// it keeps nothing for a retry, and also removes a copy that was given up.
    async fn settle(&self, files: &Arc<Files>, removal: Option<DiskRemoval>) -> Result<()> {
        let for_operator = removal.is_some();
        let is_done = || {
            let known = files.known.lock();
            if for_operator { known.is_void() } else { known.is_settled() }
        };
        files.tidy(None).await.map_err(|it| self.not_now(it))?;
        if is_done() {
            return Ok(());
        }
        let other = files.known.lock().label.peer.clone();
        if let Some(other) = &other {
            let is_released = self.learn_from(files, other, for_operator).await;
            if is_released.unwrap_or(false) || is_done() {
                return Ok(());
            }
        }
        let Some(peers) = self.hosts_that_know_of(files).await? else {
            let is_ordered = removal.is_some_and(|it| it.orphaned);
            if is_ordered {
                self.check_is_no_base(files)?;
            }
            // A fragment is of no use to anybody. The lack of a record proves no deletion.
            let disown = between_moves(|it| it.disown(&Vec::from_iter(0..it.names().len())));
            let clear = |folder: &Folder, known: &mut Known| {
                if !is_ordered && known.state() != FilesAre::Incoming && !known.has_no_files() {
                    return Next::Proceed;
                }
                known.is_given_up = true;
                disown(folder, known)
            };
            files.follow(clear).await.map_err(|it| self.not_now(it))?;
            return Ok(());
        };
        let mut outcome = Ok(());
        for peer in &peers {
            outcome = self.learn_from(files, peer, for_operator).await.and(outcome);
            if is_done() {
                return Ok(());
            }
        }
        outcome
    }

    /// A controller of an earlier release does not look for a deleted VM's clones.
    fn check_is_no_base(&self, files: &Files) -> Result<()> {
        let paths = files.known.lock().label.paths.clone();
        for CopyReport { guest, .. } in self.registry.lock().reports() {
            let vm = Vm::shown(&guest.machine).unwrap_or_default();
            if let Some(base) = vm.local_bases().find(|base| paths.contains(&base.path)) {
                let detail =
                    format!("{} has {} as a base of {}", self.config.name, base.path, guest.name);
                return Err(Problem::new(Code::NotReady, detail));
            }
        }
        Ok(())
    }

    /// Returns whether that host has released the files.
    async fn learn_from(
        &self,
        files: &Arc<Files>,
        peer: &Peer,
        for_operator: bool,
    ) -> Result<bool> {
        let own = files.known.lock().idle_folder().and_then(Folder::claim);
        let word = self.swap_claims(files, peer, own).await?;
        let release = if for_operator { word.release } else { files.due_release(&word) };
        let Some(heard) = release.or(word.claim) else { return Ok(false) };
        {
            let known = &mut *files.known.lock();
            let own = known.folder.as_ref().and_then(Folder::note).map(|note| note.generation);
            let is_later = matches!(word.claim, Some(Claim::Reached(it)) if Some(it) > own);
            known.is_given_up |= known.has_no_files() && (word.has_guest || is_later);
        }
        let act = |folder: &Folder| match folder.tidy(Some(heard)) {
            Next::Refuse if for_operator => folder.discard(heard),
            Next::Refuse => Next::Proceed,
            next => next,
        };
        files.follow(between_moves(act)).await.map_err(|it| self.not_now(it))?;
        Ok(word.release.is_some())
    }

    pub(super) async fn swap_claims(
        &self,
        files: &Files,
        peer: &Peer,
        own: Option<Claim>,
    ) -> Result<DiskWord> {
        let is_source =
            files.known.lock().label.peer.as_ref().is_some_and(|it| it.identity == peer.identity);
        let to = PeerClient { network: &*self.network, peer, budget: PEER_BUDGET };
        let word = to.settle_disks(files.set, own).await?;
        let is_old =
            files.known.lock().folder.as_ref().is_none_or(|it| it.has_outlived(word.claim));
        // Another host's files prove nothing of the source's.
        Ok(DiskWord { release: word.release.filter(|_| is_source && !is_old), ..word })
    }

    /// None if no known VM has them.
    pub(super) async fn hosts_that_know_of(&self, files: &Files) -> Result<Option<Vec<Peer>>> {
        let label = files.known.lock().label.clone();
        let other = label.peer.and_then(|peer| match peer.identity {
            Identity::Host(name) => Some(name),
            Identity::Controller => None,
        });
        let (set, guest) = (files.set, label.guest);
        self.uplink.call(|to| Box::pin(to.find_disks(set, guest.clone(), other.clone()))).await
    }

    /// Takes in another host's claim, and gives this one's.
    pub(crate) async fn answer_claim(
        &self,
        set: DiskSet,
        heard: Option<Claim>,
        deadline: Instant,
    ) -> Result<DiskWord> {
        let files = self.local_disks.all.lock().get(&set).cloned();
        let Some(files) = files else { return Ok(DiskWord::default()) };
        let answer = async {
            files.until(|known| (known.parts == 0).then_some(())).await;
            // The other host may remove its copy on this word.
            files.read_anew().await?;
            let guest = files.known.lock().label.tenants.last_started();
            let copy = guest.and_then(|id| self.registry.lock().addressee(id).cloned());
            if let Some(copy) = copy {
                // The figure of the last round will do. Without any, no room could be set aside.
                let read = timeout(PEER_BUDGET / 2, self.measure_growth(copy.machine.shape()));
                if read.await.is_err() && files.known.lock().growth.is_none() {
                    return Err(Hindrance::Refused);
                }
            }
            let declined = heard.filter(|it| matches!(it, Claim::Declined(_)));
            let (tidy, mut word) = (between_moves(|it| it.tidy(declined)), DiskWord::default());
            let speak = |folder: &Folder, known: &mut Known| {
                let release = match declined {
                    Some(Claim::Declined(attempt)) => folder.release(attempt),
                    _ => None,
                };
                let (data_bytes, may_retry) =
                    (known.moved_bytes(), known.processes > 0 && !known.has_restarted);
                let has_guest = known.processes > 0 && known.state_of_names() == FilesAre::Whole;
                word = DiskWord {
                    claim: folder.claim(),
                    release,
                    data_bytes,
                    base_bytes: known.base_bytes,
                    may_retry,
                    has_guest,
                };
                tidy(folder, known)
            };
            files.follow(speak).await.map(|()| word)
        };
        let answer = timeout_at(deadline, answer).await.unwrap_or(Err(Hindrance::Refused));
        answer.map_err(|it| self.not_now(it))
    }

    pub(crate) async fn obey_disk_order(
        &self,
        set: DiskSet,
        order: DiskOrder,
        deadline: Instant,
    ) -> Result<DiskAnswer> {
        let files = self.all_files().await?.into_iter().find(|files| files.set == set);
        let Some(files) = files else { return Ok(DiskAnswer::default()) };
        let soon = Instant::now() + deadline.saturating_duration_since(Instant::now()) / 2;
        let _ = timeout_at(soon, files.until(|known| (known.parts == 0).then_some(()))).await;
        if !files.known.lock().is_in_use() {
            files.read_anew().await.map_err(|it| self.not_now(it))?;
            self.catch_up_with_rest(&files).await.map_err(|it| self.not_now(it))?;
        }
        match order {
            // Whatever stays in doubt shows in the answer.
            DiskOrder::Tell => drop(timeout_at(soon, self.settle(&files, None)).await),
            DiskOrder::Accept { line, pass, tenant } => {
                self.accept(&files, line, pass, tenant).await?
            }
            DiskOrder::Remove { .. } if files.known.lock().is_in_use() => {}
            DiskOrder::Remove { orphaned } => {
                self.settle(&files, Some(DiskRemoval { orphaned })).await?
            }
        }
        // A current copy has had this tick before it was noted, so it is read first.
        let (tick, pass, mut copy) = (self.last_tick(set), self.entropy.draw(), None);
        // No acceptance is under way at that moment, and none that was sent before it can begin.
        let renew = |folder: &Folder, known: &mut Known| {
            (known.pass, copy) = (Some(pass), known.report(set));
            if folder.line().is_some() { Next::Proceed } else { Next::Do(Step::Sync) }
        };
        files.follow(renew).await.map_err(|it| self.not_now(it))?;
        self.local_disks.measure_now.notify_one();
        Ok(DiskAnswer { copy, pass, tick })
    }

    async fn accept(&self, files: &Arc<Files>, line: u64, pass: u64, tenant: Tenant) -> Result<()> {
        let accept = |folder: &Folder, known: &mut Known| {
            let is_valid = known.pass == Some(pass) && !known.is_in_use();
            let next = if is_valid { folder.accept(line) } else { Next::Refuse };
            if matches!(next, Next::Do(Step::Write(_))) {
                known.label.tenants.enter(tenant);
                known.set_in_use(false);
            }
            next
        };
        files.follow(accept).await.map_err(|it| self.not_now(it))?;
        warn!(guest = files.known.lock().label.guest, "an operator has accepted this host's disks");
        files.tidy(None).await.map_err(|it| self.not_now(it))
    }

    fn not_now(&self, hindrance: Hindrance) -> Problem {
        let name = &self.config.name;
        match hindrance {
            Hindrance::Refused => {
                Problem::unreachable(format!("{name} is busy with the VM's disks"))
            }
            Hindrance::Failed(cause) => {
                Problem::new(Code::Failed, self.unusable_folder(cause).detail)
            }
        }
    }
}
