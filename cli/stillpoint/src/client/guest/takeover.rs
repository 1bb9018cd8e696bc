//! `guest import --live` and `guest export --live`.

use anyhow::{Result, ensure};
use clap::Args;
use stillpoint_api::{
    DomainCount, GuestState, Import, ImportTerms, LossKind, NewImport, variant, word,
};
use stillpoint_machine::takeover::DOUBTING_HOLDER;

use super::import::{list, pair};
use super::vm::add_vm;
use crate::client::Session;
use crate::client::waiting::with_hint;
use crate::exit::Unfinished;
use crate::terminal::{Table, Tame, bytes};

#[derive(Args, Clone)]
pub struct Terms {
    /// The bridge, or hook[:NETWORK], for one of libvirt's networks or bridges. May be repeated
    #[arg(long, value_name = "NETWORK=BRIDGE", value_parser = pair)]
    bridge: Vec<(String, String)>,
    /// Go on without what a VM cannot keep of these kinds: display, tpm, limits, filters,
    /// processor, board, clock, devices, other
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', value_parser = variant::<LossKind>)]
    accept_loss: Vec<LossKind>,
}

impl From<Terms> for ImportTerms {
    fn from(Terms { bridge, accept_loss }: Terms) -> Self {
        Self {
            bridges: bridge.into_iter().collect(),
            accept_loss: accept_loss.into_iter().collect(),
        }
    }
}

fn hint(work: &str, is_dry_run: bool) -> String {
    match is_dry_run {
        true => "Nothing was changed.".into(),
        false => format!("The {work} may go on; to see who has the VM: stillpoint guest list"),
    }
}

pub async fn import(session: &Session, new: NewImport) -> Result<()> {
    let import = with_hint(&hint("import", new.dry_run), session.client.import(new)).await?;
    session.show(&import, describe);
    ensure!(import.refusals.is_empty(), Unfinished("it would be refused".into()));
    let mut holds = import.guest.iter().flat_map(|guest| &guest.holds);
    let doubt = match import.guest.as_ref().map(|it| it.state) {
        Some(GuestState::Stopped) => {
            "libvirt ran the VM meanwhile, until its QEMU ended, so it is off"
        }
        _ => {
            "libvirt's QEMU died meanwhile, so the VM may be stale. Reboot it, or resume it if \
             libvirt cannot have run it meanwhile"
        }
    };
    ensure!(holds.all(|hold| hold.holder != DOUBTING_HOLDER), Unfinished(doubt.into()));
    Ok(())
}

fn describe(Import { host, domain, definition, losses, refusals, guest }: &Import) -> String {
    let (host, domain) = (Tame(host), Tame(domain));
    let mut text = match guest {
        Some(guest) => {
            let (name, id, state) = (Tame(&guest.name), &guest.id, word(&guest.state));
            format!("took {domain} over on {host}: {name} is {state}, with id {id}")
        }
        None if refusals.is_empty() => format!("{domain} can be taken over on {host}"),
        None => format!("{domain} cannot be taken over on {host}"),
    };
    if let Some(new) = definition {
        let mut facts = Table::default();
        facts.row(&[&"size", &format!("{} vCPUs, {}", new.vcpus, bytes(new.memory.0))]);
        guest.as_ref().map_or(&new.vm, |it| &it.vm).iter().for_each(|vm| add_vm(&mut facts, vm));
        text += &format!("\n{facts}");
    }
    if !losses.is_empty() {
        text += &format!("\n\nNot carried over:{}", list(losses.iter()));
    }
    if !refusals.is_empty() {
        text += "\n\nRefused:";
        text.extend(refusals.iter().map(|refusal| format!("\n  {}", Tame(refusal))));
    }
    text
}

/// For the dry run of a drain or a rollout.
pub fn add_share(facts: &mut Table, count: &Option<DomainCount>) {
    if let Some(DomainCount { found, takeable, takeable_bytes }) = count {
        let percent = (100 * u64::from(*takeable)).checked_div((*found).into()).unwrap_or(100);
        let size = bytes(*takeable_bytes);
        facts.row(&[
            &"domains",
            &format!("{takeable} of {found} can be taken ({percent}%, {size})"),
        ]);
    }
}

#[derive(Args)]
pub struct Export {
    /// The running or paused VM, by name or id. It goes on without a reboot
    #[arg(long, value_name = "GUEST")]
    live: String,
    /// Have libvirt start the domain whenever the machine boots
    #[arg(long)]
    autostart: bool,
    /// Only print the domain's XML, or why it would be refused
    #[arg(long)]
    dry_run: bool,
}

impl Export {
    pub async fn run(self, session: &Session) -> Result<()> {
        let call = session.client.export(&self.live, self.autostart, self.dry_run);
        let export = with_hint(&hint("export", self.dry_run), call).await?;
        session.show(&export, |export| match self.dry_run {
            true => Vec::from_iter(export.xml.lines().map(|it| Tame(it).to_string())).join("\n"),
            false => format!("the libvirt of {} has {}", Tame(&export.host), Tame(&export.domain)),
        });
        Ok(())
    }
}
