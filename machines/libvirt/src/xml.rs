//! A domain's elements, which remember what has been read of them.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fmt::Display;

use roxmltree::{Node, NodeId};
use stillpoint_api::PciAddress;

use crate::Refusal;

#[derive(Clone, Copy, PartialEq)]
enum Part<'a> {
    Itself,
    Attribute(&'a str),
    /// With all that it holds.
    Whole,
}

#[derive(Default)]
pub struct Marks(RefCell<HashMap<NodeId, Vec<Part<'static>>>>);

#[derive(Clone, Copy)]
pub struct Element<'a> {
    node: Node<'a, 'a>,
    marks: &'a Marks,
}

/// An element, or only this attribute of it.
pub struct Unread<'a>(pub Element<'a>, pub Option<(&'a str, &'a str)>);

impl<'a> Element<'a> {
    pub fn root(node: Node<'a, 'a>, marks: &'a Marks) -> Self {
        Self { node, marks }.marked(Part::Itself)
    }

    fn marked(self, part: Part<'static>) -> Self {
        self.marks.0.borrow_mut().entry(self.node.id()).or_default().push(part);
        self
    }

    /// Empty for one of another namespace, which is none of libvirt's own.
    pub fn name(self) -> &'a str {
        let name = self.node.tag_name();
        if name.namespace().is_none() { name.name() } else { "" }
    }

    pub fn elements(self) -> impl Iterator<Item = Self> {
        self.node.children().filter(Node::is_element).map(move |node| Self { node, ..self })
    }

    pub fn children(self, name: &str) -> impl Iterator<Item = Self> {
        self.elements().filter(move |it| it.name() == name).map(|it| it.marked(Part::Itself))
    }

    /// Those of another namespace. They do not count as read.
    pub fn foreign_children(self, space: &str, name: &str) -> impl Iterator<Item = Self> {
        self.elements().filter(move |it| it.node.has_tag_name((space, name)))
    }

    /// An attribute, which does not count as read.
    pub fn peek(self, name: &str) -> Option<&'a str> {
        self.node.attribute(name)
    }

    pub fn child(self, name: &str) -> Option<Self> {
        self.children(name).next()
    }

    /// From itself up to the domain.
    pub fn ancestors(self) -> impl Iterator<Item = Self> {
        self.node.ancestors().filter(Node::is_element).map(move |node| Self { node, ..self })
    }

    pub fn find_within(self, names: &[&str]) -> Option<Self> {
        let mut all = self.node.descendants().map(|node| Self { node, ..self });
        all.find(|it| names.contains(&it.name()))
    }

    pub fn attribute(self, name: &'static str) -> Option<&'a str> {
        self.marked(Part::Attribute(name)).node.attribute(name)
    }

    /// An attribute of a child.
    pub fn attribute_of(self, child: &str, name: &'static str) -> Option<&'a str> {
        self.child(child)?.attribute(name)
    }

    /// Reads the attribute only if it has one of these values.
    pub fn allow(self, name: &'static str, values: &[&str]) -> bool {
        let is_allowed = self.node.attribute(name).is_some_and(|it| values.contains(&it));
        is_allowed && self.attribute(name).is_some()
    }

    pub fn switch(self, name: &'static str) -> Option<bool> {
        let is_on = self.allow(name, &["on", "yes"]);
        (is_on || self.allow(name, &["off", "no"])).then_some(is_on)
    }

    /// For one that means nothing to the guest, or whose loss has been named.
    pub fn ignore(self) {
        self.marked(Part::Whole);
    }

    pub fn ignore_children(self, names: &[&str]) {
        self.elements().filter(|it| names.contains(&it.name())).for_each(Self::ignore);
    }

    pub fn ignore_attributes(self, names: &[&'static str]) {
        names.iter().for_each(|name| _ = self.attribute(name));
    }

    /// A comment may split it. None if it is empty.
    pub fn text(self) -> Option<String> {
        Some(self.whole_text().trim().to_owned()).filter(|it| !it.is_empty())
    }

    pub fn whole_text(self) -> String {
        self.node.children().filter(Node::is_text).flat_map(|it| it.text()).collect()
    }

    pub fn text_of(self, child: &str) -> Option<String> {
        self.child(child)?.text()
    }

    pub fn refusal(self, cause: impl Display) -> Refusal {
        format!("line {}: {cause}", self.node.document().text_pos_at(self.node.range().start).row)
    }

    /// Decimal, or hex after `0x`.
    pub fn parse<T: TryFrom<u64>>(self, text: &str) -> Result<T, Refusal> {
        let (digits, radix) =
            text.trim().strip_prefix("0x").map_or((text.trim(), 10), |it| (it, 16));
        let refusal = |why| self.refusal(format!("<{}> has {text:?}, which is {why}", self.name()));
        let number = u64::from_str_radix(digits, radix).map_err(|_| refusal("no whole number"))?;
        number.try_into().map_err(|_| refusal("too many"))
    }

    pub fn number<T: TryFrom<u64>>(self, name: &'static str) -> Result<Option<T>, Refusal> {
        self.attribute(name).map(|text| self.parse(text)).transpose()
    }

    pub fn number_of<T: TryFrom<u64>>(
        self,
        child: &str,
        name: &'static str,
    ) -> Result<Option<T>, Refusal> {
        self.child(child).map_or(Ok(None), |child| child.number(name))
    }

    /// Its `<address>`, if that is of this type.
    pub fn address(self, kind: &str) -> Option<Self> {
        self.child("address").filter(|it| it.allow("type", &[kind]))
    }

    /// libvirt takes one that is all zero for none.
    pub fn pci_address(self) -> Result<Option<PciAddress>, Refusal> {
        let Some(node) = self.address("pci") else { return Ok(None) };
        let part = |name| node.number::<u8>(name).map(Option::unwrap_or_default);
        let (bus, slot, function) = (part("bus")?, part("slot")?, part("function")?);
        if part("domain")? != 0 || slot > 31 || function > 7 {
            return Err(node.refusal("there is no such PCI address"));
        }
        let is_multifunction = node.switch("multifunction") == Some(true);
        let address = PciAddress { bus, slot, function, is_multifunction };
        Ok(Some(address).filter(|_| (bus, slot, function) != (0, 0, 0)))
    }

    /// Like `<tpm model='tpm-crb'>`.
    pub fn tag(self) -> String {
        let is_telling = |name| ["type", "model", "mode", "name"].contains(&name);
        let telling = self.node.attributes().filter(|it| is_telling(it.name()));
        let attributes: String =
            telling.map(|it| format!(" {}='{}'", it.name(), it.value())).collect();
        let name = self.node.tag_name();
        let prefix = name.namespace().and_then(|uri| self.node.lookup_prefix(uri));
        format!(
            "<{}{}{attributes}>",
            prefix.map(|it| format!("{it}:")).unwrap_or_default(),
            name.name()
        )
    }

    /// The outermost parts of it that nothing has read.
    pub fn unread(self) -> Vec<Unread<'a>> {
        let marks = self.marks.0.borrow();
        let has = |part| marks.get(&self.node.id()).is_some_and(|all| all.contains(&part));
        if has(Part::Whole) {
            return Vec::new();
        } else if !has(Part::Itself) {
            return vec![Unread(self, None)];
        }
        let unread = self
            .node
            .attributes()
            .filter(|it| it.namespace().is_some() || !has(Part::Attribute(it.name())));
        let unread = unread.map(|it| Unread(self, Some((it.name(), it.value()))));
        unread.chain(self.elements().flat_map(Self::unread)).collect()
    }
}
