//! VMs with local disks, in a storm of the usual faults and many power cuts.
//!
//! The hosts' names, notes and claims are the production code, on a `folder` that forgets what was
//! not synced. A disk's bytes are one number, which the `judge` follows. The operator moves, drains,
//! recovers and deletes, and asks for removals and acceptances that must be refused.

mod folder;
mod judge;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub use folder::{Folder, Mount};
pub use judge::{Judge, OpenDisks};
use stillpoint_api::*;
use tokio::time::{Instant, sleep};

use super::costs::Cost;
use super::dice::Dice;
use super::faults::Kind;
use super::fleet::{Fleet, GUEST_BYTES, Node};
use super::operator::{OWNER, Operator};
use super::profile::Profile;
use super::run;
use super::stage::Records;

/// Incoming files wait a minute for a retry.
const HEALS_WITHIN: Duration = Duration::from_secs(300);

/// The least that a VM may have.
const VM_BYTES: u64 = 16 * GUEST_BYTES;

/// What one link needs for the memory that all VMs have beyond the usual guests'. Half of the filled
/// pages compress to nothing.
pub fn time_for_larger_memory(profile: &Profile) -> Duration {
    let Some(rate) = profile.link_bytes_s.filter(|_| profile.has_disks) else {
        return Duration::ZERO;
    };
    let more = (profile.guests as u64 * (VM_BYTES - GUEST_BYTES)) as f64;
    Duration::from_secs_f64(more * Workload::default().fill / 2.0 / rate as f64)
}

pub fn run_disks(seed: u64, is_traced: bool) -> Records {
    let profile = |dice: &Dice| {
        let mut usual = Profile::draw(dice);
        // Only the guests' safety is promised then.
        usual.faults.retain(|kind| *kind != Kind::LedgerDeceives);
        let cuts = dice.range(0..=usual.faults.len() + 1);
        usual.faults.extend(std::iter::repeat_n(Kind::PowerOff, cuts));
        let storm = Duration::from_millis(dice.range(3000..30_000));
        let (hosts, guests) = (dice.range(2..=4), dice.range(1..=2));
        let (fault_gap, step_faults) = (dice.pick(&[3000, 20_000]), dice.pick(&[5, 15, 30]));
        Profile { hosts, guests, storm, fault_gap, step_faults, has_disks: true, ..usual }
    };
    run(seed, is_traced, profile, play)
}

pub fn offer() -> QemuOffer {
    QemuOffer {
        accelerator: Some(Accelerator::Tcg),
        machine_types: vec!["pc-q35-10.0".into()],
        cpus: ["qemu64".into()].into(),
        local_folder: Some("/local".into()),
        ..QemuOffer::default()
    }
}

fn paths_of(name: &str) -> [String; 2] {
    [format!("{name}.root"), format!("{name}/data")]
}

pub fn new_vm(name: &str) -> NewGuest {
    let disk = |path| VmDisk { path, storage: Storage::Local, ..VmDisk::default() };
    NewGuest {
        machine: MachineKind::Qemu,
        vm: Some(Vm { disks: paths_of(name).map(disk).into(), ..Vm::default() }),
        request_id: Some(format!("create-{name}")),
        ..NewGuest::new(name, 2, Size(VM_BYTES))
    }
}

impl Fleet {
    fn runner_of(&self, name: &str) -> Option<&Arc<Node>> {
        self.living_hosts().find(|host| {
            let mut its = host.computer.processes().into_iter().filter(|it| it.shape.name == name);
            its.any(|process| process.peek(|copy| copy.state().tenure.has_right()))
        })
    }
}

impl Operator {
    pub async fn disk_copies(&self) -> Result<Vec<DiskCopy>> {
        Ok(self.ask("disks", |api| async move { api.disks(Filter::default()).await }).await?.disks)
    }

    pub async fn remove_copy(&self, id: String, orphaned: bool) -> Result<()> {
        let removal = DiskRemoval { orphaned };
        self.ask(&format!("remove {id}"), |api| async move { api.delete_disks(&id, removal).await })
            .await
    }

