//! The machines on which a replicated ledger lives.

/// One replica, as this controller found it just now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub name: String,
    /// The DNS names and IP addresses of its machine, without ports or brackets. A name is followed
    /// by what it resolves to.
    pub addresses: Vec<String>,
    /// Those of the controller's machine, if a name of the member resolves to loopback there. Other
    /// machines may have some of them too, such as that of a bridge.
    pub local_addresses: Vec<String>,
    /// A name of it could not be looked up, and nothing else tells where its machine is.
    pub is_unresolved: bool,
    /// False while it catches up as a learner.
    pub is_voter: bool,
    /// It votes, holds the same store as the others, and has just served a linearizable read.
    pub is_serving: bool,
    /// It serves, but this controller was not told of it, and sends it no work.
    pub is_unlisted: bool,
    /// The names of the members to which it says that it has no connection.
    pub unreached: Vec<String>,
}

impl Member {
    /// By the word of both, since one side can go on saying so after a path has healed.
    pub fn is_cut_from(&self, other: &Self) -> bool {
        self.unreached.contains(&other.name) && other.unreached.contains(&self.name)
    }
}

/// How a ledger looks from this controller, without asking it anything.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// The replicas that this controller was told of, and those of them that it can use.
    pub members: usize,
    pub usable: usize,
    /// A replica is out of space or corrupt.
    pub has_alarm: bool,
    /// What is known to make it slow or unavailable.
    pub trouble: Option<String>,
}

/// Whether a majority of the voters would still serve if each member that `goes_down` did.
/// True for a ledger without members.
pub fn keeps_majority(members: &[Member], goes_down: impl Fn(&Member) -> bool) -> bool {
    let left = Vec::from_iter(members.iter().filter(|it| it.is_serving && !goes_down(it)));
    let votes_for = |one: &Member| left.iter().filter(|other| !one.is_cut_from(other)).count();
    // A learner may be promoted at any moment, and then counts against the rest.
    members.is_empty() || left.iter().any(|member| 2 * votes_for(member) > members.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_can_be_spared_only_while_the_rest_are_a_majority() {
        let member = |(number, is_serving): (usize, &bool)| Member {
            name: number.to_string(),
            addresses: Vec::new(),
            local_addresses: Vec::new(),
            is_unresolved: false,
            is_voter: true,
            is_serving: *is_serving,
            is_unlisted: false,
            unreached: Vec::new(),
        };
        let spares_first = |serving: &[bool]| {
            let members: Vec<_> = serving.iter().enumerate().map(member).collect();
            keeps_majority(&members, |member| member.name == "0")
        };
        assert!(spares_first(&[]));
        assert!(spares_first(&[true, true, true]));
        assert!(spares_first(&[false, true, true]));
        assert!(spares_first(&[true, false, true, true, true]));
        assert!(!spares_first(&[true]));
        assert!(!spares_first(&[true, false, true]));
        assert!(!spares_first(&[true, false, true, true]));
    }
}
