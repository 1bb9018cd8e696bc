//! Decides which ports a bridge depends on.
//!
//! The kernel does not say which port is an uplink. So unless the operator does, each port that may
//! be it must work, and must stay.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, io};

use stillpoint_os::off_thread;
use stillpoint_qemu::network::{Interfaces, Passage, Uplinks};
use tokio::time::{sleep, timeout};

const DISK_ANSWERS_WITHIN: Duration = Duration::from_secs(1);
const READ_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub struct Judgement {
    pub uplinks: Uplinks,
    pub passage: Passage,
    /// The uplink is named, or there is no other that it could be.
    pub is_sure: bool,
}

/// Remembers the ports that bridges have had. Nothing else tells a bridge that the host routes for
/// from one whose card a new kernel has renamed.
///
/// Each note is an empty file: `BRIDGE` for a first port of the host's own, `BRIDGE:2` for a second,
/// and `BRIDGE:veth:PORT` for a veth into another namespace. No interface has a colon in its name.
#[derive(Clone, Default)]
pub struct UplinkWatch {
    named: BTreeMap<String, BTreeSet<String>>,
    folder: PathBuf,
    notes: BTreeSet<String>,
    /// Those of earlier daemons, once they have been read.
    earlier: Arc<OnceLock<BTreeSet<String>>>,
}

fn own_note(bridge: &str, count: usize) -> String {
    if count == 1 { bridge.into() } else { format!("{bridge}:{count}") }
}

impl UplinkWatch {
    pub async fn start(folder: PathBuf, named: BTreeMap<String, BTreeSet<String>>) -> Self {
        let watch = Self { folder, named, ..Self::default() };
        let Self { folder, earlier, .. } = watch.clone();
        let read = move || -> io::Result<BTreeSet<String>> {
            match fs::read_dir(&folder) {
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
                files => {
                    files?.map(|file| Ok(file?.file_name().to_string_lossy().into())).collect()
                }
            }
        };
        let reading = tokio::spawn(async move {
            while off_thread(read.clone()).await.map(|it| earlier.set(it)).is_err() {
                sleep(READ_AGAIN_AFTER).await;
            }
        });
        let _ = timeout(DISK_ANSWERS_WITHIN, reading).await;
        watch
    }

    pub fn judge(&mut self, interfaces: &Interfaces, bridge: &str) -> Judgement {
        if let Some(named) = self.named.get(bridge) {
            let uplinks = Uplinks::Named(named.clone());
            let passage = interfaces.bridge(bridge, &uplinks);
            return Judgement { uplinks, passage, is_sure: true };
        }
        let (own, veths) = interfaces.ports_of(bridge);
        let lost = self.lost(bridge, own.len(), &veths);
        if lost.is_none() {
            let veths = veths.iter().filter(|_| own.is_empty());
            veths.for_each(|port| self.note(format!("{bridge}:veth:{port}")));
            (1..=own.len()).for_each(|count| self.note(own_note(bridge, count)));
        }
        let is_sure = own.len() == 1;
        // Beside a port of the host's own, a veth is a container's.
        let uplinks = Uplinks::Possible(if own.is_empty() { veths } else { own });
        let passage = match (interfaces.bridge(bridge, &uplinks), lost) {
            (closed @ Passage::Closed(_), _) => closed,
            (_, Some(sign)) => Passage::Closed(format!(
                "the bridge {bridge} may have lost its uplink, since {sign}; if it has not, give \
                 its uplink or \"none\" as vm_uplink, and restart the daemon"
            )),
            (passage, None) => passage,
        };
        Judgement { uplinks, passage, is_sure }
    }

    /// The host's own ports are only counted, since a new kernel may rename them.
    fn lost(&self, bridge: &str, own: usize, veths: &BTreeSet<String>) -> Option<String> {
        let mut notes = self.notes.iter().chain(self.earlier.get().into_iter().flatten());
        let next = own_note(bridge, own + 1);
        if notes.clone().any(|note| *note == next) {
            return Some("it has fewer ports than it had".into());
        } else if own > 0 {
            return None;
        } else if self.earlier.get().is_none() {
            return Some(format!("{} cannot be read", self.folder.display()));
        }
        notes.find_map(|note| match note.strip_prefix(bridge)? {
            // Release 0.5.1 noted no names.
            ":veth" | ":switch" => veths.is_empty().then(|| "its veth has gone".into()),
            rest => {
                let port = rest.strip_prefix(":veth:").filter(|port| !veths.contains(*port))?;
                Some(format!("its port {port} has gone"))
            }
        })
    }

    fn note(&mut self, note: String) {
        let (folder, file) = (self.folder.clone(), self.folder.join(&note));
        if self.notes.insert(note) {
            // A disk that fails or hangs is a problem of its own.
            let write = move || fs::create_dir_all(folder).and_then(|()| fs::write(file, ""));
            drop(std::thread::Builder::new().spawn(write));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn notes_that_cannot_be_read_may_have_any_uplink() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().join("uplinks");
        std::os::unix::fs::symlink(&folder, &folder).unwrap();
        let watch = UplinkWatch::start(folder.clone(), BTreeMap::new()).await;
        let lost = |own| watch.lost("br0", own, &BTreeSet::new());
        assert!(lost(0).unwrap().contains("cannot be read") && lost(1).is_none());
        fs::remove_file(folder).unwrap();
        while lost(0).is_some() {
            sleep(Duration::from_millis(50)).await;
        }
    }

    #[tokio::test]
    async fn the_notes_of_0_5_1_still_count() {
        let dir = tempfile::tempdir().unwrap();
        for note in ["br0", "br1:switch", "br2:veth"] {
            fs::write(dir.path().join(note), "").unwrap();
        }
        let watch = UplinkWatch::start(dir.path().into(), BTreeMap::new()).await;
        while watch.earlier.get().is_none() {
            sleep(Duration::from_millis(50)).await;
        }
        let lost = |own, veths: &[&str]| {
            let veths = veths.iter().map(|it| it.to_string()).collect();
            ["br0", "br1", "br2", "br"].map(|bridge| watch.lost(bridge, own, &veths).is_some())
        };
        assert_eq!(lost(0, &[]), [true, true, true, false]);
        assert_eq!(lost(0, &["out0"]), [true, false, false, false]);
        assert_eq!(lost(1, &[]), [false; 4]);
    }
}
