//! Finds the messages within an envelope, without reading them.
//!
//! **Invariant: whatever looks like a message is a part of its own, or the whole file is refused.** So a message's end
//! is found by its tags alone. No tag can hold a `<`, and hence no stray quote or `&` reaches into the next message.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::error::Error;
use std::ops::Range;

use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};

use super::NAMESPACE;
use super::tree::MAX_DEPTH;

pub const MAX_MESSAGES: usize = 50_000;
/// Each message gets a copy of the envelope's declarations that it uses.
pub const MAX_SCOPE_BYTES: usize = 1 << 10;
/// What the `Document`s of a bank hold.
const BODIES: [&str; 3] = ["SctiesSttlmTxInstr", "SctiesTxCxlReq", "SctiesSttlmCondsModReq"];
/// Comments and the like, within which a `<` begins no tag.
const SECTIONS: [(&str, &str); 3] = [("<!--", "-->"), ("<![CDATA[", "]]>"), ("<?", "?>")];

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Header,
    Document,
    /// A message that has no `Document` around it, or that is given as text.
    Stray,
    /// An element like those that hold the other messages, with something else in it.
    Other,
}

pub struct Part {
    pub kind: Kind,
    pub span: Range<usize>,
    /// The declarations of namespaces that it inherits. It is `None` if they are too long.
    pub scope: Option<String>,
    /// An XML declaration before it names another encoding than UTF-8 or UTF-16.
    pub is_in_other_encoding: bool,
}

/// In their order. The error says where the envelope is broken, and how.
pub fn parts(text: &str) -> std::result::Result<Vec<Part>, (usize, String)> {
    let mut finder = Finder { text, ..Finder::default() };
    finder.run().map_err(|why| (finder.at, why.to_string()))?;
    Ok(finder.parts)
}

/// An element of the envelope that has begun.
struct Open<'a> {
    name: &'a str,
    start: usize,
    content_start: usize,
    /// The prefixes that it declares.
    prefixes: Vec<String>,
    namespace: u64,
    is_like_message: bool,
    /// How many parts and documents came before it.
    before: (usize, usize),
}

