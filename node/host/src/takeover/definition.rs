//! The domain's definition in a handoff. libvirt keeps one throughout, since only there does it note
//! a snapshot's new image. It has a [`bar`] for as long as our copy may run.

use stillpoint_api::Result;
use stillpoint_libvirt::{Refusal, bar, drift};
use tracing::warn;

use super::driver::Driver;
use super::failed;
use super::libvirt::{Domain, Libvirt};
use super::record::{Setback, Stored};

pub async fn can_boot(libvirt: &mut Libvirt, domain: &Domain) -> Result<bool> {
    let Some(defined) = libvirt.definition(domain).await? else { return Ok(false) };
    Ok(!bar::is_in(&defined.xml).map_err(failed)?)
}

impl Driver {
    pub(super) async fn bar_definition(&mut self) -> Result<()> {
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        if libvirt.definition(domain).await?.is_some() {
            return Ok(libvirt.attach(domain, bar::DEVICE).await?);
        }
        self.redefine(bar::add).await?;
        self.catch_up().await
    }

    pub(super) async fn lift_bar(&mut self) -> Result<()> {
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        match libvirt.definition(domain).await? {
            Some(defined) if bar::can_be_detached(&defined.xml).map_err(failed)? => {
                Ok(libvirt.detach(domain, bar::DEVICE).await?)
            }
            _ => self.redefine(bar::lift).await,
        }
    }

    pub(super) async fn finish_definition(&mut self, autostart: bool) -> Result<()> {
        self.catch_up().await?;
        if let Err(problem) = self.lift_bar_of_snapshots().await {
            warn!(domain = self.stored.domain.name, %problem, "a snapshot of it may stay barred");
        }
        let has_rebooted = self.stored.machine_boot != self.host.config.facts.machine.boot;
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        if autostart && can_boot(libvirt, domain).await? {
            libvirt.set_autostart(domain, true).await?;
            // The bar has made libvirt's own try fail.
            if has_rebooted
                && !libvirt.is_active(domain).await?
                && let Err(problem) = libvirt.start(domain).await
            {
                warn!(domain = domain.name, %problem, "it does not start");
            }
        }
        Ok(())
    }

    /// One that was taken meanwhile has stored the barred definition, for a revert to restore.
    async fn lift_bar_of_snapshots(&mut self) -> Result<()> {
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        for xml in libvirt.describe_snapshots(domain).await? {
            if bar::is_in(&xml).map_err(failed)? {
                libvirt.redefine_snapshot(domain, &bar::lift(&xml).map_err(failed)?).await?;
            }
        }
        Ok(())
    }

    /// Only one with our bar.
    pub(super) async fn remove_definition(&mut self) -> Result<()> {
        self.end_stray().await?;
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        let Some(defined) = libvirt.definition(domain).await? else { return Ok(()) };
        if bar::is_in(&defined.xml).map_err(failed)? {
            libvirt.undefine(domain).await?;
        }
        Ok(())
    }

    /// What libvirt has kept of a domain whose QEMU has ended.
    pub(super) async fn remains(&mut self) -> Result<Option<Setback>> {
        self.end_stray().await?;
        self.until_libvirt_sees_its_end().await?;
        let (libvirt, stored) = self.libvirt().await?;
        let Some(now) = libvirt.definition(&stored.domain).await? else { return Ok(None) };
        let now = drift::images_of(&now.xml).map_err(failed)?;
        let first = stored.definition.as_ref().map(|it| drift::images_of(&it.xml));
        let is_new = now != stored.images && Some(now) != first.transpose().map_err(failed)?;
        Ok(match libvirt.has_saved_memory(&stored.domain).await? {
            true => Some(Setback::Saved),
            false => is_new.then_some(Setback::NewImage),
        })
    }

    /// If libvirt has none, it begins from an export's, or from a transient domain. One that has been
    /// removed during an import stays so.
    async fn redefine(&mut self, edit: fn(&str) -> Result<String, Refusal>) -> Result<()> {
        let (libvirt, stored) = self.libvirt().await?;
        let defined = libvirt.definition(&stored.domain).await?;
        if defined.is_none() && stored.is_import() && stored.definition.is_some() {
            self.stored.definition = None;
            return Err(failed("the domain was undefined meanwhile"));
        }
        let xml = match defined.or_else(|| stored.definition.clone()) {
            Some(defined) => defined.xml,
            None => libvirt.live_xml(&stored.domain).await?,
        };
        let xml = self.with_present_images(&edit(&xml).map_err(failed)?).await?;
        Ok(self.libvirt().await?.0.define(&xml).await?)
    }

    /// An image may have been replaced between the reading of the definition and its writing.
    async fn catch_up(&mut self) -> Result<()> {
        let (libvirt, stored) = self.libvirt().await?;
        let Some(defined) = libvirt.definition(&stored.domain).await? else { return Ok(()) };
        let xml = self.with_present_images(&defined.xml).await?;
        if xml != defined.xml {
            self.libvirt().await?.0.define(&xml).await?;
        }
        Ok(())
    }

    async fn with_present_images(&mut self, defined: &str) -> Result<String> {
        let (libvirt, Stored { domain, images, .. }) = self.libvirt().await?;
        if !libvirt.is_active(domain).await? {
            return Ok(defined.into());
        }
        drift::with_present_images(defined, images, &libvirt.live_xml(domain).await?)
            .map_err(failed)
    }
}
