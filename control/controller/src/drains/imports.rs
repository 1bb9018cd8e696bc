//! Takes over the domains of hosts that are to be emptied. A host gives all of them or none, since
//! one that stays would keep it from its reboot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use stillpoint_api::{
    Blocker, Code, DomainCount, Guest, Import, ImportTerms, NewImport, Problem, Result, Size,
};
use stillpoint_handoff::takeover::DOUBTING_HOLDER;
use tokio::time::sleep;

use super::inspection::Findings;
use crate::Controller;

const HOSTS_AT_ONCE: usize = 64;
/// A dry run asks for no longer.
const ROUND: Duration = Duration::from_secs(20);
const MOST_BLOCKERS: usize = 1000;
const BLOCKERS_IN_A_REFUSAL: usize = 20;

/// A host's domains.
#[derive(Default)]
struct Survey {
    domains: Vec<Import>,
    blockers: Vec<Blocker>,
}

fn bytes_of(domain: &Import) -> u64 {
    domain.definition.as_ref().map_or(0, |it| it.memory.0)
}

fn refusal(blockers: &[Blocker]) -> String {
    let shown = blockers.iter().take(BLOCKERS_IN_A_REFUSAL);
    let lines = shown.map(|it| format!("\n  {} {}: {}", it.host, it.guest, it.reason));
    lines.collect()
}

/// What no two guests can have. A local disk is one host's.
fn claims(domain: &Import) -> Vec<String> {
    let Some(vm) = domain.definition.as_ref().and_then(|it| it.vm.as_ref()) else {
        return Vec::new();
    };
    let disks = vm.drives().filter_map(|it| match it.is_local() {
        true => Some(format!("the local disk {} of {}", it.path, domain.host)),
        false => (!it.read_only).then(|| format!("the disk {}", it.path)),
    });
    let macs = vm.nics.iter().filter_map(|it| Some(format!("the address {}", it.mac.as_ref()?)));
    let ports = vm.nics.iter().filter_map(|it| Some(format!("the port {}", it.port.as_ref()?)));
    disks.chain(macs).chain(ports).collect()
}

/// Each domain has been rehearsed alone. This refuses those that an earlier one would shut out.
fn refuse_rivals<'a>(surveys: impl Iterator<Item = &'a mut Survey>) {
    let (mut names, mut claimed) = (BTreeMap::new(), BTreeMap::new());
    for Survey { domains, blockers } in surveys {
        for domain in domains.iter_mut().filter(|it| it.refusals.is_empty()) {
            let (host, guest) = (domain.host.clone(), domain.domain.clone());
            let first = names.entry(guest.clone()).or_insert(host.clone());
            let mut reason = (*first != host)
                .then(|| format!("{first} has a domain of that name; import one with --name"));
            let own = format!("{guest} of {host}");
            for claim in claims(domain) {
                let first = claimed.entry(claim.clone()).or_insert(own.clone());
                reason = reason.or((*first != own).then(|| format!("{first} has {claim} too")));
            }
            domain.refusals.extend(reason.clone());
            blockers.extend(reason.map(|reason| Blocker { guest, host, reason }));
        }
    }
}

impl Controller {
    async fn survey_host(&self, host: &str, terms: &ImportTerms) -> Result<Survey> {
        let domains = match self.survey_domains(host, (None, None), terms).await {
            // It has no libvirt_uri, or is of a release without one.
            Err(problem) if problem.code == Code::Invalid => return Ok(Survey::default()),
            domains => domains?,
        };
        let blocker =
            |guest: &str, reason| Blocker { guest: guest.into(), host: host.into(), reason };
        let refused = domains.iter().filter(|it| !it.refusals.is_empty());
        let mut blockers = Vec::from_iter(refused.map(|it| {
            blocker(&it.domain, format!("it cannot be taken over: {}", it.refusals.join("; ")))
        }));
        let needed = Size(domains.iter().map(bytes_of).sum());
        let free = Size(self.store.view().hosts.get(host).map_or(0, |it| it.free_bytes()));
        if blockers.is_empty() && needed.0 > free.0 {
            blockers.push(blocker("", format!("its domains have {needed}, and it offers {free}")));
        }
        Ok(Survey { domains, blockers })
    }

    /// Of the hosts that have answered `within` this time.
    async fn survey_hosts(
        &self,
        hosts: &[String],
        terms: &ImportTerms,
        within: Duration,
    ) -> BTreeMap<String, Result<Survey>> {
        let ask =
            |host: String| async move { (host.clone(), self.survey_host(&host, terms).await) };
        let calls = stream::iter(hosts.to_vec()).map(ask).buffer_unordered(HOSTS_AT_ONCE);
        let mut all: BTreeMap<_, _> = calls.take_until(sleep(within)).collect().await;
        refuse_rivals(all.values_mut().flatten());
        all
    }