#[derive(Default)]
struct Finder<'a> {
    text: &'a str,
    at: usize,
    has_root: bool,
    is_in_other_encoding: bool,
    open: Vec<Open<'a>>,
    /// By prefix, with the innermost last. Each has a number that tells it from another namespace.
    namespaces: HashMap<String, Vec<(String, u64)>>,
    /// Where each kind of section was last found to end, so that no stretch is searched twice.
    section_ends: [usize; 3],
    parts: Vec<Part>,
    documents: usize,
    /// The depth and the name of each element that holds a document.
    holders: HashSet<(usize, &'a str)>,
    /// Those of the outermost elements that hold something else, and where they begin.
    others: Vec<((usize, &'a str), usize)>,
}

/// The name with which a text begins.
fn name_in(text: &str) -> &str {
    let end = text.bytes().position(|it| it.is_ascii_whitespace() || b"/><&".contains(&it));
    &text[..end.unwrap_or(text.len())]
}

/// The prefix of a name, which may be empty, and the rest.
fn halves(name: &str) -> (&str, &str) {
    name.split_once(':').unwrap_or(("", name))
}

fn kind_of(name: &str) -> Option<Kind> {
    match halves(name).1 {
        "AppHdr" => Some(Kind::Header),
        "Document" => Some(Kind::Document),
        _ => None,
    }
}

/// ISO's own envelopes and headers have namespaces like those of its messages.
fn is_of_message(namespace: &str) -> bool {
    let definition = namespace.strip_prefix(NAMESPACE).and_then(|it| it.split('.').next());
    definition.is_some_and(|it| !it.ends_with("head") && !it.ends_with("nvlp"))
}

impl<'a> Finder<'a> {
    fn run(&mut self) -> Result<()> {
        let text = self.text;
        while let Some(length) = text[self.at..].find('<') {
            self.pass_text(self.at + length)?;
            let name = name_in(&text[self.at + 1..]);
            self.at = match kind_of(name) {
                Some(kind) => self.add_message(kind, name)?,
                None => self.pass_markup(name)?,
            };
        }
        self.pass_text(text.len())?;
        if !self.open.is_empty() {
            Err("it ends inside its envelope")?;
        }
        for (place, start) in std::mem::take(&mut self.others) {
            if self.holders.contains(&place) {
                self.add(Kind::Other, start..start, None)?;
            }
        }
        self.parts.sort_by_key(|it| it.span.start);
        Ok(())
    }

    fn add(&mut self, kind: Kind, span: Range<usize>, scope: Option<String>) -> Result<()> {
        if self.parts.len() == 2 * MAX_MESSAGES {
            Err(format!("a file has at most {MAX_MESSAGES} messages"))?;
        }
        self.documents += usize::from(kind == Kind::Document);
        let is_in_other_encoding = self.is_in_other_encoding;
        self.parts.push(Part { kind, span, scope, is_in_other_encoding });
        Ok(())
    }

    /// Text may be a message that its writer has escaped, or put within CDATA.
    fn pass_text(&mut self, end: usize) -> Result<()> {
        let (span, is_message) =
            (self.at..end, |it: &str| halves(it).1 == "Document" || BODIES.contains(&halves(it).1));
        let has_tag = |opening| {
            self.text[span.clone()].split(opening).skip(1).any(|it| is_message(name_in(it)))
        };
        if self.text[span.clone()].contains(['<', '&'])
            && ["<", "&lt;", "&#60;", "&#x3c;", "&#x3C;"].into_iter().any(has_tag)
        {
            self.add(Kind::Stray, span, None)?;
        }
        self.at = end;
        Ok(())
    }

    /// Returns where the envelope's next tag, comment or the like ends.
    fn pass_markup(&mut self, name: &'a str) -> Result<usize> {
        let mut reader = Reader::from_str(&self.text[self.at..]);
        reader.config_mut().allow_unmatched_ends = true;
        let event = reader.read_event()?;
        let end = self.at + reader.buffer_position() as usize;
        match event {
            Event::Start(tag) | Event::Empty(tag) if tag.contains(&b'<') => {
                Err("a tag of the envelope is not closed")?;
            }
            Event::Start(tag) => self.enter(name, &tag, end)?,
            Event::Empty(tag) => {
                self.enter(name, &tag, end).and_then(|()| self.leave(name, end))?
            }
            Event::End(tag) => self.leave(str::from_utf8(tag.name().as_ref())?, self.at)?,
            Event::CData(_) => self.pass_text(end)?,
            Event::Decl(declaration) => {
                let encoding = declaration.encoding().transpose()?;
                self.is_in_other_encoding =
                    encoding.is_some_and(|it| !it.to_ascii_uppercase().starts_with(b"UTF"));
            }
            Event::DocType(_) => Err("a DOCTYPE is not allowed")?,
            _ => {}
        }
        Ok(end)
    }

    fn check_one_root(&mut self) -> Result<()> {
        if self.open.is_empty() && std::mem::replace(&mut self.has_root, true) {
            Err("a second root begins, and all messages must be within one")?;
        }
        Ok(())
    }

    fn enter(&mut self, name: &'a str, tag: &BytesStart, content_start: usize) -> Result<()> {
        self.check_one_root()?;
        if self.open.len() == MAX_DEPTH {
            Err(format!("the envelope is more than {MAX_DEPTH} elements deep"))?;
        }
        let mut prefixes = Vec::new();
        for attribute in tag.attributes().with_checks(false) {
            let attribute = attribute?;
            if attribute.key.as_namespace_binding().is_some() {
                let prefix = str::from_utf8(attribute.key.as_ref())?.get(6..).unwrap_or_default();
                let value = str::from_utf8(&attribute.value)?.replace('"', "&quot;");
                let number = crate::state::digest(&value);
                self.namespaces.entry(prefix.into()).or_default().push((value, number));
                prefixes.push(prefix.into());
            }
        }
        let (prefix, local) = halves(name);
        let own = self.namespaces.get(prefix).and_then(|it| it.last());
        let namespace = own.map_or(0, |it| it.1);
        // A default that is declared further out is inherited by the envelope's own elements too.
        let is_chosen = !prefix.is_empty() || prefixes.iter().any(String::is_empty);
        let is_new = is_chosen && self.open.last().is_some_and(|it| it.namespace != namespace);
        self.open.push(Open {
            name,
            start: self.at,
            content_start,
            prefixes,
            namespace,
            is_like_message: BODIES.contains(&local)
                || is_new && own.is_some_and(|it| is_of_message(&it.0)),
            before: (self.parts.len(), self.documents),
        });
        Ok(())
    }

    fn leave(&mut self, name: &str, content_end: usize) -> Result<()> {
        let open = self.open.pop().filter(|it| it.name == name);
        let open = open.ok_or("an element ends that is not the last to have begun")?;
        for prefix in &open.prefixes {
            self.namespaces.get_mut(prefix).map(Vec::pop);
        }
        let place = (self.open.len(), open.name);
        if open.before.1 < self.documents {
            self.holders.insert(place);
        } else if open.before.0 == self.parts.len() {
            self.others.truncate(self.others.partition_point(|it| it.1 < open.start));
            let content = &self.text[open.content_start..content_end];
            if open.is_like_message && content.contains('<') {
                self.add(Kind::Stray, open.start..content_end, None)?;
            } else if !content.trim_ascii().is_empty() {
                self.others.push((place, open.start));
            }
        }
        Ok(())
    }

    /// Returns where the header or the document ends. One that is never closed ends with the element around it,
    /// or else where the next begins. Only `SplmtryData` can hold another.
    fn add_message(&mut self, kind: Kind, own_name: &str) -> Result<usize> {
        self.check_one_root()?;
        let (text, around) = (self.text, self.open.last().map(|it| it.name));
        let (mut next, mut prefixes, mut outer_end) = (self.at, BTreeSet::from([""]), None);
        let (mut is_in_supplement, mut nested) = (false, 0_usize);
        let end = loop {
            let Some(at) = text[next..].find('<').map(|it| next + it) else {
                break outer_end.ok_or("a message is never closed")?;
            };
            if let Some(end) = self.end_of_section(at, own_name)? {
                next = end;
                continue;
            }
            next = at + 1;
            let is_end = text[next..].starts_with('/');
            let name = name_in(&text[next + usize::from(is_end)..]);
            let tag_end = || match text[next..].find(['<', '>']) {
                Some(length) => next + length + usize::from(text[next + length..].starts_with('>')),
                None => text.len(),
            };
            let is_empty = || text[at..tag_end()].ends_with("/>");
            match (is_end, kind_of(name)) {
                (false, Some(_)) if at == self.at && is_empty() => {
                    prefixes.insert(halves(name).0);
                    break tag_end();
                }
                (false, Some(_)) if at == self.at => {}
                (false, Some(_)) if !is_in_supplement => break outer_end.unwrap_or(at),
                (false, Some(_)) => {
                    if outer_end.is_some() {
                        Err("a message's SplmtryData is never closed")?;
                    }
                    nested += usize::from(!is_empty());
                }
                (true, Some(_)) if nested > 0 => nested -= 1,
                (true, Some(_)) => break tag_end(),
                (_, None) if nested > 0 => {}
                (_, None) if halves(name).1 == "SplmtryData" => {
                    is_in_supplement = !is_end && !is_empty();
                }
                (true, None) if Some(name) == around => _ = outer_end.get_or_insert(at),
                (_, None) => {}
            }
            if name.contains(':') {
                prefixes.insert(halves(name).0);
            }
        };
        if is_in_supplement && outer_end == Some(end) {
            Err("a message's SplmtryData is never closed")?;
        }
        self.add(kind, self.at..end, self.scope_of(&prefixes)).map(|()| end)
    }

    /// If a section begins here and ends at all, this is where.
    fn end_of_section(&mut self, at: usize, message: &str) -> Result<Option<usize>> {
        let text = self.text;
        let Some(kind) = SECTIONS.iter().position(|it| text[at..].starts_with(it.0)) else {
            return Ok(None);
        };
        let ((opening, closing), end) = (SECTIONS[kind], &mut self.section_ends[kind]);
        let content = at + opening.len();
        if *end < content {
            *end = text[content..].find(closing).map_or(usize::MAX, |it| content + it);
        }
        let Some(section) = text.get(content..*end) else { return Ok(None) };
        if let Some((before, _)) = section.split_once(&format!("</{message}"))
            && !before.contains(&format!("<{message}"))
        {
            Err(format!("a message has a `{opening}` that reaches past its end"))?;
        }
        Ok(Some(*end + closing.len()))
    }

    fn scope_of(&self, prefixes: &BTreeSet<&str>) -> Option<String> {
        let mut scope = String::new();
        for prefix in prefixes {
            if let Some((value, _)) = self.namespaces.get(*prefix).and_then(|it| it.last()) {
                if scope.len() + prefix.len() + value.len() > MAX_SCOPE_BYTES {
                    return None;
                }
                let colon = if prefix.is_empty() { "" } else { ":" };
                scope += &format!(" xmlns{colon}{prefix}=\"{value}\"");
            }
        }
        Some(scope)
    }
}
