//! Every file that a VM names, and what it does with each.

use super::Vm;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileUse {
    /// A kernel or an initrd.
    Boot,
    /// Also UEFI's store of variables.
    Disk {
        read_only: bool,
    },
    Base,
    SerialLog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VmFile<'a> {
    pub path: &'a str,
    pub used_as: FileUse,
}

impl VmFile<'_> {
    /// Whether its path is relative to the host's local folder.
    pub fn is_local(&self) -> bool {
        !self.path.starts_with('/')
    }

    /// A move writes, renames and removes even a read-only local disk.
    pub fn is_written(&self) -> bool {
        match self.used_as {
            FileUse::Disk { read_only } => !read_only || self.is_local(),
            FileUse::SerialLog => true,
            FileUse::Boot | FileUse::Base => false,
        }
    }

    /// Whether two VMs may use one file in these ways.
    pub fn may_share_with(&self, other: &VmFile) -> bool {
        let are_logs = [self, other].iter().all(|it| it.used_as == FileUse::SerialLog);
        are_logs || !self.is_written() && !other.is_written()
    }
}

impl Vm {
    /// A base that two disks share comes twice.
    pub fn files(&self) -> impl Iterator<Item = VmFile<'_>> {
        let boot = self.kernel.iter().chain(&self.initrd).map(|path| (path, FileUse::Boot));
        let disks = self.drives().map(|it| (&it.path, FileUse::Disk { read_only: it.read_only }));
        let bases = self.bases().map(|base| (&base.path, FileUse::Base));
        let log = self.serial_log.iter().map(|path| (path, FileUse::SerialLog));
        boot.chain(disks).chain(log).chain(bases).map(|(path, used_as)| VmFile { path, used_as })
    }
}
