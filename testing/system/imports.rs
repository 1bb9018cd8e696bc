//! Checks that the parts of the crate under test import each other in one direction only.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

fn children(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

/// The first name of each path that starts at the crate's root.
fn imports(path: &Path) -> BTreeSet<String> {
    if path.is_dir() {
        return children(path).flat_map(|child| imports(&child)).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    let lists = text.split("crate::").skip(1).map(|rest| match rest.strip_prefix('{') {
        Some(list) => list.split('}').next().unwrap(),
        None => rest.split(',').next().unwrap(),
    });
    let is_in_name = |letter: &char| letter.is_alphanumeric() || *letter == '_';
    let paths = lists.flat_map(|list| list.split(','));
    paths.map(|path| path.trim().chars().take_while(is_in_name).collect()).collect()
}

/// `user` is known to import `used`, which shows that the imports were read.
pub fn assert_no_circle(user: &str, used: &str) {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let name = |path: &Path| path.file_stem().unwrap().to_str().unwrap().to_owned();
    let mut left = BTreeMap::from_iter(children(&source).map(|it| (name(&it), imports(&it))));
    assert!(left[user].contains(used), "the imports were not read");
    loop {
        let before = BTreeSet::from_iter(left.keys().cloned());
        left.retain(|part, used| used.iter().any(|it| it != part && before.contains(it)));
        if left.len() == before.len() {
            break;
        }
    }
    assert!(left.is_empty(), "these parts are in a circle, or import one: {left:?}");
}