    /// From its saved copy, or else afresh.
    pub async fn bring_back(&self, name: &str, accepted: Option<&str>) -> Result<Guest> {
        accepted.iter().for_each(|host| self.fleet.truth.disks.allow_acceptance(name, host));
        let holders = || {
            let hosts = self.fleet.truth.disks.holders(&self.fleet, name);
            Vec::from_iter(hosts.into_iter().map(|host| host.name.clone()))
        };
        let recover = async |afresh| {
            let order = Recover {
                afresh,
                host: accepted.map(Into::into),
                accept_older_disks: accepted.is_some(),
                powered_off: self.powered_off(),
                request_id: Some(self.name("recover")),
                ..Recover::default()
            };
            let (what, name) = (format!("recover {name} {order:?}"), name.to_owned());
            let held = holders();
            let answer =
                self.ask(&what, |api| async move { api.recover_guest(&name, order).await });
            answer.await.inspect_err(|refusal| {
                let is_called_old =
                    |it| refusal.detail.contains(&format!("on {it} are from before"));
                if holders().iter().filter(|it| held.contains(it)).any(is_called_old) {
                    self.fleet.stage.fail(format_args!("current disks are called old: {refusal}"));
                }
            })
        };
        match recover(false).await {
            Err(problem) if matches!(problem.code, Code::Lost | Code::TooLate) => {
                // It has a saved copy, so the first refusal says what holds it up.
                let is_saved = |it: &Problem| it.code == Code::AlreadyExists;
                recover(true).await.map_err(|it| if is_saved(&it) { problem } else { it })
            }
            outcome => outcome,
        }
    }

    pub async fn delete_vm(&self, name: &str) -> Result<GuestReply> {
        let (truth, name) = (&self.fleet.truth, name.to_owned());
        truth.disks.allow_deletion(&name);
        truth.guests().into_iter().for_each(|guest| truth.allow_deletion(guest));
        let door = self.fleet.stage.dice.pick(&self.fleet.controllers).guest_door()?;
        let delete = async move { door.service.guest_call(&name, GuestCall::Delete).await };
        door.life.spawn(delete).await.unwrap_or(Err(Problem::unreachable("no answer")))
    }

    /// Acts until the storm is over.
    async fn churn(self: Arc<Self>, name: String) {
        let (fleet, dice) = (&self.fleet, &self.fleet.stage.dice);
        while fleet.stage.is_stormy() && !fleet.truth.disks.may_be_deleted(&name) {
            sleep(dice.millis(400)).await;
            let host = dice.pick(&fleet.hosts).name.clone();
            match dice.range(0..200) {
                0 => drop(self.delete_vm(&name).await),
                1..10 => self.drain_briefly(host, &name).await,
                10..25 => {
                    for copy in self.disk_copies().await.unwrap_or_default() {
                        drop(self.remove_copy(copy.id, false).await);
                    }
                }
                25..40 => {
                    drop(self.retire_the_dead().await);
                    drop(self.bring_back(&name, Some(&host)).await);
                }
                40..150 if fleet.runner_of(&name).is_none() => {
                    drop(self.bring_back(&name, None).await)
                }
                _ => {
                    let deadline = dice
                        .percent(20)
                        .then(|| Span(Duration::from_millis(dice.range(200..2000))));
                    let order = NewMigration {
                        guest: name.clone(),
                        to: Some(host),
                        deadline,
                        ..Default::default()
                    };
                    drop(self.ask("migrate", |api| async move { api.migrate(order).await }).await);
                }
            }
        }
    }

    async fn drain_briefly(&self, host: String, name: &str) {
        let (fleet, stage) = (&self.fleet, &self.fleet.stage);
        let order = NewDrain { hosts: vec![host.clone()], ..NewDrain::default() };
        drop(self.ask("drain", |api| async move { api.start_drain(order, OWNER).await }).await);
        sleep(stage.dice.millis(4000)).await;
        let has_only_copy = || {
            let judge = &fleet.truth.disks;
            matches!(judge.holders(fleet, name)[..], [only] if only.name == host)
                && !(judge.may_be_deleted(name) || judge.may_be_rolled_back(name))
        };
        let (had_it, asked) = (has_only_copy(), host.clone());
        let shown = self.ask("host", |api| async move { api.host(&asked).await }).await;
        if had_it && has_only_copy() && fleet.runner_of(name).is_none() {
            stage.mark("local disks: a host with a lost VM's only copy is drained");
            if shown.is_ok_and(|host| host.safe_to_reboot) {
                stage.charge(Cost::Mistake(format!(
                    "P7: {host} is safe, and has {name}'s only disks"
                )));
            }
        }
        self.reopen_hosts().await;
    }

    async fn reopen_hosts(&self) {
        let drains = self.ask("drains", |api| async move { api.drains(Filter::default()).await });
        for Drain { id, state, .. } in drains.await.map_or(Vec::new(), |page| page.items) {
            if matches!(state, DrainState::Running | DrainState::Blocked) {
                drop(self.ask("cancel", |api| async move { api.cancel_drain(&id).await }).await);
            }
        }
        for host in self.fleet.living_hosts().map(|host| host.name.clone()).collect::<Vec<_>>() {
            let all = Uncordon { force: true, ..Uncordon::default() };
            drop(
                self.ask("uncordon", |api| async move { api.uncordon(&host, all, OWNER).await })
                    .await,
            );
        }
    }

