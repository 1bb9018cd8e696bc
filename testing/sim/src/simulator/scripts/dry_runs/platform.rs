//! A machine with no bridges and no shared storage, so that only its local folder refuses a VM.

use std::io;

use stillpoint_host::{ImageFolder, Offline, Platform, VmFiles, VmPlatform};
use stillpoint_machine::{Machine, Shape};
use stillpoint_protocol::{BaseReport, GuestFacts, Inspection};

use super::*;

#[derive(Default)]
pub struct Bare {
    /// How long it takes to read a VM's images, and how much more than their size they hold.
    pub compressed: Option<(Duration, u64)>,
    pub bases: parking_lot::Mutex<Vec<BaseReport>>,
}

#[async_trait::async_trait]
impl Platform for Bare {
    fn vms(&self) -> Option<&dyn VmPlatform> {
        Some(self)
    }

    fn problems(&self) -> Vec<HostProblem> {
        Vec::new()
    }

    async fn try_to_start(&self) -> Result<(), String> {
        Ok(())
    }

    fn wants_drain(&self) -> bool {
        false
    }

    fn build(&self) -> &str {
        ""
    }

    fn runtime_folder(&self) -> Option<std::path::PathBuf> {
        None
    }
}

#[async_trait::async_trait]
impl VmPlatform for Bare {
    async fn tend_network(&self, _: &(dyn Fn() -> Vec<Arc<dyn Machine>> + Sync)) {}

    async fn network_change(&self) {
        std::future::pending().await
    }

    fn problems(&self) -> Vec<HostProblem> {
        Vec::new()
    }

    fn offline(&self, _: &dyn Machine) -> Option<Offline> {
        None
    }

    async fn inspect(&self, _: &GuestFacts, copy: Option<&dyn Machine>) -> Inspection {
        match copy {
            Some(_) => Inspection::Resident(Default::default()),
            None => Inspection::Fit(Default::default()),
        }
    }

    fn files(&self) -> &dyn VmFiles {
        self
    }

    async fn store_piece(&self, _: ImagePiece) -> Result<Uploaded> {
        Err(Problem::invalid("it has no folder for images"))
    }
}

#[async_trait::async_trait]
impl VmFiles for Bare {
    async fn age_of(&self, _: String, _: String) -> io::Result<Option<(String, Option<u64>)>> {
        Ok(None)
    }

    async fn advance_age(&self, _: &ImageFolder, _: String, _: (String, u64)) -> io::Result<u64> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn image_folders(&self, _: &Shape, _: String) -> io::Result<Vec<ImageFolder>> {
        Ok(Vec::new())
    }

    async fn replaced_disk(&self, _: &dyn Machine) -> io::Result<Option<String>> {
        Ok(None)
    }

    async fn brought_bases(&self) -> io::Result<Vec<BaseReport>> {
        Ok(self.bases.lock().iter().filter(|base| base.was_brought).cloned().collect())
    }

    async fn look_at_base(&self, path: String) -> io::Result<Option<BaseReport>> {
        Ok(self.bases.lock().iter().find(|base| base.path == path).cloned())
    }

    async fn disown_base(&self, path: String) -> io::Result<()> {
        self.bases.lock().iter_mut().for_each(|base| base.was_brought &= base.path != path);
        Ok(())
    }

    async fn remove_base(&self, base: BaseReport) -> io::Result<()> {
        self.bases.lock().retain(|own| *own != base);
        Ok(())
    }

    async fn growth_in_a_move(&self, _: &Shape) -> io::Result<u64> {
        let Some((reading, growth)) = self.compressed else { return Ok(0) };
        sleep(reading).await;
        Ok(growth)
    }

    async fn disk_ids(&self, _: &Shape) -> io::Result<std::collections::BTreeMap<String, String>> {
        Ok(Default::default())
    }

    async fn foreign_disk(&self, _: Vm) -> io::Result<Option<String>> {
        Ok(None)
    }

    async fn check_those_of_domain(&self, _: Vm, _: u32) -> io::Result<()> {
        Ok(())
    }

    async fn check_those_for_domain(
        &self,
        _: Vm,
        _: u32,
    ) -> io::Result<std::collections::BTreeMap<String, u64>> {
        Ok(Default::default())
    }

    async fn identify_images(&self, _: Vec<String>) -> io::Result<Vec<Vec<String>>> {
        Ok(Vec::new())
    }

    async fn same_files(&self, _: Vec<String>, _: Vec<String>) -> io::Result<Vec<(usize, usize)>> {
        Ok(Vec::new())
    }
}
