//! How a running domain differs from its definition.

use std::collections::{BTreeMap, BTreeSet};

use roxmltree::{Document, Node};

use crate::Refusal;

/// By each disk's name, such as `vda`: where its image is.
pub type Images = BTreeMap<String, String>;

pub(crate) fn parse(xml: &str) -> Result<Document<'_>, Refusal> {
    Document::parse(xml).map_err(|cause| format!("libvirt's XML is not well-formed: {cause}"))
}

fn at<'a, 'x>(node: Node<'a, 'x>, path: &[&str]) -> Vec<Node<'a, 'x>> {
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

/// The parts that the domain's next boot would add, remove or change: its size, disks, cards and kernel.
pub fn pending_changes(defined: &str, live: &str) -> Result<BTreeSet<String>, Refusal> {
    let facts = |xml| -> Result<BTreeSet<(String, String)>, Refusal> {
        let domain = parse(xml)?;
        let text = |path: &[&str]| at(domain.root_element(), path).pop().and_then(|it| it.text());
        // libvirt rounds it up for a boot.
        let mib =
            text(&["memory"]).and_then(|it| it.parse::<u64>().ok()).map(|it| it.div_ceil(1024));
        let kernel = ["kernel", "initrd", "cmdline"].map(|name| text(&["os", name]));
        let own = [
            ("its memory", format!("{mib:?}")),
            ("its vCPUs", format!("{:?}", text(&["vcpu"]))),
            ("its kernel", format!("{kernel:?}")),
        ];
        let macs = at(domain.root_element(), &["devices", "interface", "mac"]);
        let cards = macs.iter().filter_map(|it| it.attribute("address"));
        Ok((own.into_iter().map(|(part, value)| (part.into(), value)))
            .chain(disks(&domain).into_iter().map(|(name, it)| (format!("the disk {name}"), it.0)))
            .chain(cards.map(|mac| (format!("the card {mac}"), String::new())))
            .collect())
    };
    Ok(facts(defined)?.symmetric_difference(&facts(live)?).map(|it| it.0.clone()).collect())
}
