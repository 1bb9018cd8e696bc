//! `guest import`: a libvirt domain becomes a VM.

use std::collections::BTreeSet;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use serde::Serialize;
use stillpoint_api::{
    DiskState, Filter, Guest, GuestState, ImportTerms, NewGuest, NewImport, Problem, QemuOffer,
    Size, check_name, word,
};
use stillpoint_libvirt::{Choices, Imported, Loss, LossKind, translate};

use super::describe::refuse_if_lost;
use super::takeover::{self, Terms};
use super::vm::{add_vm, base};
use crate::client::waiting::start;
use crate::client::{Repeatable, Session};
use crate::terminal::{Table, Tame, bytes};

const MAX_XML_BYTES: u64 = 1 << 20;
/// So many hosts are asked what they offer.
const SAMPLED_HOSTS: u32 = 100;

#[derive(Args)]
pub struct Import {
    /// What `virsh dumpxml DOMAIN` prints once the domain is shut off, or - for standard input
    #[arg(required_unless_present = "live")]
    file: Option<PathBuf>,
    /// Take this running or paused domain over from the libvirt of --host, without a reboot
    #[arg(long, value_name = "DOMAIN", requires = "host")]
    #[arg(conflicts_with_all = ["file", "map", "backing", "cpu", "start"])]
    live: Option<String>,
    /// Where to put it. Give the one that has its local disks [default: a host with room]
    #[arg(long)]
    host: Option<String>,
    /// Its name here [default: the domain's]
    #[arg(long)]
    name: Option<String>,
    /// Its files in OLD are now in NEW. With local: or local:FOLDER they are in the host's
    /// --local-folder, and move with the VM. May be repeated
    #[arg(long, value_name = "OLD=NEW", value_parser = pair)]
    map: Vec<(String, String)>,
    /// A base of a disk, such as vda, below those that the XML names. Repeat it, nearest first
    #[arg(long, value_name = "DISK=[qcow2:]PATH", value_parser = pair)]
    backing: Vec<(String, String)>,
    /// Another CPU, as `guest create --cpu` takes it [default: the domain's]
    #[arg(long, value_name = "MODEL")]
    cpu: Option<String>,
    #[command(flatten)]
    terms: Terms,
    /// Boot it at once
    #[arg(long)]
    start: bool,
    /// Only show what it would become
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    repeatable: Repeatable,
}

pub fn pair(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(key, value)| (key.into(), value.into())).ok_or("it has no '='")
}

#[derive(Serialize)]
struct Outcome {
    /// The body of the create.
    definition: NewGuest,
    not_carried_over: Vec<String>,
    /// The same, each with its kind.
    losses: Vec<Loss>,
    /// The kinds that `--accept-loss` must yet name.
    unaccepted: BTreeSet<LossKind>,
    /// None after a dry run.
    guest: Option<Guest>,
}

impl Import {
    pub async fn run(self, session: &Session) -> Result<()> {
        let terms = ImportTerms::from(self.terms.clone());
        if let Some((domain, host)) = self.live.clone().zip(self.host.clone()) {
            let (name, dry_run, request_id) = (self.name, self.dry_run, self.repeatable.request_id);
            let new = NewImport { host, domain, name, terms, dry_run, request_id };
            return takeover::import(session, new).await;
        }
        let file = self.file.clone().unwrap_or_default();
        let in_file = |cause| Problem::invalid(format!("{}: {cause}", file.display()));
        let text = read(&file).map_err(in_file)?;
        let offers = self.offers(session).await?;
        let backing = self.backing.iter().map(|(disk, it)| (disk.clone(), base(it))).collect();
        let (name, map, cpu) = (self.name, self.map, self.cpu);
        let bridge = terms.bridges.into_iter().collect();
        let mut choices = Choices { name, map, bridge, backing, cpu, ..Choices::default() };
        if self.host.is_some() {
            let filter = Filter { host: self.host.clone(), ..Filter::default() };
            choices.taken = session.client.disks(filter).await?.disks;
            choices.taken.retain(|it| it.state != DiskState::Orphaned);
        }
        let Imported { mut guest, losses } =
            translate(&text, &choices, &offers).map_err(in_file)?;
        check_name("guest", &guest.name)
            .map_err(|rule| Problem::invalid(format!("{rule}; give another with --name")))?;
        (guest.host, guest.request_id) = (self.host, self.repeatable.request_id);
        guest.state = (!self.start).then_some(GuestState::Stopped);
        guest.check()?;
        let unaccepted = LossKind::unaccepted(&losses, &terms.accept_loss);
        let not_carried_over = losses.iter().map(|it| it.what.clone()).collect();
        let mut outcome =
            Outcome { definition: guest, not_carried_over, losses, unaccepted, guest: None };
        if !self.dry_run {
            outcome.check_accepted()?;
            let create = async {
                session.client.create_guest(outcome.definition.clone()).await.map_err(advise)
            };
            let made = start("guest", create).await?;
            refuse_if_lost(&made)?;
            outcome.guest = Some(made);
        }
        session.show(&outcome, describe);
        Ok(())
    }

