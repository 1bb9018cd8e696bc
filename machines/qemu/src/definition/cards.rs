//! A VM's network cards, as taps and as QEMU's options.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use stillpoint_api::VmNic;

use crate::files::Policy;
use crate::network::tap;

/// The host's side of a card.
pub struct Tap {
    pub name: String,
    pub queues: Vec<Arc<OwnedFd>>,
}

impl Tap {
    /// `earlier` has the queues of the last QEMU's cards, from this one's on.
    pub fn open(card: &VmNic, policy: &Policy, earlier: &[Arc<OwnedFd>]) -> Result<Self, String> {
        let place = card.attachment();
        let (kind, allowed) = match card.is_hooks() {
            true => ("network", &policy.networks),
            false => ("bridge", &policy.bridges),
        };
        if !allowed.contains(place) {
            return Err(format!("the host has no --vm-{kind} {place}"));
        }
        let open = || -> io::Result<Self> {
            let queues = match earlier.get(..card.queue_count()) {
                Some(queues) => queues.iter().try_for_each(tap::mute).map(|()| queues.into())?,
                None => Vec::from_iter(tap::make(card)?.into_iter().map(Arc::new)),
            };
            Ok(Self { name: tap::name_of(&queues[0])?, queues })
        };
        open().map_err(|cause| format!("cannot put a tap on the {kind} {place}: {cause}"))
    }

    /// For `-netdev`. vhost-net would write the guest's memory from within the kernel, and no host
    /// has shown that its log of writes sees that.
    pub fn backend(&self, id: &str) -> String {
        let numbers = Vec::from_iter(self.queues.iter().map(|it| it.as_raw_fd().to_string()));
        let key = if numbers.len() > 1 { "fds" } else { "fd" };
        format!("tap,id={id},{key}={},vhost=off", numbers.join(":"))
    }
}

/// The properties of its device that depend on its tap, each after a comma. They are libvirt's,
/// so that a guest finds the same card.
pub fn properties(card: &VmNic) -> String {
    let told = card.mtu.filter(|_| card.is_virtio());
    let mut text = told.map(|mtu| format!(",host_mtu={mtu}")).unwrap_or_default();
    if let queues @ 2.. = card.queue_count() {
        text += &format!(",mq=on,vectors={}", 2 * queues + 2);
    }
    text
}
