//! XML as a tree that remembers which of its elements have been read, so that none is dropped unseen.

use std::cell::Cell;

use quick_xml::events::{BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};

pub const MAX_DEPTH: usize = 32;

#[derive(Debug, Default)]
pub struct Element {
    pub name: String,
    /// It is `None` if the element is in its parent's namespace.
    pub namespace: Option<String>,
    pub children: Vec<Element>,
    /// `Ccy` is the only attribute that ISO's messages have.
    pub currency: Option<String>,
    text: String,
    reading: Cell<Reading>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Reading {
    #[default]
    Unread,
    Entered,
    Text,
    Whole,
}

pub fn is_xml_char(letter: char) -> bool {
    matches!(letter, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..)
}

impl Element {
    /// The error is a sentence for the sender.
    pub fn parse(text: &str) -> Result<Self, String> {
        let mut reader = NsReader::from_str(text);
        reader.config_mut().expand_empty_elements = true;
        Self::build(&mut reader, text.is_ascii()).map_err(|why| {
            let read = text.bytes().take(reader.buffer_position() as usize);
            format!("Line {}: {why}", 1 + read.filter(|it| *it == b'\n').count())
        })
    }

    fn build(
        reader: &mut NsReader<&[u8]>,
        is_ascii: bool,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let (mut current, mut parents) = (Self::default(), Vec::<Self>::new());
        loop {
            match reader.read_resolved_event()? {
                (ResolveResult::Unknown(_), _) => Err("a prefix has no namespace")?,
                (_, Event::Start(_)) if parents.len() == MAX_DEPTH => {
                    Err(format!("elements are nested more than {MAX_DEPTH} deep"))?;
                }
                (namespace, Event::Start(start)) => {
                    let own = match &namespace {
                        ResolveResult::Bound(it) => str::from_utf8(it.as_ref())?,
                        _ => "",
                    };
                    parents.push(std::mem::replace(&mut current, Self::opened_by(&start)?));
                    let inherited = parents.iter().rev().find_map(|it| it.namespace.as_deref());
                    current.namespace = (inherited != Some(own)).then(|| own.to_owned());
                }
                (_, Event::End(_)) => {
                    if !current.text.chars().all(is_xml_char) {
                        Err("it has a character that XML forbids")?;
                    }
                    let parent = parents.pop().ok_or("an element ends that never began")?;
                    let child = std::mem::replace(&mut current, parent);
                    current.children.push(child);
                }
                (_, Event::Text(text)) => current.text += &text.xml10_content()?,
                (_, Event::CData(text)) => current.text += &text.xml10_content()?,
                (_, Event::GeneralRef(name)) => match name.resolve_char_ref()? {
                    Some(letter) => current.text.push(letter),
                    None => {
                        let known = quick_xml::escape::resolve_xml_entity(&name.decode()?);
                        current.text +=
                            known.ok_or("it uses an entity that XML does not define")?;
                    }
                },
                (_, Event::DocType(_)) => Err("a DOCTYPE is not allowed")?,
                (_, Event::Decl(declaration)) => {
                    let name = declaration.encoding().transpose()?;
                    if !is_ascii
                        && name.is_some_and(|it| !it.to_ascii_uppercase().starts_with(b"UTF"))
                    {
                        Err("its encoding must be UTF-8")?;
                    }
                }
                (_, Event::Eof) => break,
                (_, Event::Comment(_) | Event::PI(_) | Event::Empty(_)) => {}
            }
        }
        if !parents.is_empty() {
            Err(format!("it ends inside {}", current.name))?;
        }
        let is_one_element = current.children.len() == 1 && current.text.trim_ascii().is_empty();
        let root = current.children.pop().filter(|_| is_one_element);
        Ok(root.ok_or("it is not XML with exactly one root element")?)
    }

    fn opened_by(start: &BytesStart) -> Result<Self, Box<dyn std::error::Error>> {
        let mut currency = None;
        for attribute in start.attributes() {
            let attribute = attribute?;
            if attribute.key.as_ref() == b"Ccy" {
                currency = Some(attribute.normalized_value(XmlVersion::Implicit1_0)?.into_owned());
            }
        }
        let name = str::from_utf8(start.local_name().as_ref())?.to_owned();
        Ok(Self { name, currency, ..Self::default() })
    }

    fn mark(&self, reading: Reading) -> &Self {
        self.reading.set(self.reading.get().max(reading));
        self
    }

    pub fn all<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a Self> {
        let named =
            self.children.iter().filter(move |it| it.name == name && it.namespace.is_none());
        named.map(|it| it.mark(Reading::Entered))
    }

    /// The first element at a path such as `TradDtls/SttlmDt`. A second one stays unread.
    pub fn at(&self, path: &str) -> Option<&Self> {
        path.split('/').try_fold(self, |parent, name| parent.all(name).next())
    }

    /// A text exactly as it was written.
    pub fn text(&self, path: &str) -> Option<&str> {
        Some(&self.at(path)?.mark(Reading::Text).text)
    }

    /// A code, a name, a number or a date, around which white space means nothing.
    pub fn token(&self, path: &str) -> Option<&str> {
        self.text(path).map(str::trim_ascii)
    }

    /// Passes over the children with these names, which change no terms.
    pub fn pass_over(&self, names: &str) {
        for child in names.split(' ').flat_map(|name| self.all(name)) {
            child.mark(Reading::Whole);
        }
    }

    /// Passes over each such child that has one of these values, which ask for what the ledger does anyway.
    pub fn allow(&self, name: &str, field: &str, values: &[&str]) {
        for child in self.all(name) {
            if !child.token(field).is_some_and(|it| values.contains(&it)) {
                child.reading.set(Reading::Unread);
            }
        }
    }

    /// The path of the first thing below this element that has been neither read nor passed over.
    pub fn unread(&self) -> Option<String> {
        self.children.iter().enumerate().find_map(|(index, child)| {
            let name = &child.name;
            match child.reading.get() {
                Reading::Whole => None,
                Reading::Unread if self.children[..index].iter().any(|it| it.name == *name) => {
                    Some(format!("{name} (repeated)"))
                }
                Reading::Unread => Some(name.clone()),
                Reading::Entered if !child.text.trim_ascii().is_empty() => {
                    Some(format!("{name} (as text)"))
                }
                _ => child.unread().map(|below| format!("{name}/{below}")),
            }
        })
    }
}
