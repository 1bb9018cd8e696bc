//! Keeps a domain's definition from booting, by an option that no QEMU knows.
//!
//! A domain with no definition would be as safe, but then libvirt notes a snapshot's new image
//! nowhere that outlasts its QEMU.

use std::ops::Range;

use crate::Refusal;
use crate::drift::parse;
use crate::write::QEMUS_NAMESPACE;

/// Whoever tries to start the domain reads this in QEMU's complaint.
const OPTION: &str = "-barred-while-stillpoint-hands-it-over";

fn find(xml: &str) -> Result<Option<Range<usize>>, Refusal> {
    let domain = parse(xml)?;
    let mut options = domain.descendants().filter(|it| it.has_tag_name((QEMUS_NAMESPACE, "arg")));
    Ok(options.find(|it| it.attribute("value") == Some(OPTION)).map(|it| it.range()))
}

pub fn is_in(xml: &str) -> Result<bool, Refusal> {
    find(xml).map(|found| found.is_some())
}

/// libvirt joins the list with any that the domain has.
pub fn add(xml: &str) -> Result<String, Refusal> {
    let xml = lift(xml)?;
    let (head, tail) = xml.rsplit_once("</domain>").ok_or("libvirt's XML is no domain")?;
    let list =
        format!("<commandline xmlns='{QEMUS_NAMESPACE}'><arg value='{OPTION}'/></commandline>");
    Ok(format!("{head}{list}</domain>{tail}"))
}

/// Of a domain, or of a snapshot that has stored one.
pub fn lift(xml: &str) -> Result<String, Refusal> {
    let mut lifted = xml.to_owned();
    while let Some(option) = find(&lifted)? {
        lifted.replace_range(option, "");
    }
    Ok(lifted)
}
