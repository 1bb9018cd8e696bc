//! The kernel's log of a VM's writes, on which a move relies, and the checks of it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{HostProblem, QemuOffer, Vm};

/// What a host knows of its kernel's log.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(default)]
pub struct WriteLog {
    /// Why its trial VM has not proved the log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unproved: Option<String>,
    /// The migration in which the log has missed a write.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub missed_in: Option<String>,
}

/// How all of a VM's stopped source was compared with what its destination was given.
///
/// Of two reports on one migration, the greater stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Comparison {
    /// It is under way, after the handoff.
    Pending,
    /// The source's process or machine died, or it did not finish in time. Nothing is known.
    NotMade,
    /// They were equal before the destination could run.
    EqualBeforeHandoff,
    EqualAfterHandoff,
    /// The destination has run without some of the guest's writes. The guest gets a hold.
    Differed,
}

impl WriteLog {
    /// Why the final pause of this VM reads all its RAM, when it leaves this host.
    pub fn distrust_for(&self, vm: &Vm) -> Option<String> {
        if let Some(migration) = &self.missed_in {
            Some(format!("the host's write log missed a write in migration {migration}"))
        } else if let Some(cause) = &self.unproved {
            Some(format!("the host has not proved its write log: {cause}"))
        } else {
            let cause = "the writes of nested guests can escape the write log";
            vm.offers_nested_guests().then(|| cause.into())
        }
    }

    fn problem(&self) -> Option<HostProblem> {
        let migration = self.missed_in.as_ref()?;
        let detail = format!(
            "its kernel's log missed a VM's write in migration {migration}, so final pauses read \
             all of a VM's memory; once the cause is fixed, set trust_log_after to that id"
        );
        Some(HostProblem::new(HostProblem::WRITE_LOG_MISSED, detail))
    }
}

impl QemuOffer {
    /// No host reports these among its others, which a controller of 0.5.1 would take to keep all
    /// guests away.
    pub fn problems(&self) -> impl Iterator<Item = HostProblem> {
        let unusable =
            self.unusable.iter().map(|it| HostProblem::new(HostProblem::QEMU_UNUSABLE, it));
        unusable.chain(self.write_log.problem())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proved_log_is_trusted_for_a_vm_without_nested_guests() {
        let vm = |cpu: &str| Vm { cpu: Some(cpu.into()), ..Vm::default() };
        let (proved, plain) = (WriteLog::default(), vm("EPYC,+aes,-svm"));
        assert_eq!(proved.distrust_for(&plain), None);
        for cpu in ["EPYC,+svm", "Westmere,vmx=on"] {
            assert!(proved.distrust_for(&vm(cpu)).unwrap().contains("nested"), "{cpu}");
        }
        let unproved = WriteLog { unproved: Some("why".into()), ..proved.clone() };
        let missed = WriteLog { missed_in: Some("7".into()), ..proved };
        assert!(unproved.distrust_for(&plain).is_some() && missed.distrust_for(&plain).is_some());
        assert_eq!((unproved.problem().is_some(), missed.problem().is_some()), (false, true));
    }
}
