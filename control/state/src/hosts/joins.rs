//! Which key each invitation for one name has certified. Hosts carry it, and it is never trimmed.

use serde::{Deserialize, Serialize};
use stillpoint_protocol::InvitationUse;

use crate::records::Stamp;

const MAX_USES: usize = 32;

/// A repeat of a request to invite yields the same id with a later end. One that ends so much later
/// was made when the request id was free again, and is another invitation.
const REPEATED_WITHIN_S: u64 = 12 * 3600;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Joins {
    pub stamp: Stamp,
    uses: Vec<InvitationUse>,
    /// The latest end of an invitation whose use has made room. Any that ends by then counts as used.
    forgotten_until_s: u64,
}

impl Joins {
    fn earlier(&self, new: &InvitationUse) -> Option<&InvitationUse> {
        self.uses.iter().find(|old| {
            old.invitation == new.invitation
                && old.expires_at_s.abs_diff(new.expires_at_s) <= REPEATED_WITHIN_S
        })
    }

    pub fn is_repeated_by(&self, new: &InvitationUse) -> bool {
        self.earlier(new).is_some_and(|old| old.key == new.key)
    }

    /// False if the invitation has been used.
    pub fn add(&mut self, new: InvitationUse) -> bool {
        if self.earlier(&new).is_some() || new.expires_at_s <= self.forgotten_until_s {
            return false;
        }
        if self.uses.len() >= MAX_USES {
            self.uses.sort_by_key(|it| it.expires_at_s);
            self.forgotten_until_s = self.forgotten_until_s.max(self.uses.remove(0).expires_at_s);
        }
        self.uses.push(new);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_invitation_stays_used_however_many_follow_it() {
        let by = |key: &str, number: u64| InvitationUse {
            invitation: number.to_string(),
            key: key.into(),
            expires_at_s: 1000 + number,
        };
        let mut joins = Joins::default();
        assert!((0..100).all(|number| joins.add(by("first", number))));
        assert!((0..100).all(|number| !joins.add(by("second", number))));
        assert!(joins.is_repeated_by(&by("first", 99)) && !joins.is_repeated_by(&by("second", 99)));
        assert_eq!(joins.uses.len(), MAX_USES);
        assert!(joins.add(InvitationUse { expires_at_s: 100_000, ..by("second", 99) }));
    }
}
