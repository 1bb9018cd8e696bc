//! Guests that come from a host's libvirt while they run, or go to it.
//!
//! To the ledger an import is a create, and an export a deletion. The host does all the rest.

use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::{
    Cause, Code, Export, Import, ImportTerms, LiveDomain, LossKind, NewExport, NewGuest, NewImport,
    Problem, Result, Size, TakeoverService, Vm, check_name,
};
use stillpoint_handoff::GuestId;
use stillpoint_protocol::GuestFacts;
use stillpoint_state::events::{attribute, cause_to_relay};
use stillpoint_state::guests::being_recovered;
use stillpoint_state::guests::life::set_deleted;
use stillpoint_state::placement::claim_disks;
use stillpoint_state::records::{GuestRecord, Life};

use super::create::terms_of;
use super::slow_disks::LONGEST_WORK;
use crate::Controller;

const SURVEY_WITHIN: Duration = Duration::from_secs(45);

#[async_trait]
impl TakeoverService for Controller {
    async fn import(&self, new: NewImport) -> Result<Import> {
        self.admitted(self.import_domain(new)).await
    }

    async fn export(&self, new: NewExport) -> Result<Export> {
        self.admitted(self.export_guest(new)).await
    }
}

fn is_first_delivery_of(new: &NewImport, first: &GuestRecord) -> bool {
    let domain = LiveDomain { name: new.domain.clone(), terms: new.terms.clone(), digest: 0 };
    let bare = NewGuest::new(new.name.as_ref().unwrap_or(&new.domain), 1, Size(0));
    let asked = NewGuest { host: Some(new.host.clone()), domain: Some(domain.into()), ..bare };
    first.facts.name == asked.name && first.terms.is_none_or(|it| it == terms_of(&asked))
}

impl Controller {
    /// What the host's domain of this name would become, or else each that runs. It changes nothing,
    /// and gives every refusal that can be foreseen.
    pub(crate) async fn survey_domains(
        &self,
        host: &str,
        (domain, name): (Option<&str>, Option<&str>),
        terms: &ImportTerms,
    ) -> Result<Vec<Import>> {
        let peer = self.peer_named(host)?;
        let ask =
            self.host_client(&peer, SURVEY_WITHIN).domains(domain.map(Into::into), terms.clone());
        let unsent = |it: Problem| if it.retryable { Problem::unsent(it.detail) } else { it };
        let mut all = Vec::new();
        for (mut import, digest) in
            self.unless_silent(host, SURVEY_WITHIN, ask).await.map_err(unsent)?
        {
            let unaccepted = LossKind::unaccepted(&import.losses, &terms.accept_loss);
            if let Some(new) = &mut import.definition {
                let live = LiveDomain { name: import.domain.clone(), terms: terms.clone(), digest };
                (new.host, new.domain) = (Some(host.into()), Some(live.into()));
                new.name = name.unwrap_or(&import.domain).into();
                let rename = |rule| Problem::invalid(format!("{rule}; give another with --name"));
                let tried = async {
                    check_name("guest", &new.name).map_err(rename)?;
                    self.rehearse_create(new).await
                };
                match tried.await {
                    Err(problem) if problem.retryable => return Err(unsent(problem)),
                    tried => import.refusals.extend(tried.err().map(|it| it.detail)),
                }
            }
            if !unaccepted.is_empty() {
                let lost = import.losses.iter().filter(|it| unaccepted.contains(&it.kind));
                import.refusals.push(format!(
                    "its tenant would notice the loss of {}; to go on, add --accept-loss {}",
                    Vec::from_iter(lost.map(|it| &*it.what)).join(", "),
                    LossKind::list(&unaccepted)
                ));
            }
            all.push(import);
        }
        Ok(all)
    }

    pub(crate) async fn import_domain(&self, new: NewImport) -> Result<Import> {
        let NewImport { host, domain, name, terms, dry_run, request_id } = &new;
        self.caught_up().await?;
        // Its domain is gone by now.
        if let Some(id) = request_id.as_ref().filter(|_| !dry_run)
            && let Some(guest) = self.made_by(id, |it| is_first_delivery_of(&new, it)).await?
        {
            let (host, domain) = (host.clone(), domain.clone());
            return Ok(Import { host, domain, guest: Some(guest), ..Import::default() });
        }
        let found = self.survey_domains(host, (Some(domain), name.as_deref()), terms).await?.pop();
        let import = found.ok_or_else(|| Problem::unsent(format!("{host} has named no domain")))?;
        match import.definition.clone().filter(|_| import.refusals.is_empty()) {
            _ if *dry_run => Ok(import),
            Some(guest) => {
                let guest = self.create(NewGuest { request_id: request_id.clone(), ..guest });
                Ok(Import { guest: Some(guest.await?), ..import })
            }
            None => {
                let refusals = import.refusals.join("\n  ");
                Err(Problem::invalid(format!("{domain} cannot be taken over:\n  {refusals}")))
            }
        }
    }

    async fn export_guest(&self, new: NewExport) -> Result<Export> {
        let id: GuestId = (new.guest_id.parse())
            .map_err(|_| Problem::invalid("guest_id is a guest's id, and not its name"))?;
        self.caught_up().await?;
        let GuestRecord { facts, host, life, .. } = {
            let view = self.store.view();
            let guest = view.guests.get(&id);
            let guest = guest.ok_or_else(|| self.absent(&view, "guest", &new.guest_id))?;
            if view.is_moving(id) {
                let detail = format!("{} is moving", guest.facts.name);
                return Err(Problem::new(Code::AlreadyMigrating, detail));
            }
            guest.record.clone()
        };
        let (peer, name) = (self.peer_named(&host)?, facts.name.clone());
        if life == Life::Lost {
            return Err(Problem::new(Code::Lost, format!("{name} is lost")));
        }
        let host_client = self.host_client(&peer, LONGEST_WORK);
        let call = host_client.export(facts, new.autostart, new.dry_run, cause_to_relay());
        match self.unless_silent(&host, LONGEST_WORK, call).await {
            Err(gone) if gone.code == Code::NotHere && life == Life::Deleted => {
                Err(Problem::new(Code::NotFound, format!("{name} has been deleted")))
            }
            Err(gone) if gone.code == Code::NotHere => Err(Problem::unsent(gone.detail)),
            outcome => outcome,
        }
    }

    /// Whether `host` may give libvirt a definition, from which the guest's disks could be booted.
    pub(crate) async fn let_guest_go(
        &self,
        host: &str,
        (guest, generation): (&GuestFacts, u64),
        cause: Option<Cause>,
    ) -> Result<bool> {
        self.store.sync().await?;
        let (id, vm) = (guest.id, Vm::shown(&guest.machine).unwrap_or_default());
        let is_free = self.store.transact(|edit| {
            let view = edit.view;
            if view.is_gathering() {
                return Err(Problem::unsent("the ledger may not know where the guest is"));
            }
            if let Some(known) = view.guests.get(&id).filter(|it| it.life != Life::Deleted) {
                if (&*known.host, known.generation) != (host, generation) {
                    return Ok(false);
                } else if let Some(other) = known.recovering_on.first() {
                    return Err(being_recovered(&guest.name, other));
                }
                view.check_not_being_replaced(known)?;
                set_deleted(edit, known);
                edit.forget_rules(id);
                cause.iter().for_each(|cause| attribute(edit, id, cause));
            }
            Ok(claim_disks(edit, &vm, id).is_ok())
        });
        let is_free = is_free.await?;
        self.publish_ends(&[id]).await;
        Ok(is_free)
    }
}
