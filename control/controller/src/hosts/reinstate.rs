//! Lets a reinstalled machine take a retired name.

use stillpoint_api::{Code, Problem, Result};
use stillpoint_state::carried::Subject;
use stillpoint_state::hosts::intent;
use stillpoint_state::key::Key;
use stillpoint_state::records::HostRecord;
use stillpoint_state::tokens;

use crate::Controller;

fn may_be_spent(cause: Problem) -> Problem {
    let detail = format!("the invitation may be spent, so make a new one: {cause}");
    Problem::new(Code::Unauthorized, detail)
}

impl Controller {
    /// One transaction ends the retirement, and revokes the retired machine's `certificates`. It
    /// fails if they are revoked already, so an invitation serves once.
    pub(crate) async fn reinstate_host(&self, name: &str, certificates: &str) -> Result<()> {
        self.caught_up().await?;
        self.check_has_keeper_besides(name)?;
        let write = self.store.transact(|edit| {
            let (view, host) = (edit.view, self.host_named(edit.view, name)?);
            let mut book = edit.view.tokens.clone();
            book.spend(name, certificates, self.wall_ms() / 1000)?;
            if !host.intent.retired {
                tokens::records::write(edit, &book);
                return Ok(());
            }
            // A new machine could not answer for them.
            if !host.guests.is_empty() {
                return Err(Problem::unsent(format!("{name}'s guests are still being given up")));
            }
            tokens::records::write(edit, &book);
            intent::amend(edit, host, self.wall_ms(), |intent| {
                intent.note_earlier_retirees(view, host);
                intent.retirees.add_boots(host);
                intent.reinstate();
                // In format 1, retiring made a cordon. Those that have an owner stay.
                let ownerless = intent.cordons.iter().filter(|cordon| cordon.owner.is_none());
                intent.end(&ownerless.map(|cordon| cordon.id).collect::<Vec<_>>(), host.emptied());
            });
            if let Some(old) = &host.record {
                let record = HostRecord {
                    silent: true,
                    was_retired: true,
                    rivals: Vec::new(),
                    ..old.record.clone()
                };
                edit.put(Key::Host(name.to_owned()), &record);
            }
            Ok(())
        });
        write.await.map_err(|it| if it.outcome_unknown() { may_be_spent(it) } else { it })?;
        self.note_known_hosts();
        tracing::warn!(host = name, "a new machine takes the retired name");
        let (revoked, record) =
            (Subject::Revoked(certificates.into()), Subject::Token(certificates.into()));
        let stored = tokio::join!(biased;
            self.entrust_besides(revoked, Some(name)),
            self.entrust_besides(Subject::Host(name.into()), Some(name)),
            self.publish([record]),
        );
        stored.0.and(stored.1).map_err(may_be_spent)
    }

    fn check_has_keeper_besides(&self, name: &str) -> Result<()> {
        let view = self.store.view();
        let mut others = view.members_of_the_ring().filter(|other| *other != name).peekable();
        if others.peek().is_none() || others.any(|other| view.hosts[other].is_usable()) {
            return Ok(());
        }
        Err(Problem::unsent(format!("no host is up to store that {name} has a new machine")))
    }
}
