//! A host whose heartbeats arrive, but which answers no call, as behind a firewall. It is not
//! silent, and no audit says anything of it.

use stillpoint_api::Result;
use tokio::time::Instant;

use super::majority;
use crate::Controller;
use crate::key::Key;
use crate::records::Status;
use crate::view::View;

impl Controller {
    /// After a call that got no answer. The first such call was made at `since`.
    pub(super) async fn judge_uncalled(&self, name: &str, since: Instant) -> Result<()> {
        if self.with_presence(name, |presence| presence.heard) > Some(since) {
            self.judge_majority(name).await?;
        }
        Ok(())
    }

    /// The other members may fail at any time, and it takes no word of the host to see that.
    async fn judge_majority(&self, name: &str) -> Result<()> {
        let is_safe = |view: &View| view.host_is(name, |it| it.is_safe_to_reboot(view.incarnation));
        if !is_safe(&self.store.view()) {
            return Ok(());
        }
        let Some(members) = self.members_for(name, Instant::now()).await else { return Ok(()) };
        let judged = self.store.transact(|edit| {
            let view = edit.view;
            let Some(host) = view.hosts.get(name).filter(|_| is_safe(view)) else { return Ok(()) };
            let obstacle = match &members {
                Ok(all) => majority::obstacle(view, name, &majority::carried(view, host, all), all),
                Err(_) if host.mark.ledger_members.is_empty() => None,
                Err(problem) => Some(format!("the ledger's members cannot be listed: {problem}")),
            };
            if let Some(reason) = obstacle {
                let reason = format!("{reason}; this stands until {name} answers its controller");
                let obstacle = Some((String::new(), reason));
                edit.put(Key::Status(name.into()), &Status { obstacle, ..Status::default() });
            }
            Ok(())
        });
        judged.await
    }
}
