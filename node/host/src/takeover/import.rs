//! What a running domain would become, why it cannot be taken, and the start of its import.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};

use serde_json::json;
use stillpoint_api::{
    Code, Import, ImportTerms, LiveDomain, Loss, LossKind, NewGuest, Problem, QemuOffer, Result, Vm,
};
use stillpoint_handoff::takeover::{Direction, Record};
use stillpoint_libvirt::{Choices, Imported, drift, translate};
use stillpoint_machine::Origin;
use stillpoint_machine::takeover::TheirQemu;
use tokio::time::timeout;

use super::driver::{Driver, Task};
use super::libvirt::{Domain, Libvirt, Power, awaits_reboot};
use super::process::Process;
use super::record::{Course, Stored};
use super::{failed, rpc};
use crate::Host;
use crate::lifecycle::Reservation;
use crate::vm_files::ANSWERS_WITHIN;

/// Reads a domain's XML, and can tell later whether that still makes the same VM.
pub struct Translator {
    choices: Choices,
    offers: Vec<QemuOffer>,
}

impl Translator {
    pub async fn read(
        &self,
        libvirt: &mut Libvirt,
        domain: &Domain,
    ) -> rpc::Result<Result<Imported, String>> {
        Ok(translate(&libvirt.live_xml(domain).await?, &self.choices, &self.offers))
    }
}

/// What only an import's first daemon knows, and needs.
pub struct Arrival {
    pub origin: Origin,
    pub theirs: TheirQemu,
    pub translator: Translator,
    pub definition: NewGuest,
}

/// What all domains are judged against.
struct Setting<'a> {
    terms: &'a ImportTerms,
    socket: PathBuf,
    users: Vec<(Domain, Vec<String>)>,
}

impl Setting<'_> {
    /// A local disk leaves the host with its VM.
    fn rivals(&self, domain: &Domain, vm: &Vm, local_folder: &Path) -> Vec<String> {
        let rival = |path: PathBuf| {
            let has_it = |files: &[String]| files.iter().any(|it| path == Path::new(it));
            let (other, _) = self.users.iter().find(|it| it.0 != *domain && has_it(&it.1))?;
            let (name, path) = (&other.name, path.display());
            Some(format!("the domain {name} has {path} too; eject that, or keep it in a vm_folder"))
        };
        vm.local_disks().filter_map(|disk| rival(local_folder.join(&disk.path))).collect()
    }
}

/// libvirt gives a tap the MTU of its bridge, and a hook's card has none unless it names one.
fn lost_mtus(vm: &Vm, live: &str) -> Vec<Loss> {
    let lost = |mac: &String| {
        let mtu =
            std::fs::read_to_string(format!("/sys/class/net/{}/mtu", drift::tap_of(live, mac)?));
        let mtu = mtu.ok()?.trim().parse::<u32>().ok().filter(|it| *it > 1500)?;
        let what = format!("the MTU of {mtu} of the card {mac}, which has no <mtu>: it gets 1500");
        Some(Loss { kind: LossKind::Devices, what })
    };
    let cards = vm.nics.iter().filter(|it| it.is_hooks() && it.mtu.is_none());
    cards.filter_map(|it| lost(it.mac.as_ref()?)).collect()
}

struct Survey {
    shown: Import,
    /// None if it is refused before its XML has been read.
    found: Option<(Process, TheirQemu, Translator)>,
}

fn digest(import: &Import) -> u64 {
    let mut hasher = DefaultHasher::new();
    json!([import.definition, import.losses]).to_string().hash(&mut hasher);
    hasher.finish()
}

pub async fn process_of(libvirt: &mut Libvirt, domain: &Domain) -> Result<Process> {
    let cpus = libvirt.ask_qemu(domain, "query-cpus-fast").await?;
    let thread = cpus[0]["thread-id"].as_u64().ok_or_else(|| failed("its QEMU names no thread"))?;
    Process::of_thread(thread, &domain.uuid).map_err(failed)
}

fn uncached_images(disks: &serde_json::Value) -> Option<Vec<String>> {
    let images = disks.as_array()?.iter().map(|disk| &disk["inserted"]);
    let uncached = images.filter(|it| it["ro"] == false && it["cache"]["writeback"] == false);
    uncached.map(|it| it["file"].as_str().map(Into::into)).collect()
}

