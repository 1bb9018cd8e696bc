//! What the bases' cards say: their digests, and which of them moves have brought.
//!
//! A card counts only while its file is as it was, so a base that anybody has touched is its owner's.

use std::fs::{self, File};
use std::io::{self, Error, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use super::bases::{Digest, read_digest, stamp_of};
use super::{Access, Policy, locks};
use crate::files;

const CARDS: &str = ".digests";
const LONGEST_CARD: u64 = 8 << 10;

/// It is locked, and knows the local folder. One that cannot be opened or written costs only time and room.
pub struct Card(Option<File>, Option<PathBuf>);

/// A base as its card has it.
#[derive(Clone, Debug, PartialEq)]
pub struct Carded {
    pub path: String,
    pub digest: Digest,
    pub bytes: u64,
    /// A move has made the file.
    pub was_brought: bool,
    /// A VM has it, even a stopped one.
    pub is_in_use: bool,
}

fn place_of(folder: &Path, path: &str) -> PathBuf {
    folder.join(CARDS).join(&blake3::hash(path.as_bytes()).to_hex()[..32])
}

/// A stamp, a digest, and the path of a base that was brought.
fn parse(text: &[u8]) -> Option<(&[u8], Digest, &[u8])> {
    let (stamp, rest) = text.split_at(text.iter().position(|byte| *byte == b'\n')? + 1);
    rest.split_first_chunk().map(|(digest, path)| (stamp, *digest, path))
}

fn read(card: &File) -> Vec<u8> {
    let mut text = Vec::new();
    _ = card.take(LONGEST_CARD).read_to_end(&mut text);
    text
}

impl Card {
    pub fn of(policy: &Policy, path: &str) -> Self {
        let lock = |folder: &PathBuf| {
            _ = fs::create_dir(folder.join(CARDS));
            let mut options = File::options();
            let card = options.read(true).write(true).create(true).open(place_of(folder, path));
            card.ok().filter(|card| card.lock().is_ok())
        };
        Self(policy.local_folder.as_ref().and_then(lock), policy.local_folder.clone())
    }

    pub fn digest_of(&self, base: &File) -> io::Result<Digest> {
        let (stamp, text) = (stamp_of(base)?, self.0.as_ref().map(read).unwrap_or_default());
        if let Some((_, digest, _)) = parse(&text).filter(|it| it.0 == stamp.as_bytes()) {
            return Ok(digest);
        }
        let digest = read_digest(base)?;
        self.write(&[stamp.as_bytes(), &digest]);
        Ok(digest)
    }

    pub fn note_brought(&self, path: &str, base: &File, digest: Digest) -> io::Result<()> {
        self.write(&[stamp_of(base)?.as_bytes(), &digest, path.as_bytes()]);
        // Nothing else remembers that the base may be removed. Its stamp must last too.
        let folders = self.1.iter().flat_map(|it| [it.join(CARDS), it.clone()]);
        let folders = Vec::from_iter(folders.flat_map(File::open));
        [base].into_iter().chain(&self.0).chain(&folders).for_each(|it| _ = it.sync_all());
        Ok(())
    }

    fn write(&self, parts: &[&[u8]]) {
        let text = parts.concat();
        self.0.iter().for_each(|it| _ = it.set_len(0).and_then(|()| it.write_all_at(&text, 0)));
    }
}

fn describe(path: &str, base: &File, card: &[u8]) -> Option<Carded> {
    let own = stamp_of(base).ok()?;
    let (_, digest, brought) = parse(card).filter(|it| it.0 == own.as_bytes())?;
    let (bytes, was_brought) = (base.metadata().ok()?.blocks() * 512, brought == path.as_bytes());
    let is_in_use = locks::has_any(base).unwrap_or(true);
    Some(Carded { path: path.into(), digest, bytes, was_brought, is_in_use })
}

/// None unless the local folder has the file, unchanged since it was last read. It reads only the card.
pub fn look(policy: &Policy, path: &str) -> Option<Carded> {
    let folder = policy.local_folder.as_ref().filter(|_| Path::new(path).is_relative())?;
    let card = read(&File::open(place_of(folder, path)).ok()?);
    describe(path, &files::open(policy, path, Access::Read).ok()?, &card)
}

/// In the order of their paths.
pub fn brought(policy: &Policy) -> Vec<Carded> {
    let cards = policy.local_folder.iter().flat_map(|it| it.join(CARDS).read_dir()).flatten();
    let found = cards.filter_map(|entry| {
        let text = read(&File::open(entry.ok()?.path()).ok()?);
        let path = str::from_utf8(parse(&text)?.2).ok().filter(|path| !path.is_empty())?;
        look(policy, path).filter(|base| base.was_brought)
    });
    let mut found = Vec::from_iter(found);
    found.sort_by(|one, other| one.path.cmp(&other.path));
    found
}

/// Makes the base its operator's for good, as when a VM of another manager is to have it.
pub fn disown(policy: &Policy, path: &str) -> io::Result<()> {
    let Some(folder) = &policy.local_folder else { return Ok(()) };
    let card = match File::options().read(true).write(true).open(place_of(folder, path)) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(()),
        card => card?,
    };
    card.lock()?;
    let text = read(&card);
    let kept = parse(&text).map_or(0, |(_, _, brought)| text.len() - brought.len());
    card.set_len(kept as u64).and_then(|()| card.sync_all())
}