    /// Does what an operator must, and says what is still amiss. While a living host has every
    /// flushed write, that is no more than `guest recover`.
    async fn heal(&self, name: &str) -> Option<String> {
        let (fleet, judge) = (&self.fleet, &self.fleet.truth.disks);
        let copies = self.disk_copies().await.unwrap_or_default();
        let copies = Vec::from_iter(copies.into_iter().filter(|copy| copy.guest == name));
        let has_lost_a_host = fleet.hosts.iter().any(|host| host.is_written_off());
        if judge.may_be_deleted(name) {
            drop(self.delete_vm(name).await);
        } else if fleet.runner_of(name).is_none() {
            let Err(refusal) = self.bring_back(name, None).await else {
                return Some("it is just back".into());
            };
            if refusal.code == Code::Lost && has_lost_a_host {
                let mut is_hopeless = true;
                for copy in &copies {
                    is_hopeless &= self
                        .bring_back(name, Some(&copy.host))
                        .await
                        .is_err_and(|it| it.code == Code::Lost);
                }
                if is_hopeless {
                    drop(self.delete_vm(name).await);
                }
            }
            if refusal.detail.contains("which came last") && fleet.storm.ledger_forgot() {
                for holder in judge.holders(fleet, name) {
                    drop(self.bring_back(name, Some(&holder.name)).await);
                }
            }
            // No record of it is left, but its files. No command may take those for a deleted VM's.
            if refusal.code == Code::NotFound && fleet.storm.ledger_forgot() {
                for copy in &copies {
                    drop(self.remove_copy(copy.id.clone(), true).await);
                }
                judge.allow_deletion(name);
            }
            return Some(format!("{name} does not run: {refusal}"));
        }
        if judge.may_be_deleted(name) || judge.may_be_rolled_back(name) {
            for copy in copies.iter().filter(|copy| copy.state != DiskState::InUse) {
                let removed = self.remove_copy(copy.id.clone(), judge.may_be_deleted(name)).await;
                if removed.is_err_and(|it| it.detail.contains("remove their files")) {
                    let folder = &fleet.host(&copy.host).computer.local_folder;
                    copy.paths.iter().for_each(|path| folder.remove_durably(path));
                }
            }
        }
        let runner = fleet.runner_of(name).map(|host| &host.name);
        let untidy = fleet.living_hosts().find_map(|host| {
            let names = host.computer.local_folder.names();
            let its = Vec::from_iter(names.into_iter().filter(|it| it.starts_with(name)));
            let wanted = if runner == Some(&host.name) { &paths_of(name)[..] } else { &[] };
            (its != wanted).then(|| format!("{} has the files {its:?}", host.name))
        });
        let listed = Vec::from_iter(copies.iter().map(|copy| (&copy.host, copy.state)));
        let is_listed = listed == Vec::from_iter(runner.map(|host| (host, DiskState::InUse)));
        untidy.or((!is_listed).then(|| format!("the list of {name}'s disks is {listed:?}")))
    }

    pub async fn see_disks_heal(&self, names: &[String]) {
        let (fleet, began) = (&self.fleet, Instant::now());
        loop {
            drop(self.retire_the_dead().await);
            let mut amiss = Vec::new();
            for name in names {
                amiss.extend(self.heal(name).await);
            }
            let files = fleet.living_hosts().flat_map(|host| host.computer.local_folder.names());
            let notes = files.filter(|name| name.starts_with('.') && name != ".mark").count();
            if notes != names.iter().filter_map(|name| fleet.runner_of(name)).count() {
                amiss.push(format!("there are {notes} notes"));
            }
            match amiss.first() {
                None => return,
                Some(what) if began.elapsed() > HEALS_WITHIN => return fleet.stage.fail(what),
                Some(_) => sleep(Duration::from_secs(1) + began.elapsed() / 4).await,
            }
            self.reopen_hosts().await;
        }
    }
}

async fn play(fleet: Arc<Fleet>) {
    let (stage, operator) = (&fleet.stage, Operator::new(fleet.clone()));
    while !operator.sees_all_hosts().await {
        sleep(Duration::from_millis(100)).await;
    }
    let names = Vec::from_iter((0..fleet.profile.guests).map(|number| format!("vm{number}")));
    for new in names.iter().map(|name| new_vm(name)) {
        let made = operator.ask("create", |api| async move { api.create_guest(new).await });
        if let Err(problem) = made.await {
            return stage.fail(format_args!("no VM could be created: {problem}"));
        }
    }
    stage.set_stormy(true);
    stage.outside.spawn(fleet.clone().rage());
    let jobs = Vec::from_iter(
        names.iter().map(|it| stage.outside.spawn(operator.clone().churn(it.clone()))),
    );
    sleep(fleet.profile.storm).await;
    stage.set_stormy(false);
    while fleet.storm.in_force.load(Relaxed) > 0 || !jobs.iter().all(|job| job.is_finished()) {
        sleep(Duration::from_millis(500)).await;
    }
    operator.see_disks_heal(&names).await;
}
