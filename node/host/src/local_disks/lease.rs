//! Keeps a VM's files for a process, or for a part in a move or a start.

use std::sync::Arc;
use std::task::Poll;

use stillpoint_handoff::disks::Folder;
use stillpoint_handoff::part::Action;
use stillpoint_handoff::{AttemptId, Mark, Side};
use stillpoint_protocol::Peer;

use super::files::{Files, Hindrance, Known};

#[derive(Clone, Copy)]
pub enum User {
    Part,
    Process,
}

pub struct Lease {
    pub files: Arc<Files>,
    user: User,
}

impl Known {
    fn count_of(&mut self, user: User) -> &mut usize {
        match user {
            User::Part => &mut self.parts,
            User::Process => &mut self.processes,
        }
    }
}

impl Lease {
    pub fn new(files: &Arc<Files>, user: User) -> Self {
        {
            let known = &mut *files.known.lock();
            *known.count_of(user) += 1;
            known.is_given_up = false;
        }
        files.changed.notify_waiters();
        Self { files: files.clone(), user }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        {
            let known = &mut *self.files.known.lock();
            *known.count_of(self.user) -= 1;
            if known.parts == 0 {
                known.expected_bytes = 0;
            }
        }
        self.files.changed.notify_waiters();
    }
}

/// What a part asks, under its lease.
impl Files {
    /// Whether all that must be durable before this action is. If not, that has been set going.
    pub fn are_ready(
        self: &Arc<Self>,
        id: AttemptId,
        side: Side,
        mark: Mark,
        action: Action,
    ) -> bool {
        !Folder::may_hold_up(side, mark, action)
            || matches!(self.ask(|it, _| it.before(id, mark, action)), Poll::Ready(Ok(())))
    }

    /// Read the mark first.
    pub fn may_say(&self, id: AttemptId, side: Side, mark: Mark) -> bool {
        !Folder::may_withhold(side, mark)
            || self.known.lock().at_rest().is_some_and(|folder| folder.may_say(id, mark))
    }

    pub async fn leave(
        self: &Arc<Self>,
        id: AttemptId,
        to: &Option<Peer>,
    ) -> Result<(), Hindrance> {
        let leave = |folder: &Folder, known: &mut Known| {
            known.label.peer.clone_from(to);
            folder.leave(id)
        };
        self.follow(leave).await
    }
}
