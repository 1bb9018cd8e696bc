//! How a running domain differs from its definition.

use std::collections::BTreeMap;

use roxmltree::{Document, Node};

use crate::Refusal;
pub use crate::pending::pending_changes;

/// By each disk's name, such as `vda`: where its image is.
pub type Images = BTreeMap<String, String>;

pub(crate) fn parse(xml: &str) -> Result<Document<'_>, Refusal> {
    Document::parse(xml).map_err(|cause| format!("libvirt's XML is not well-formed: {cause}"))
}

pub(crate) fn at<'a, 'x>(node: Node<'a, 'x>, path: &[&str]) -> Vec<Node<'a, 'x>> {
    path.iter().fold(vec![node], |nodes, name| {
        nodes.iter().flat_map(Node::children).filter(|it| it.has_tag_name(*name)).collect()
    })
}

fn disks<'a, 'x>(domain: &'a Document<'x>) -> BTreeMap<&'a str, (String, Node<'a, 'x>)> {
    let describe = |disk: Node<'a, 'x>| {
        let name = at(disk, &["target"]).first()?.attribute("dev")?;
        let source = at(disk, &["source"]).pop();
        let keys = ["file", "dev", "pool", "volume", "name"];
        let place = Vec::from_iter(keys.iter().filter_map(|key| source?.attribute(*key)));
        Some((name, (place.join("/"), disk)))
    };
    at(domain.root_element(), &["devices", "disk"]).into_iter().filter_map(describe).collect()
}

pub fn images_of(xml: &str) -> Result<Images, Refusal> {
    Ok(disks(&parse(xml)?).into_iter().map(|(name, (place, _))| (name.into(), place)).collect())
}

/// Of its disks and their bases.
pub fn files_of(xml: &str) -> Result<Vec<String>, Refusal> {
    let domain = parse(xml)?;
    let sources = domain.descendants().filter(|it| it.has_tag_name("source"));
    Ok(sources.filter_map(|it| it.attribute("file")).map(Into::into).collect())
}

/// That of the running domain's card with this address.
pub fn tap_of(xml: &str, mac: &str) -> Option<String> {
    let domain = parse(xml).ok()?;
    let has_it =
        |card: &Node| at(*card, &["mac"]).iter().any(|it| it.attribute("address") == Some(mac));
    let card = at(domain.root_element(), &["devices", "interface"]).into_iter().find(has_it)?;
    at(card, &["target"]).pop()?.attribute("dev").map(Into::into)
}

/// A snapshot or a copy gives a disk another image, and a definition that was read before then
/// lacks that. So each disk that still names the image of `before` is given the one that it has now.
pub fn with_present_images(defined: &str, before: &Images, live: &str) -> Result<String, Refusal> {
    let (old, new) = (parse(defined)?, parse(live)?);
    let (now, mut edits) = (disks(&new), Vec::new());
    for (name, (place, disk)) in disks(&old) {
        let moved = now.get(name).filter(|it| it.0 != place && before.get(name) == Some(&place));
        edits.extend(moved.map(|(_, present)| (disk.range(), &live[present.range()])));
    }
    edits.sort_by_key(|(range, _)| std::cmp::Reverse(range.start));
    let mut xml = defined.to_owned();
    edits.into_iter().for_each(|(range, disk)| xml.replace_range(range, disk));
    Ok(xml)
}
