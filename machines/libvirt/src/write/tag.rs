//! An element that is being written. Every text and value is escaped.

use std::fmt::{self, Display, Write};

use stillpoint_api::PciAddress;

#[derive(Clone)]
pub struct Tag {
    name: &'static str,
    attributes: String,
    content: String,
}

pub fn tag(name: &'static str) -> Tag {
    Tag { name, attributes: String::new(), content: String::new() }
}

pub fn on_or_off(is_on: bool) -> &'static str {
    if is_on { "on" } else { "off" }
}

pub fn yes_or_no(is_so: bool) -> &'static str {
    if is_so { "yes" } else { "no" }
}

fn escaped(text: impl Display) -> String {
    let escape = |letter: char| match "<>&'\"".contains(letter) || letter.is_control() {
        true => format!("&#{};", u32::from(letter)),
        false => letter.into(),
    };
    text.to_string().chars().map(escape).collect()
}

impl Tag {
    pub fn set(mut self, key: &'static str, value: impl Display) -> Self {
        _ = write!(self.attributes, " {key}='{}'", escaped(value));
        self
    }

    pub fn maybe(self, key: &'static str, value: Option<impl Display>) -> Self {
        value.into_iter().fold(self, |tag, value| tag.set(key, value))
    }

    pub fn text(mut self, text: impl Display) -> Self {
        self.content += &escaped(text);
        self
    }

    pub fn child(self, child: Self) -> Self {
        self.children([child])
    }

    pub fn children(mut self, all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().for_each(|child| _ = write!(self.content, "{child}"));
        self
    }

    /// Leaves out a child that says nothing.
    pub fn filled(self, child: Self) -> Self {
        let is_filled = !(child.attributes.is_empty() && child.content.is_empty());
        self.children(is_filled.then_some(child))
    }

    /// A child with only this text, if there is one.
    pub fn note(self, name: &'static str, text: Option<impl Display>) -> Self {
        self.children(text.map(|text| tag(name).text(text)))
    }

    pub fn at(self, address: Option<PciAddress>) -> Self {
        self.children(address.map(|PciAddress { bus, slot, function, is_multifunction }| {
            let place = tag("address").set("type", "pci").set("bus", bus).set("slot", slot);
            place.set("function", function).maybe("multifunction", is_multifunction.then_some("on"))
        }))
    }
}

impl Display for Tag {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { name, attributes, content } = self;
        write!(out, "<{name}{attributes}>{content}</{name}>")
    }
}
