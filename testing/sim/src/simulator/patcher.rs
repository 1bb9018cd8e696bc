//! A patch job beside the operator, with a token of its own. It relies on P7: from the moment that
//! its drain calls a host safe until it ends that cordon, the host has no guest.

use std::sync::Arc;
use std::time::Duration;

use stillpoint_api::{NewDrain, Result, Uncordon};
use stillpoint_checker::{Event, Fault, Harm};
use tokio::time::{Instant, sleep};

use super::clients::RETRY_AFTER;
use super::operator::Operator;
use super::stage::note;

const OWNER: &str = "patcher";
const LOOK_EVERY: Duration = Duration::from_millis(5);

impl Operator {
    /// Acts until the storm is over.
    pub async fn patch(self: Arc<Self>) {
        let stage = &self.fleet.stage;
        let is_patch_night = stage.dice.percent(40);
        while is_patch_night && stage.is_stormy() {
            sleep(stage.dice.millis(1000)).await;
            let _ = self.patch_host(self.mortal_host()).await;
        }
    }

    async fn patch_host(&self, host: String) -> Result<()> {
        let (stage, request_id) = (&self.fleet.stage, Some(self.name("patch")));
        let order = NewDrain { hosts: vec![host.clone()], request_id, ..NewDrain::default() };
        let what = format!("drain {host} to patch it");
        let id =
            self.ask(&what, |api| async move { api.start_drain(order, OWNER).await }).await?.id;
        let patience = Instant::now() + stage.dice.millis(8000);
        while Instant::now() < patience {
            let id = id.clone();
            let drain = self.ask("patch drain", |api| async move { api.drain(&id).await }).await;
            if drain.is_ok_and(|drain| drain.hosts[0].safe_to_reboot) {
                self.rely_on(&host, stage.dice.millis(3000)).await;
                self.reboot(&host).await;
                break;
            }
            sleep(RETRY_AFTER).await;
        }
        let request_id = Some(self.name("patched"));
        let which = Uncordon { drain: Some(id), request_id, ..Uncordon::default() };
        let what = format!("return {host}");
        self.returned.lock().insert(host.clone());
        self.ask(&what, |api| async move { api.uncordon(&host, which, OWNER).await })
            .await
            .map(drop)
    }

    /// This excuses no loss, since the host was called safe.
    pub async fn reboot(&self, host: &str) {
        let (fleet, node) = (&self.fleet, self.fleet.host(host));
        if !fleet.profile.reboots {
            return;
        }
        let (from, time) = (fleet.stage.now(), fleet.stage.dice.millis(2000));
        note!(fleet.stage, "FAULT: {host} is rebooted for {time:?}");
        fleet.keep_down(node, time, || node.computer.reboot()).await;
        let (node, harm, until) = (host.into(), Harm::HostDisturbed, Some(fleet.stage.now()));
        fleet.stage.record(Event::Fault(Fault { node, harm, from, until }));
    }

    pub async fn rely_on(&self, host: &str, time: Duration) {
        let (stage, until) = (&self.fleet.stage, Instant::now() + time);
        stage.mark("drain: a job patches a host");
        while Instant::now() <= until {
            if !self.fleet.host(host).computer.processes().is_empty() {
                return stage.fail(format_args!("P7: {host} has a guest while it is patched"));
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