/// Why libvirt or its QEMU could not give the domain a stream now.
async fn hindrances(libvirt: &mut Libvirt, domain: &Domain) -> Result<Vec<String>> {
    let status = libvirt.ask_qemu(domain, "query-status").await?["status"].take();
    let stream = libvirt.ask_qemu(domain, "query-migrate").await?;
    let is_streaming = (stream["status"].as_str())
        .is_some_and(|it| !["none", "completed", "failed", "cancelled"].contains(&it));
    let mut all = Vec::from_iter(
        (stream["blocked-reasons"].as_array().into_iter().flatten())
            .map(|reason| format!("its QEMU cannot migrate: {}", reason.as_str().unwrap_or("?"))),
    );
    if status == "postmigrate" {
        all.push("it has been paused since an earlier migration; resume it once".into());
    }
    // Its stream would store them in the image.
    let nodes = libvirt.ask_qemu(domain, "query-named-block-nodes").await?;
    let bitmaps =
        nodes.as_array().into_iter().flatten().filter_map(|it| it["dirty-bitmaps"].as_array());
    if bitmaps.flatten().any(|it| it["persistent"] == true) {
        all.push("no lock can guard an image with bitmaps; use `virsh checkpoint-delete`".into());
    }
    if is_streaming
        || libvirt.has_job(domain).await?
        || libvirt.ask_qemu(domain, "query-block-jobs").await? != json!([])
    {
        all.push("libvirt is migrating, saving or copying it; let that end".into());
    }
    Ok(all)
}

impl Host {
    /// Of the domain of this name, or of all that have a process. Each comes with its digest.
    pub(crate) async fn survey_domains(
        &self,
        name: Option<String>,
        terms: &ImportTerms,
    ) -> Result<Vec<(Import, u64)>> {
        let (mut libvirt, socket) = self.open_libvirt().await?;
        let setting = Setting { terms, socket, users: libvirt.users_of_files().await? };
        let domains = match &name {
            Some(name) => vec![self.find_domain(&mut libvirt, name).await?],
            None => libvirt.active_domains().await?,
        };
        let mut all = Vec::new();
        for domain in domains {
            let shown = self.survey(&mut libvirt, &domain, &setting).await?.shown;
            let digest = digest(&shown);
            all.push((shown, digest));
        }
        Ok(all)
    }

    async fn find_domain(&self, libvirt: &mut Libvirt, name: &str) -> Result<Domain> {
        let absent = || format!("the libvirt of {} has no domain {name:?}", self.config.name);
        libvirt.find(name).await?.ok_or_else(|| Problem::new(Code::NotFound, absent()))
    }

    /// It changes nothing. One domain's fault is its own refusal.
    async fn survey(
        &self,
        libvirt: &mut Libvirt,
        domain: &Domain,
        setting: &Setting<'_>,
    ) -> Result<Survey> {
        let (host, name) = (self.config.name.clone(), domain.name.clone());
        let shown = Import { host, domain: name, ..Import::default() };
        let mut survey = Survey { shown, found: None };
        match self.fill_in(&mut survey, libvirt, domain, setting).await {
            Err(problem) if libvirt.is_broken() => return Err(problem),
            Err(problem) => survey.shown.refusals.push(problem.detail),
            Ok(()) => {}
        }
        Ok(survey)
    }

