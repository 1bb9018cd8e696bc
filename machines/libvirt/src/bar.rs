//! Keeps a domain's definition from booting, by a device whose file no host has.
//!
//! A domain with no definition would be as safe, but then libvirt notes a snapshot's new image
//! nowhere that outlasts its QEMU. libvirt adds and removes a device under its own lock, so no such
//! note is overwritten either.

use std::ops::Range;

use roxmltree::Node;

use crate::Refusal;
use crate::drift::parse;
use crate::write::QEMUS_NAMESPACE;

/// It needs no address. Whoever tries to start the domain reads its name in QEMU's complaint.
pub const DEVICE: &str =
    "<input type='evdev'><source dev='/barred-while-stillpoint-hands-it-over'/></input>";
/// The bar of release 0.6.0.
const OPTION: &str = "-barred-while-stillpoint-hands-it-over";

fn is_of_its_kind(node: &Node) -> bool {
    node.has_tag_name("input") && node.attribute("type") == Some("evdev")
}

fn is_device(node: &Node) -> bool {
    let name = |it: Node| it.attribute("dev").is_some_and(|it| it.get(1..) == OPTION.get(1..));
    is_of_its_kind(node) && node.children().any(name)
}

fn find(xml: &str) -> Result<Option<Range<usize>>, Refusal> {
    let is_option = |it: &Node| {
        it.has_tag_name((QEMUS_NAMESPACE, "arg")) && it.attribute("value") == Some(OPTION)
    };
    Ok(parse(xml)?.descendants().find(|it| is_device(it) || is_option(it)).map(|it| it.range()))
}

pub fn is_in(xml: &str) -> Result<bool, Refusal> {
    find(xml).map(|found| found.is_some())
}

/// Asked to remove it, libvirt may take any device of its kind.
pub fn can_be_detached(xml: &str) -> Result<bool, Refusal> {
    let domain = parse(xml)?;
    let all = Vec::from_iter(domain.descendants().filter(is_of_its_kind));
    Ok(matches!(&all[..], [only] if is_device(only)))
}

pub fn add(xml: &str) -> Result<String, Refusal> {
    let xml = lift(xml)?;
    let (head, tail) = xml.rsplit_once("</devices>").ok_or("libvirt's XML has no devices")?;
    Ok(format!("{head}{DEVICE}</devices>{tail}"))
}

/// Of a domain, or of a snapshot that has stored one.
pub fn lift(xml: &str) -> Result<String, Refusal> {
    let mut lifted = xml.to_owned();
    while let Some(bar) = find(&lifted)? {
        lifted.replace_range(bar, "");
    }
    Ok(lifted)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bar_of_an_earlier_release_is_lifted_too_and_no_other_device() {
        let own = "<input type='evdev'><source dev='/dev/input/event0'/></input>";
        let list = format!("<commandline xmlns='{QEMUS_NAMESPACE}'>");
        let free = format!("<domain><devices>{own}</devices>{list}</commandline></domain>");
        let earlier = free.replace(&list, &format!("{list}<arg value='{OPTION}'/>"));
        for barred in [add(&free).unwrap(), earlier] {
            assert!(is_in(&barred).unwrap() && !can_be_detached(&barred).unwrap());
            assert_eq!(lift(&barred).unwrap(), free);
        }
        assert!(can_be_detached(&add(&free.replace(own, "")).unwrap()).unwrap());
    }
}