    /// For a dry run. Also returns the hosts that have domains.
    pub(super) async fn foresee_imports(
        &self,
        hosts: &[String],
        terms: &ImportTerms,
    ) -> (Findings, BTreeSet<String>) {
        let surveys = self.survey_hosts(hosts, terms, ROUND).await;
        let (mut findings, mut count) = (Findings::default(), DomainCount::default());
        let (unasked, mut with_domains) = (hosts.len() - surveys.len(), BTreeSet::new());
        for (host, survey) in surveys {
            let Survey { domains, blockers } = survey.unwrap_or_else(|problem| Survey {
                blockers: vec![unlisted(&host, &problem)],
                ..Survey::default()
            });
            let takeable = domains.iter().filter(|it| it.refusals.is_empty());
            count.found += domains.len() as u32;
            count.takeable += takeable.clone().count() as u32;
            count.takeable_bytes += takeable.map(bytes_of).sum::<u64>();
            with_domains.extend((!domains.is_empty()).then_some(host));
            let room = MOST_BLOCKERS - findings.blockers.len();
            findings.blockers.extend(blockers.into_iter().take(room));
        }
        if unasked > 0 {
            findings.doubts.push(format!("{unasked} of the hosts have not listed their domains"));
        }
        if count.takeable > 0 {
            let size = Size(count.takeable_bytes);
            findings.doubts.push(format!("its times and room leave out the {size} of the domains"));
        }
        findings.domains = Some(count);
        (findings, with_domains)
    }

    /// One at a time, for as long as they are wanted. Returns how many it had.
    pub(crate) async fn import_all_of(
        &self,
        host: &str,
        terms: &ImportTerms,
        is_wanted: impl Fn() -> bool,
    ) -> Result<usize, Vec<Blocker>> {
        let survey = self.survey_host(host, terms).await;
        let mut survey = survey.map_err(|it| vec![unlisted(host, &it)])?;
        refuse_rivals(std::iter::once(&mut survey));
        let Survey { domains, blockers } = survey;
        if !blockers.is_empty() {
            return Err(blockers);
        }
        for Import { host, domain, .. } in &domains {
            if !is_wanted() {
                break;
            }
            let (host, guest, terms) = (host.clone(), domain.clone(), terms.clone());
            let new = NewImport {
                host: host.clone(),
                domain: guest.clone(),
                terms,
                ..Default::default()
            };
            let failed = |it: Problem| vec![Blocker { guest, host, reason: it.detail }];
            let is_doubted = |it: &Guest| it.holds.iter().any(|it| it.holder == DOUBTING_HOLDER);
            let doubt =
                "libvirt's QEMU ended during its import, so it does not run; see its events";
            match Box::pin(self.import_domain(new)).await.map(|it| it.guest) {
                Ok(Some(guest)) if is_doubted(&guest) => Err(Problem::new(Code::Failed, doubt)),
                outcome => outcome,
            }
            .map_err(failed)?;
        }
        Ok(domains.len())
    }

    /// A drain cordons all its hosts at once, so it begins only when all have given their domains.
    pub(super) async fn import_for_drain(
        &self,
        hosts: &[String],
        terms: &ImportTerms,
    ) -> Result<()> {
        let mut blockers = Vec::new();
        for (host, survey) in self.survey_hosts(hosts, terms, Duration::MAX).await {
            blockers.extend(survey.map_or_else(|it| vec![unlisted(&host, &it)], |it| it.blockers));
        }
        if !blockers.is_empty() {
            let detail = format!("nothing was changed, because of these:{}", refusal(&blockers));
            return Err(Problem::new(Code::NotReady, detail));
        }
        let take = |host: String| async move { self.import_all_of(&host, terms, || true).await };
        let all = stream::iter(hosts.to_vec()).map(take).buffered(HOSTS_AT_ONCE);
        let failures = all.collect::<Vec<_>>().await.into_iter().filter_map(Result::err);
        match &Vec::from_iter(failures.flatten())[..] {
            [] => Ok(()),
            failures => Err(Problem::new(
                Code::Failed,
                format!(
                    "the drain has not begun; a repeat goes on from here:{}",
                    refusal(failures)
                ),
            )),
        }
    }
}

fn unlisted(host: &str, problem: &Problem) -> Blocker {
    let reason = format!("it cannot list its domains: {problem}");
    Blocker { guest: String::new(), host: host.into(), reason }
}
