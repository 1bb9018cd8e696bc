//! Looks where VMs' paths lead, on storage that may hang.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use stillpoint_api::Vm;
use stillpoint_host::{ImageFolder, VmFiles};
use stillpoint_machine::{Machine, Shape};
use stillpoint_os::try_on_thread;
use stillpoint_protocol::BaseReport;
use stillpoint_qemu::ages::Age;
use stillpoint_qemu::base_cards::{self, Carded};
use stillpoint_qemu::definition::Policy;
use stillpoint_qemu::whereabouts::{self, Place};
use stillpoint_qemu::{identity, inspection};
use tokio::time::timeout;

/// Storage that hangs here must not keep a VM from a host on which it works.
const READ_ONLY_PATIENCE: Duration = Duration::from_secs(1);

pub struct RealFiles(pub Arc<Policy>);

async fn on_thread<T: Send + 'static>(look: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
    Ok(try_on_thread(look).map_err(|(_, cause)| cause)?.await)
}

fn report(Carded { path, digest, bytes, was_brought, is_in_use }: Carded) -> BaseReport {
    BaseReport { path, digest, bytes, was_brought, is_in_use }
}

#[async_trait]
impl VmFiles for RealFiles {
    async fn image_folders(&self, shape: &Shape, word: String) -> io::Result<Vec<ImageFolder>> {
        let (vm, id) = (Vm::shown(&shape.machine).unwrap_or_default(), shape.id.0);
        let describe = move |Place { folder, mount_point, is_local, is_written, has_lock }| {
            let word = folder.join(&word);
            let is_accepted = word.exists();
            // On a read-only volume it stays, and goes on speaking for that one.
            let _ = is_accepted.then(|| std::fs::remove_file(word));
            ImageFolder {
                path: folder.display().to_string(),
                mount_point: mount_point.display().to_string(),
                is_local,
                is_written,
                has_lock,
                is_accepted,
            }
        };
        let policy = self.0.clone();
        on_thread(move || whereabouts::places(&vm, id, &policy).into_iter().map(describe).collect())
            .await
    }

    async fn age_of(
        &self,
        folder: String,
        host: String,
    ) -> io::Result<Option<(String, Option<u64>)>> {
        on_thread(move || {
            let Some(age) = Age::of(folder.as_ref(), &host)? else { return Ok(None) };
            Ok(Some((age.key.clone(), age.count()?)))
        })
        .await?
    }

    async fn advance_age(
        &self,
        folder: &ImageFolder,
        host: String,
        (key, least): (String, u64),
    ) -> io::Result<u64> {
        let (path, is_accepted) = (folder.path.clone(), folder.is_accepted);
        on_thread(move || match Age::of(path.as_ref(), &host)?.filter(|it| it.key == key) {
            Some(age) if is_accepted => age.accept().and_then(|()| age.advance(least)),
            Some(age) if age.count()? >= Some(least) => age.advance(least),
            _ => Err(io::Error::other("its folder has just been replaced")),
        })
        .await?
    }

    async fn replaced_disk(&self, copy: &dyn Machine) -> io::Result<Option<String>> {
        let (id, pid, policy) = (copy.shape().id.0, copy.pid(), self.0.clone());
        let vm = Vm::shown(&copy.shape().machine).unwrap_or_default();
        if vm.drives().any(|disk| disk.read_only) {
            let vm = vm.clone();
            let look = on_thread(move || whereabouts::lookalikes(&vm, pid));
            for other in timeout(READ_ONLY_PATIENCE, look).await.unwrap_or(Ok(Vec::new()))? {
                let path = other.path.clone();
                if !on_thread(move || other.is_true_copy()).await?? {
                    return Ok(Some(path));
                }
            }
        }
        if vm.local_disks().next().is_none() {
            return Ok(None);
        }
        on_thread(move || whereabouts::replaced_local_disk(&vm, id, &policy)).await?
    }

    async fn brought_bases(&self) -> io::Result<Vec<BaseReport>> {
        let policy = self.0.clone();
        on_thread(move || base_cards::brought(&policy).into_iter().map(report).collect()).await
    }

    async fn look_at_base(&self, path: String) -> io::Result<Option<BaseReport>> {
        let policy = self.0.clone();
        on_thread(move || base_cards::look(&policy, &path).map(report)).await
    }

    async fn disown_base(&self, path: String) -> io::Result<()> {
        let policy = self.0.clone();
        on_thread(move || base_cards::disown(&policy, &path)).await?
    }

    async fn remove_base(&self, base: BaseReport) -> io::Result<()> {
        let policy = self.0.clone();
        on_thread(move || base_cards::remove(&policy, &base.path, base.digest)).await?
    }

    async fn growth_in_a_move(&self, shape: &Shape) -> io::Result<u64> {
        let (vm, policy) = (Vm::shown(&shape.machine).unwrap_or_default(), self.0.clone());
        on_thread(move || stillpoint_qemu::growth_of(&vm, &policy)).await?
    }

    async fn disk_ids(&self, shape: &Shape) -> io::Result<BTreeMap<String, String>> {
        let (vm, id) = (Vm::shown(&shape.machine).unwrap_or_default(), shape.id.0);
        let policy = self.0.clone();
        on_thread(move || identity::filled_in(&vm, id, &policy)).await
    }

    async fn foreign_disk(&self, vm: Vm) -> io::Result<Option<String>> {
        let policy = self.0.clone();
        on_thread(move || identity::check_all(&vm, &policy).err()).await
    }

    async fn check_those_of_domain(&self, vm: Vm, their_qemu: u32) -> io::Result<()> {
        let policy = self.0.clone();
        on_thread(move || inspection::check_files_of_domain(&vm, &policy, their_qemu)).await?
    }

    async fn check_those_for_domain(
        &self,
        vm: Vm,
        supervisor: u32,
    ) -> io::Result<BTreeMap<String, u64>> {
        let policy = self.0.clone();
        on_thread(move || inspection::check_files_for_domain(&vm, &policy, supervisor)).await?
    }

    async fn identify_images(&self, paths: Vec<String>) -> io::Result<Vec<Vec<String>>> {
        let policy = self.0.clone();
        on_thread(move || paths.iter().map(|it| identity::of_image(&policy, it)).collect()).await
    }

    async fn same_files(
        &self,
        paths: Vec<String>,
        others: Vec<String>,
    ) -> io::Result<Vec<(usize, usize)>> {
        on_thread(move || whereabouts::same_files(&paths, &others)).await
    }
}