/// Only if a move has brought it, it has this digest, and no VM has it. Its lock keeps every VM from
/// taking it meanwhile, and one that has only opened it then finds that it has no name.
pub fn remove(policy: &Policy, path: &str, digest: Digest) -> io::Result<()> {
    let refusal = || Error::other("it is in use, or is not as a move has brought it");
    let folder = policy.local_folder.as_ref().filter(|_| Path::new(path).is_relative());
    let folder = folder.ok_or_else(refusal)?;
    let card = File::options().read(true).write(true).open(place_of(folder, path))?;
    card.try_lock().map_err(|_| refusal())?;
    let base = files::open(policy, path, Access::Write)?;
    locks::take_all(&base).map_err(|_| refusal())?;
    let found = describe(path, &base, &read(&card));
    let is_named = fs::symlink_metadata(folder.join(path))?.ino() == base.metadata()?.ino();
    if !is_named || found.is_none_or(|it| !it.was_brought || it.digest != digest) {
        return Err(refusal());
    }
    fs::remove_file(folder.join(path))?;
    // Whoever waits for the card's lock needs that file to stay.
    card.set_len(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::locks::Use;

    #[test]
    fn only_an_untouched_base_that_a_move_has_brought_and_no_vm_has_is_removed() {
        let folder = tempfile::tempdir().unwrap();
        let policy = Policy { local_folder: Some(folder.path().into()), ..Policy::default() };
        let make = |path: &str, is_brought: bool| {
            fs::write(folder.path().join(path), path).unwrap();
            let (file, card) =
                (File::open(folder.path().join(path)).unwrap(), Card::of(&policy, path));
            let digest = card.digest_of(&file).unwrap();
            if is_brought {
                card.note_brought(path, &file, digest).unwrap();
            }
            (file, digest)
        };
        let [own, edited, used] =
            [("own", false), ("edited", true), ("used", true)].map(|it| make(it.0, it.1));
        fs::write(folder.path().join("edited"), "by its operator").unwrap();
        locks::mark(&used.0, 7, Use::Read).unwrap();
        let given_away = make("given away", true);
        disown(&policy, "given away").unwrap();
        assert!(remove(&policy, "given away", given_away.1).is_err());
        let listed = Vec::from_iter(brought(&policy).into_iter().map(|it| (it.path, it.is_in_use)));
        assert_eq!(listed, [("used".into(), true)]);
        for (path, digest) in [("own", own.1), ("edited", edited.1), ("used", used.1)] {
            assert!(remove(&policy, path, digest).is_err() && folder.path().join(path).exists());
        }

        drop(used.0);
        assert!(remove(&policy, "used", own.1).is_err());
        remove(&policy, "used", used.1).unwrap();
        assert!(brought(&policy).is_empty() && !folder.path().join("used").exists());
    }
}
