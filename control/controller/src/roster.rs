//! Which nodes a rotation of the keys must reach.

use async_trait::async_trait;
use stillpoint_api::{Code, LogEvent, Problem, Result};
use stillpoint_protocol::{Nodes, Peer, Roster};

use crate::Controller;

#[async_trait]
impl Roster for Controller {
    async fn all_nodes(&self) -> Result<Nodes> {
        self.admitted(self.caught_up()).await?;
        let view = self.store.view();
        let known = self.known_hosts.lock();
        if known.has_had_any || !view.hosts.is_empty() {
            view.all_answered("the list of hosts may be short")?;
        }
        let in_service = view.hosts.values().filter(|host| !host.intent.retired);
        Ok(Nodes {
            controllers: view.members.keys().chain(&known.controllers).cloned().collect(),
            hosts: in_service.map(|host| (host.name.clone(), host.peer())).collect(),
        })
    }

    async fn host_in_service(&self, name: &str) -> Result<Peer> {
        self.admitted(self.caught_up()).await?;
        match self.store.view().hosts.get(name) {
            Some(host) if host.intent.retired => {
                Err(Problem::new(Code::Forbidden, format!("{name} is retired")))
            }
            host => (host.and_then(|host| host.peer()))
                .ok_or_else(|| Problem::unsent(format!("the ledger has not heard from {name}"))),
        }
    }

    fn live_controllers(&self) -> Vec<String> {
        Controller::live_controllers(self)
    }

    fn log(&self, event: LogEvent) {
        self.log_in_background(event);
    }
}
