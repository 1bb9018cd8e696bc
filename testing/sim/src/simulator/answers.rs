//! Asks what exists, while faults last. No final answer may deny a guest or a snapshot that does.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use stillpoint_api::{Code, Filter, HostState, NewGuest, Result, Size, Snapshot};
use tokio::time::sleep;

use super::costs::Cost;
use super::faults::Kind;
use super::fleet::{Fleet, GUEST_BYTES};
use super::operator::{OWNER, Operator};

impl Fleet {
    /// Whether the file is on a host that has not been given up, and has been all along.
    pub fn keeps(&self, snapshot: &Snapshot) -> bool {
        let host = self.host(&snapshot.host);
        !host.is_written_off()
            && !self.was_wiped(&host.name, |_| true)
            && host.disk.files.lock().contains_key(&snapshot.path)
    }
}

impl Operator {
    /// Acts until every fault is over.
    pub async fn inquire(self: Arc<Self>) {
        let (fleet, stage) = (&self.fleet, &self.fleet.stage);
        let is_curious = stage.dice.percent(60);
        while is_curious && (stage.is_stormy() || fleet.storm.in_force.load(Relaxed) > 0) {
            sleep(stage.dice.millis(2000)).await;
            let client = stage.dice.pick(&self.clients.lock());
            let snapshot = client.snapshots.lock().last().cloned();
            let _ = match (stage.dice.range(0..8), snapshot) {
                (0, _) => self.list_guests().await,
                (1, _) => self.retire_a_living_host().await,
                (2, Some(snapshot)) => self.show_snapshot(snapshot).await,
                (3, Some(snapshot)) => self.list_snapshots(snapshot).await,
                (4, Some(snapshot)) => client.repeat_snapshot(&snapshot).await,
                (5, _) if !client.tried_to_delete.load(Relaxed) && !client.is_gone() => {
                    self.repeat_create(&client.created.name).await.map(drop)
                }
                _ => client.show().await.map(drop),
            };
        }
    }

    /// Makes a call, on a ledger that a host has answered. Until then the API takes no token.
    async fn in_known_cluster<T>(
        &self,
        call: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        let restarts = || self.fleet.storm.restarts.lock().len();
        let before = restarts();
        let hosts = self.ask("hosts", |api| async move { api.hosts(Filter::default()).await });
        let knows_a_host = !hosts.await?.items.is_empty();
        let mut doors = self.fleet.controllers.iter().filter_map(|it| it.token_door().ok());
        let origin = stillpoint_api::Origin { is_founding: true, signed_at_ms: None };
        let is_open = doors.all(|door| door.service.check_origin(OWNER, origin).is_ok());
        Ok(Some(call.await?).filter(|_| knows_a_host && is_open && restarts() == before))
    }

    async fn list_guests(&self) -> Result<()> {
        let (sent, clients) = (self.fleet.stage.now(), self.clients.lock().clone());
        let page = self.ask("guests", |api| async move { api.guests(Filter::default()).await });
        let Some(page) = self.in_known_cluster(page).await? else { return Ok(()) };
        for client in clients {
            let answer = match page.items.iter().find(|it| it.id == client.created.id) {
                Some(guest) if guest.lost => "it is listed as lost",
                None if page.awaited.is_empty() => "a list that awaits no host lacks it",
                _ => continue,
            };
            self.fleet.truth.judge_absence(client.guest, sent, answer.into());
        }
        Ok(())
    }

    /// The truth objects if this starts a second guest.
    pub async fn repeat_create(&self, name: &str) -> Result<String> {
        let guest = NewGuest {
            request_id: Some(format!("create-{name}")),
            ..NewGuest::new(name, 2, Size(GUEST_BYTES))
        };
        let created = self.ask("create", |api| async move { api.create_guest(guest).await });
        Ok(created.await?.id)
    }

    async fn show_snapshot(&self, (_, snapshot): (String, Snapshot)) -> Result<()> {
        let id = snapshot.id.clone();
        let shown = self.ask("snapshot", |api| async move { api.snapshot(&id).await }).await;
        match shown {
            Err(problem) if problem.code == Code::NotFound && self.fleet.keeps(&snapshot) => {
                self.fleet.stage.charge(Cost::Mistake(format!("a snapshot exists: {problem}")));
                Ok(())
            }
            shown => shown.map(drop),
        }
    }

    async fn list_snapshots(&self, (_, snapshot): (String, Snapshot)) -> Result<()> {
        let list =
            self.ask("snapshots", |api| async move { api.snapshots(Filter::default()).await });
        let Some(list) = self.in_known_cluster(list).await? else { return Ok(()) };
        if self.fleet.keeps(&snapshot)
            && list.items.iter().all(|it| it.id != snapshot.id)
            && list.unlisted.iter().all(|it| it.host != snapshot.host)
        {
            let what = format!("a list lacks snapshot {}, and does not say so", snapshot.id);
            self.fleet.stage.charge(Cost::Mistake(what));
        }
        Ok(())
    }

    /// Only in runs in which every host can always be reached, since it is otherwise the operator's
    /// word that counts.
    async fn retire_a_living_host(&self) -> Result<()> {
        use Kind::*;
        let profile = &self.fleet.profile;
        let cuts_off = |kind: &Kind| {
            matches!(kind, KillHost | WipeHost | PowerOff | WriteOff | FreezeHost | FreezeDaemon)
                || matches!(kind, PartitionHost | PartitionController | FreezeController)
        };
        if profile.noise.loses_time() || profile.faults.iter().any(cuts_off) || profile.reboots {
            return Ok(());
        }
        let name = self.mortal_host();
        let retired =
            self.ask("retire", |api| async move { api.retire(&name, "retire").await }).await?.host;
        if retired.state == HostState::Retired && !self.fleet.storm.is_deceived() {
            self.fleet.stage.fail(format_args!("{} answers, and is retired", retired.name));
        }
        Ok(())
    }
}