    async fn offers(&self, session: &Session) -> Result<Vec<QemuOffer>> {
        let filter =
            Filter { host: self.host.clone(), limit: Some(SAMPLED_HOSTS), ..Filter::default() };
        let hosts = session.client.hosts(filter).await?.items;
        Ok(hosts
            .into_iter()
            .flat_map(|host| host.qemu)
            .filter(|it| it.unusable.is_none())
            .collect())
    }
}

impl Outcome {
    fn missing_flag(&self) -> Option<String> {
        let kinds = LossKind::list(&self.unaccepted);
        (!kinds.is_empty()).then(|| format!("--accept-loss {kinds}"))
    }

    fn check_accepted(&self) -> Result<(), Problem> {
        let Some(flag) = self.missing_flag() else { return Ok(()) };
        let losses = list(self.losses.iter().filter(|it| self.unaccepted.contains(&it.kind)));
        Err(Problem::invalid(format!(
            "its tenant would notice that the VM has lost this:{losses}\nTo import it all the same, add {flag}"
        )))
    }
}

pub fn list<'a>(losses: impl Iterator<Item = &'a Loss>) -> String {
    losses.map(|loss| format!("\n  {}: {}", word(&loss.kind), Tame(&loss.what))).collect()
}

fn read(file: &Path) -> Result<String, String> {
    let source: Box<dyn Read> = match file.to_str() {
        Some("-") => Box::new(std::io::stdin()),
        _ => Box::new(std::fs::File::open(file).map_err(|cause| cause.to_string())?),
    };
    let mut bytes = Vec::new();
    source.take(MAX_XML_BYTES + 1).read_to_end(&mut bytes).map_err(|cause| cause.to_string())?;
    if bytes.len() as u64 > MAX_XML_BYTES {
        return Err(format!("it is larger than {}, and so no domain's XML", Size(MAX_XML_BYTES)));
    }
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into()),
        _ => Err("it is neither UTF-8, nor UTF-16 with a byte order mark; save it as UTF-8".into()),
    }
}

/// Only a host can see what is in a file, and who has it open.
fn advise(problem: Problem) -> Problem {
    let advice = if problem.detail.contains("another process using the image") {
        "The domain still runs, or another program has its disk. Shut that down first."
    } else if problem.detail.contains("names a backing file") {
        "Name its bases with --backing; `qemu-img info --backing-chain` lists them."
    } else if problem.detail.contains("no --vm-folder that holds") {
        "Allow that folder on the hosts, or move the file and give --map."
    } else {
        return problem;
    };
    Problem { detail: format!("{}\n{advice}", problem.detail), ..problem }
}

fn describe(outcome @ Outcome { definition, losses, guest, .. }: &Outcome) -> String {
    let (name, mut facts) = (Tame(&definition.name), Table::default());
    facts.row(&[&"size", &format!("{} vCPUs, {}", definition.vcpus, bytes(definition.memory.0))]);
    let vm = guest.as_ref().map_or(&definition.vm, |guest| &guest.vm);
    vm.iter().for_each(|vm| add_vm(&mut facts, vm));
    let mut text = match guest {
        Some(Guest { host, id, .. }) => {
            format!("imported {name} on {}, with id {id}\n{facts}", Tame(host))
        }
        None => format!("{name} would be defined so; no host has checked its files\n{facts}"),
    };
    if !losses.is_empty() {
        text += &format!("\n\nNot carried over:{}", list(losses.iter()));
    }
    if let Some(flag) = outcome.missing_flag() {
        text += &format!("\n\nIts tenant would notice that, so the import needs {flag}");
    }
    if let Some(guest) = guest {
        text += "\n\nUndefine the domain, keeping its files: virsh undefine --keep-nvram DOMAIN";
        if guest.state == GuestState::Stopped {
            text += &format!("\nTo boot it: stillpoint guest start {name}");
        }
    }
    text
}
