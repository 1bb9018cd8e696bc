//! Reads a domain's elements, and names those that nothing has read.

use roxmltree::Node;

/// Why a domain cannot be imported.
pub type Refusal = String;

pub fn children<'a, 'x>(node: Node<'a, 'x>, name: &'a str) -> impl Iterator<Item = Node<'a, 'x>> {
    node.children().filter(move |it| it.is_element() && name_of(*it) == name)
}

pub fn child<'a, 'x>(node: Node<'a, 'x>, name: &'a str) -> Option<Node<'a, 'x>> {
    children(node, name).next()
}

pub fn name_of<'x>(node: Node<'_, 'x>) -> &'x str {
    node.tag_name().name()
}

/// An attribute of a child.
pub fn attribute<'a>(node: Node<'a, '_>, element: &'a str, name: &str) -> Option<&'a str> {
    child(node, element)?.attribute(name)
}

/// A comment may split it. None if it is empty.
pub fn text(node: Node) -> Option<String> {
    let whole: String = node.children().filter(Node::is_text).flat_map(|it| it.text()).collect();
    Some(whole.trim().to_owned()).filter(|it| !it.is_empty())
}

pub fn text_of(node: Node, element: &str) -> Option<String> {
    text(child(node, element)?)
}

pub fn at(node: Node, cause: impl std::fmt::Display) -> Refusal {
    format!("line {}: {cause}", node.document().text_pos_at(node.range().start).row)
}

pub fn number(node: Node, text: &str) -> Result<u64, Refusal> {
    text.trim().parse().map_err(|_| {
        at(node, format!("<{}> has {text:?}, which is no whole number", name_of(node)))
    })
}

/// Like `<tpm model='tpm-crb'>`.
pub fn tag(node: Node) -> String {
    let telling =
        node.attributes().filter(|it| ["type", "model", "mode", "name"].contains(&it.name()));
    let attributes: String = telling.map(|it| format!(" {}='{}'", it.name(), it.value())).collect();
    format!("<{}{attributes}>", name_of(node))
}

/// The tags of the children that are not `known`.
pub fn others(node: Node, known: &[&str]) -> Vec<String> {
    node.children()
        .filter(|it| it.is_element() && !known.contains(&name_of(*it)))
        .map(tag)
        .collect()
}
