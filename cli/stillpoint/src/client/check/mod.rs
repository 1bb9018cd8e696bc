//! `host check`: trial moves between two hosts.

mod offers;

use std::ops::ControlFlow;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use serde::Serialize;
use serde_json::{Value, json};
use stillpoint_api::{
    Code, Filter, GuestState, Host, MachineKind, NewGuest, NewMigration, Outcome, Problem,
    QemuOffer, Size, Span,
};
use stillpoint_http::{Client, new_request_id};
use stillpoint_os::{interrupted, interrupted_again};
use tokio::sync::watch;

use super::Session;
use super::waiting::{follow, insist};
use crate::exit::Unfinished;
use crate::terminal::{self, Table};

const MEMORY: Size = Size(16 << 20);
/// The trial is not one of speed.
const MAX_BLACKOUT: Span = Span(std::time::Duration::from_secs(20));
/// Spanning tree takes 30 s to open a port.
const DEADLINE: Span = Span(std::time::Duration::from_secs(90));

#[derive(Args)]
pub struct Check {
    host: String,
    /// The host to which a trial VM moves, and from which it comes back
    #[arg(long, value_name = "HOST")]
    against: String,
    /// Write nothing in this vm_folder, such as one of base images. May be repeated
    #[arg(long, value_name = "FOLDER")]
    skip: Vec<PathBuf>,
}

#[derive(Serialize)]
struct Finding {
    /// `ok`, `note` or `failed`.
    verdict: &'static str,
    subject: String,
    detail: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    mend: Option<String>,
}

impl Finding {
    fn passed(subject: &str, detail: String) -> Self {
        Self { verdict: "ok", subject: subject.into(), detail, mend: None }
    }

    fn noted(subject: &str, detail: String) -> Self {
        Self { verdict: "note", ..Self::passed(subject, detail) }
    }

    fn failed(subject: &str, detail: String, mend: &str) -> Self {
        Self { verdict: "failed", mend: Some(mend.into()), ..Self::passed(subject, detail) }
    }
}

#[derive(Serialize)]
struct Report {
    findings: Vec<Finding>,
}

struct Pair<'a> {
    client: &'a Client,
    hosts: [&'a str; 2],
    skipped: &'a [PathBuf],
    is_interrupted: watch::Sender<bool>,
}

impl Check {
    pub async fn run(self, session: &Session) -> Result<()> {
        ensure!(self.host != self.against, Problem::invalid("--against names another host"));
        let pair = Pair {
            client: &session.client,
            hosts: [&self.host, &self.against],
            skipped: &self.skip,
            is_interrupted: watch::Sender::new(false),
        };
        let hosts = [pair.host(&self.host).await?, pair.host(&self.against).await?];
        let findings = match hosts.each_ref().map(offers::readiness) {
            [Ok(ours), Ok(theirs)] => {
                tokio::select! {
                    biased;
                    insisted = pair.follow_interrupts() => return Err(insisted),
                    findings = pair.examine(ours, theirs) => findings?,
                }
            }
            unready => unready.into_iter().flat_map(Result::err).collect(),
        };
        let failures = findings.iter().filter(|it| it.mend.is_some()).count();
        session.show(&Report { findings }, describe);
        ensure!(failures == 0, Unfinished(format!("{failures} of the checks failed")));
        Ok(())
    }
}

