//! What a domain's next boot would change: whatever its definition says, and its live XML does not.

use std::collections::{BTreeMap, BTreeSet};

use roxmltree::Node;

use crate::Refusal;
use crate::drift::{at, parse};

/// They are nothing to the guest, or libvirt settles them at each boot.
const SKIPPED_ELEMENTS: &str =
    "alias backingStore description genid listen metadata resource seclabel title vcpus";
/// By their elements. The live XML has what became of them, or hides them.
const SKIPPED_ATTRIBUTES: &str = "cpu@check cpu@match cpu@migratable cpu@mode feature@policy \
    graphics@listen graphics@passwd graphics@passwdValidTo graphics@port graphics@tlsPort \
    graphics@websocket interface@type model@fallback model@ram model@vgamem model@vram os@firmware \
    source@portid target@state";

fn is_among(list: &str, word: &str) -> bool {
    list.split_whitespace().any(|it| it == word)
}

fn add_facts(node: Node, above: &str, facts: &mut BTreeSet<String>) {
    let name = node.tag_name().name();
    if is_among(SKIPPED_ELEMENTS, name) {
        return;
    }
    let key = node.attribute("name").filter(|_| name != "driver").unwrap_or_default();
    let path = format!("{above}/{name}[{key}]");
    let text = node.text().unwrap_or_default().trim();
    facts.insert(match text.parse::<u64>() {
        // libvirt rounds it up for a boot.
        Ok(kib) if path == "/memory[]" => format!("{path} {}", kib.div_ceil(1024)),
        _ => format!("{path} {text}"),
    });
    for attribute in node.attributes() {
        if !is_among(SKIPPED_ATTRIBUTES, &format!("{name}@{}", attribute.name())) {
            facts.insert(format!("{path}@{} {}", attribute.name(), attribute.value()));
        }
    }
    node.children().filter(Node::is_element).for_each(|child| add_facts(child, &path, facts));
}

fn part_of(node: Node) -> String {
    let key = |child, name| at(node, &[child]).pop().and_then(|it| it.attribute(name));
    match node.tag_name().name() {
        "disk" => format!("the disk {}", key("target", "dev").unwrap_or_default()),
        "interface" => format!("the card {}", key("mac", "address").unwrap_or_default()),
        "memory" | "currentMemory" => "its memory".into(),
        "vcpu" => "its vCPUs".into(),
        other => format!("<{other}>"),
    }
}

/// By part. What only the live XML has counts where a fact says that it is absent.
fn facts(xml: &str) -> Result<BTreeMap<String, BTreeSet<String>>, Refusal> {
    let (domain, mut all) = (parse(xml)?, BTreeMap::<_, BTreeSet<_>>::new());
    let root = domain.root_element();
    let whole = at(root, &["memory"]).pop().and_then(|it| it.text());
    let devices = at(root, &["devices"]).into_iter().flat_map(|it| it.children());
    for node in root.children().chain(devices).filter(Node::is_element) {
        let own = all.entry(part_of(node)).or_default();
        let has = |child| format!("{child} {}", at(node, &[child]).len());
        match node.tag_name().name() {
            "devices" => continue,
            // An inflated balloon is named as a loss of its own.
            "currentMemory" => {
                own.extend((node.text() != whole).then(|| "balloon".into()));
                continue;
            }
            "vcpu" => _ = own.insert(format!("{:?}", node.attribute("current").or(node.text()))),
            "disk" => own.extend(["readonly", "source"].map(has)),
            "os" => own.extend(["kernel", "initrd", "cmdline"].map(has)),
            _ => {}
        }
        add_facts(node, "", own);
    }
    Ok(all)
}

pub fn pending_changes(defined: &str, live: &str) -> Result<BTreeSet<String>, Refusal> {
    let (defined, live, none) = (facts(defined)?, facts(live)?, BTreeSet::new());
    let changed =
        defined.iter().filter(|(part, it)| !it.is_subset(live.get(*part).unwrap_or(&none)));
    let is_device = |part: &&String| part.starts_with("the ");
    let removed = live.keys().filter(is_device).filter(|part| !defined.contains_key(*part));
    Ok(changed.map(|it| it.0).chain(removed).cloned().collect())
}
