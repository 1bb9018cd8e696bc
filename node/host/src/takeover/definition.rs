//! The domain's definition in a handoff. libvirt keeps one throughout, since only there does it note
//! a snapshot's new image. It has a [`bar`] for as long as our copy may run.

use stillpoint_api::Result;
use stillpoint_libvirt::{Refusal, bar, drift};

use super::driver::Driver;
use super::failed;
use super::libvirt::{Domain, Libvirt, Power};
use super::record::Stored;

pub enum Remains {
    None,
    /// Of a snapshot or a copy during the handoff.
    NewImage,
    /// Of `virsh managedsave`. It boots in spite of the bar.
    Memory,
}

pub async fn can_boot(libvirt: &mut Libvirt, domain: &Domain) -> Result<bool> {
    let Some(defined) = libvirt.definition(domain).await? else { return Ok(false) };
    Ok(!bar::is_in(&defined.xml).map_err(failed)?)
}

impl Driver {
    pub(super) async fn bar_definition(&mut self) -> Result<()> {
        self.redefine(bar::add).await?;
        self.catch_up().await
    }

    pub(super) async fn lift_bar(&mut self) -> Result<()> {
        self.redefine(bar::lift).await
    }

    pub(super) async fn finish_definition(&mut self, autostart: bool) -> Result<()> {
        self.catch_up().await?;
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        if autostart && can_boot(libvirt, domain).await? {
            libvirt.set_autostart(domain, true).await?;
        }
        Ok(())
    }

    /// Only one with our bar.
    pub(super) async fn remove_definition(&mut self) -> Result<()> {
        let (libvirt, Stored { domain, .. }) = self.libvirt().await?;
        let Some(defined) = libvirt.definition(domain).await? else { return Ok(()) };
        if bar::is_in(&defined.xml).map_err(failed)? {
            libvirt.undefine(domain).await?;
        }
        Ok(())
    }

    /// What libvirt has kept of a domain whose QEMU has ended.
    pub(super) async fn remains(&mut self) -> Result<Remains> {
        self.until_libvirt_sees_its_end().await?;
        let (libvirt, stored) = self.libvirt().await?;
        let Some(now) = libvirt.definition(&stored.domain).await? else { return Ok(Remains::None) };
        let now = drift::images_of(&now.xml).map_err(failed)?;
        let first = stored.definition.as_ref().map(|it| drift::images_of(&it.xml));
        let is_new = now != stored.images && Some(now) != first.transpose().map_err(failed)?;
        Ok(match libvirt.has_saved_memory(&stored.domain).await? {
            true => Remains::Memory,
            false if is_new => Remains::NewImage,
            false => Remains::None,
        })
    }

    /// If libvirt has none, it begins from the record's, or else from the running domain.
    async fn redefine(&mut self, edit: fn(&str) -> Result<String, Refusal>) -> Result<()> {
        let (libvirt, stored) = self.libvirt().await?;
        let defined = libvirt.definition(&stored.domain).await?;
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
        if libvirt.power(domain).await?.is_none_or(|power| power == Power::Off) {
            return Ok(defined.into());
        }
        drift::with_present_images(defined, images, &libvirt.live_xml(domain).await?)
            .map_err(failed)
    }
}