impl Pair<'_> {
    /// The first lets the trial delete its VM. Returns at the second.
    async fn follow_interrupts(&self) -> anyhow::Error {
        interrupted().await;
        self.is_interrupted.send_replace(true);
        terminal::note("Deleting the trial VM. Interrupt again to leave it.");
        interrupted_again().await;
        anyhow!(
            "interrupted. A trial VM may be left; to see: stillpoint guest list --label trial=host-check"
        )
    }

    async fn host(&self, name: &str) -> Result<Host> {
        let filter = Filter { host: Some(name.into()), ..Filter::default() };
        let found = self.client.hosts(filter).await?.items.into_iter().find(|it| it.name == name);
        Ok(found
            .ok_or_else(|| Problem::new(Code::NotFound, format!("there is no host {name:?}")))?)
    }

    /// Each trial adds one thing to a VM that has moved, so that a failure is that thing's.
    async fn examine(&self, ours: &QemuOffer, theirs: &QemuOffer) -> Result<Vec<Finding>> {
        let [from, to] = self.hosts;
        let mut findings = offers::lacks(ours, (to, theirs));
        findings.extend(offers::lacks(theirs, (from, ours)));
        findings.extend(offers::unknown_uplinks(from, ours));
        findings.extend(offers::unknown_uplinks(to, theirs));
        findings.extend(self.stranded(ours, theirs).await?);
        let file = format!("stillpoint-check.{from}.{to}");
        let mut disks = Vec::new();
        let is_tried =
            |it: &&String| theirs.folders.contains(it) && !self.skipped.contains(&it.into());
        for folder in ours.folders.iter().filter(is_tried) {
            let disk =
                json!({"path": format!("{}/{file}", folder.trim_end_matches('/')), "size": "4KiB"});
            disks.push((
                disk,
                format!("both hosts write the same files in {folder}, and see each other's locks"),
            ));
        }
        if ours.local_folder.is_some() && theirs.local_folder.is_some() {
            let disk = json!({"path": format!("{file}.{}", new_request_id()), "storage": "local", "size": "4KiB"});
            disks.push((disk, "a local disk moves".into()));
        }
        let mut working = None;
        for (disk, proof) in disks {
            let place = disk["path"].as_str().unwrap_or_default().to_owned();
            match self.trial(json!({"disks": [&disk]})).await? {
                Ok(machine) => {
                    findings.push(Finding::passed("storage", proof));
                    working.get_or_insert((disk, machine));
                }
                Err(cause) => {
                    findings.push(failure("move", &format!("with the disk {place}"), &cause))
                }
            }
        }
        let Some((disk, machine)) = working else {
            findings.push(Finding::failed(
                "cpu",
                "no VM has moved, so no bridge was tried either".into(),
                "mend the above first",
            ));
            return Ok(findings);
        };
        findings.push(Finding::passed(
            "cpu",
            format!("a running VM with the defaults moves both ways: {machine}"),
        ));
        for bridge in ours.bridges.intersection(&theirs.bridges) {
            findings.push(
                match self.trial(json!({"disks": [&disk], "nics": [{"bridge": bridge}]})).await? {
                    Ok(_) => Finding::passed(
                        "bridges",
                        format!("a card's port on {bridge} forwards on both hosts"),
                    ),
                    Err(cause) => failure("bridges", &format!("with a card on {bridge}"), &cause),
                },
            );
        }
        Ok(findings)
    }

    /// The first host's own VMs that the other could not run.
    async fn stranded(&self, ours: &QemuOffer, theirs: &QemuOffer) -> Result<Vec<Finding>> {
        let [from, to] = self.hosts;
        let guests =
            self.client.guests(Filter { host: Some(from.into()), ..Filter::default() }).await?;
        let stranded = guests.items.iter().filter_map(|guest| {
            let cause =
                format!("{to} {}", guest.vm.as_ref()?.obstacle_after(Some(ours), Some(theirs))?);
            let mend = format!("give {to} what it lacks, or change the VM while it is stopped");
            Some(Finding::failed(
                "guests",
                format!("{} could not move: {cause}", guest.name),
                &mend,
            ))
        });
        Ok(stranded.collect())
    }

    /// Returns what machine the VM was, or why it did not move.
    async fn trial(&self, mut vm: Value) -> Result<Result<String, String>> {
        let mut is_interrupted = self.is_interrupted.subscribe();
        ensure!(!*is_interrupted.borrow(), "interrupted");
        vm["compare_memory"] = true.into();
        let name = format!("host-check-{}", &new_request_id()[..8]);
        let new = NewGuest {
            machine: MachineKind::Qemu,
            vm: Some(serde_json::from_value(vm)?),
            host: Some(self.hosts[0].into()),
            labels: [("trial".into(), "host-check".into())].into(),
            state: Some(GuestState::Running),
            ..NewGuest::new(&name, 1, MEMORY)
        };
        let guest = match self.client.create_guest(new).await {
            Err(refusal) if is_a_hosts(&refusal) => return Ok(Err(refusal.detail)),
            made => made.with_context(|| format!("cannot make the trial VM {name}"))?,
        };
        let moved = tokio::select! {
            biased;
            _ = is_interrupted.wait_for(|it| *it) => Err(anyhow!("interrupted")),
            moved = self.there_and_back(&guest.id) => moved,
        };
        insist(async || self.client.delete_guest(&guest.id).await).await.with_context(|| {
            format!("the trial VM is left; to delete it: stillpoint guest delete {name}")
        })?;
        let vm = guest.vm.unwrap_or_default();
        if vm.disk_set.is_some() {
            self.remove_disks_of(&name).await;
        }
        let machine =
            [vm.machine_type, vm.cpu].into_iter().flatten().collect::<Vec<_>>().join(", ");
        Ok(moved?.map(|()| machine))
    }

    async fn there_and_back(&self, guest: &str) -> Result<Result<(), String>> {
        for to in self.hosts.into_iter().rev() {
            let (deadline, max_blackout) = (Some(DEADLINE), Some(MAX_BLACKOUT));
            let order = NewMigration {
                guest: guest.into(),
                to: Some(to.into()),
                deadline,
                max_blackout,
                request_id: None,
            };
            let id = match self.client.migrate(order).await {
                Err(refusal) if is_a_hosts(&refusal) => return Ok(Err(refusal.detail)),
                started => started?.id,
            };
            let look = |it: &stillpoint_api::Migration| {
                it.outcome.map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(()))
            };
            let ended =
                follow(("migration", &id), async || self.client.migration(&id).await, look).await?;
            if ended.outcome != Some(Outcome::Committed) {
                return Ok(Err(format!(
                    "its move to {to} aborted: {}",
                    ended.reason.unwrap_or_default()
                )));
            }
        }
        Ok(Ok(()))
    }

    /// Hosts report a deleted VM's disks a moment later. `disk list` shows any that stay.
    async fn remove_disks_of(&self, guest: &str) {
        let removal = stillpoint_api::DiskRemoval { orphaned: true };
        for _ in 0..50 {
            let filter = Filter { guest: Some(guest.into()), ..Filter::default() };
            match insist(async || self.client.disks(filter.clone()).await)
                .await
                .map(|list| list.disks)
                .as_deref()
            {
                Ok([]) => return,
                Ok([copy, ..]) => _ = self.client.delete_disks(&copy.id, removal).await,
                Err(_) => break,
            }
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
        terminal::note(format!("A disk of {guest} may be left; to see: stillpoint disk list"));
    }
}

/// Whether it says something of the two hosts, and not of the caller or the controller.
fn is_a_hosts(refusal: &Problem) -> bool {
    matches!(refusal.code, Code::NoCapacity | Code::Failed | Code::Invalid)
}

fn failure(subject: &str, trial: &str, cause: &str) -> Finding {
    Finding::failed(subject, format!("a VM {trial}: {cause}"), offers::remedy(cause))
}

fn describe(report: &Report) -> Table {
    let mut table = Table::default();
    for Finding { verdict, subject, detail, mend } in &report.findings {
        table.row(&[verdict, subject, detail]);
        mend.iter().for_each(|mend| _ = table.row(&[&"", &"", &format!("to mend it: {mend}")]));
    }
    table
}