    async fn fill_in(
        &self,
        Survey { shown, found }: &mut Survey,
        libvirt: &mut Libvirt,
        domain: &Domain,
        setting: &Setting<'_>,
    ) -> Result<()> {
        match libvirt.power(domain).await? {
            Some(Power::Running | Power::PausedByUser | Power::Migrated) => {}
            Some(Power::Off) | None => return Err(failed("it is shut off; import its XML")),
            Some(_) => {
                return Err(failed("it neither runs nor has been paused by a user; resume it"));
            }
        }
        shown.refusals = hindrances(libvirt, domain).await?;
        if awaits_reboot(&setting.socket, domain).await {
            shown.refusals.push("libvirt is rebooting it; let that end".into());
        }
        let process = process_of(libvirt, domain).await?;
        shown.refusals.extend(process.check_rights().err());
        let asked = json!({"command-line": "info ramblock"});
        let blocks = libvirt.tell_qemu(domain, "human-monitor-command", asked, None).await?;
        let uncached = uncached_images(&libvirt.ask_qemu(domain, "query-block").await?);
        let blocks = blocks.as_str().unwrap_or("").into();
        let theirs = TheirQemu { pid: process.id.pid, blocks, uncached };
        let bridge = setting.terms.bridges.clone().into_iter().collect();
        let blocks = Some(theirs.blocks.clone());
        let offers = Vec::from_iter(self.qemu().as_deref().cloned());
        let local_folder = offers.iter().flat_map(|offer| offer.local_folder.clone());
        let map = local_folder.map(|folder| (folder, "local:".into())).collect();
        let choices = Choices { bridge, blocks, map, is_live: true, ..Choices::default() };
        let translator = Translator { choices, offers };
        let Imported { guest, losses } = translator.read(libvirt, domain).await?.map_err(failed)?;
        shown.losses = losses;
        if let count @ 1.. = libvirt.snapshots(domain).await? {
            let what = format!("libvirt's list of its {count} snapshots; their files stay");
            shown.losses.push(Loss { kind: LossKind::Other, what });
        }
        if let count @ 1.. = libvirt.checkpoints(domain).await? {
            let what = format!("its {count} checkpoints, so that its next backup is a full one");
            shown.losses.push(Loss { kind: LossKind::Other, what });
        }
        let (definition, live) =
            (libvirt.definition(domain).await?, libvirt.live_xml(domain).await?);
        if let Some(definition) = &definition {
            for part in drift::pending_changes(&definition.xml, &live).map_err(failed)? {
                let what = format!("a change of {part} that awaits its next boot");
                shown.losses.push(Loss { kind: LossKind::Other, what });
            }
        }
        if definition.is_some_and(|it| it.autostart) {
            let what = "its autostart; `guest set --restart` is the nearest".into();
            shown.losses.push(Loss { kind: LossKind::Unnoticed, what });
        }
        let local_folder = translator.offers.first().and_then(|it| it.local_folder.as_deref());
        if let Some(vm) = &guest.vm {
            shown.losses.extend(lost_mtus(vm, &live));
            shown.refusals.extend(setting.rivals(domain, vm, local_folder.unwrap_or("").as_ref()));
        }
        // The controller names what the offer itself rules out.
        let vm = guest.vm.clone().filter(|vm| vm.obstacle(translator.offers.first()).is_none());
        if let Some((files, vm)) = self.vm_files().zip(vm) {
            let looked = timeout(ANSWERS_WITHIN, files.check_those_of_domain(vm, theirs.pid)).await;
            let looked = looked.map_err(|_| failed("its storage does not answer"))?;
            shown.refusals.extend(looked.err().map(|cause| cause.to_string()));
        }
        (shown.definition, *found) = (Some(guest), Some((process, theirs, translator)));
        Ok(())
    }

    /// Returns once the guest is Stillpoint's, or is libvirt's as before.
    pub(crate) async fn import_domain(
        &self,
        reservation: Reservation<'_>,
        wanted: &LiveDomain,
        origin: Origin,
    ) -> Result<()> {
        let turn = self.takeovers.take().await?;
        let (mut libvirt, socket) = self.open_libvirt().await?;
        let domain = self.find_domain(&mut libvirt, &wanted.name).await?;
        libvirt.follow(&domain).await?;
        let images = drift::images_of(&libvirt.live_xml(&domain).await?).map_err(failed)?;
        let setting =
            Setting { terms: &wanted.terms, socket, users: libvirt.users_of_files().await? };
        let Survey { shown, found } = self.survey(&mut libvirt, &domain, &setting).await?;
        if !shown.refusals.is_empty() {
            return Err(Problem::invalid(shown.refusals.join("; ")));
        }
        let is_same = digest(&shown) == wanted.digest;
        let ((process, theirs, translator), definition) =
            (found.zip(shown.definition).filter(|_| is_same))
                .ok_or_else(|| failed("the domain has just been changed; try again"))?;
        let was_migrated = libvirt.power(&domain).await? == Some(Power::Migrated);
        let stored = Stored {
            record: Record { direction: Direction::Import, is_committed: false, runs: false },
            guest: reservation.1.guest.clone(),
            generation: 0,
            is_listed: false,
            socket: setting.socket,
            definition: libvirt.definition(&domain).await?,
            domain,
            images,
            theirs: Some(process.id),
            machine_boot: self.config.facts.machine.boot,
            cause: crate::event_log::current_cause(),
        };
        self.update(|registry| registry.with_libvirt = Some(stored.report()));
        drop(reservation);
        let task = Task::Import(Arrival { origin, theirs, translator, definition }.into());
        let course = Course { was_migrated, ..Course::default() };
        Driver::begin(self.shared(), (stored, course), task, libvirt, turn).await
    }
}
