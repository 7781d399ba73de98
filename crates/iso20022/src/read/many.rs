//! Cuts a file of many messages into its messages, so that each is read, and may be refused, by itself.
//!
//! Only the envelope must be sound here. An `AppHdr` belongs to the `Document` that follows it.

use std::error::Error;
use std::ops::Range;

use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};

use super::tree::MAX_DEPTH;

pub const MAX_FILE_BYTES: usize = 32 << 20;
const MAX_MESSAGES: usize = 50_000;
/// Each message gets a copy of the envelope's declarations.
const MAX_DECLARATION_BYTES: usize = 1 << 10;

#[derive(Debug)]
pub struct Piece {
    /// Where it begins in the file.
    pub line: usize,
    /// It is a whole file of one message, whose lines count from that one.
    pub xml: String,
}

/// The error is a sentence for the sender.
pub fn split(text: &str) -> Result<Vec<Piece>, String> {
    // The reader would pass over a second byte order mark, and leave it out of its positions.
    let text = text.trim_start_matches('\u{feff}');
    let mut reader = Reader::from_str(text);
    // A message's own tags are checked when it is read.
    (reader.config_mut().check_end_names, reader.config_mut().allow_unmatched_ends) = (false, true);
    reader.config_mut().expand_empty_elements = true;
    let mut cutter = Cutter { text, ..Cutter::default() };
    match cutter.cut(&mut reader) {
        Ok(()) => Ok(cutter.pieces),
        Err(why) => Err(format!(
            "Line {}: {why}, so no message of the file is taken",
            cutter.line_at(cutter.at)
        )),
    }
}

#[derive(Default)]
struct Cutter<'a> {
    text: &'a str,
    /// Where the last event began.
    at: usize,
    /// So many line feeds are before that place.
    counted: (usize, usize),
    prolog: &'a str,
    /// The name of each open element of the envelope, and its declarations of namespaces.
    open: Vec<(Vec<u8>, String)>,
    header: Option<Piece>,
    pieces: Vec<Piece>,
}

impl Cutter<'_> {
    fn cut(&mut self, reader: &mut Reader<&[u8]>) -> Result<(), Box<dyn Error>> {
        let mut has_root = false;
        loop {
            self.at = reader.buffer_position() as usize;
            match reader.read_event()? {
                Event::Start(_)
                    if self.open.is_empty() && std::mem::replace(&mut has_root, true) =>
                {
                    Err("a second root begins, and all messages must be within one")?;
                }
                Event::Start(start)
                    if matches!(start.local_name().as_ref(), b"AppHdr" | b"Document") =>
                {
                    reader.read_to_end(start.name())?;
                    let is_header = start.local_name().as_ref() == b"AppHdr";
                    self.add(self.at..reader.buffer_position() as usize, is_header)?;
                }
                Event::Start(start) => self.enter(&start)?,
                Event::End(end) if self.open.pop().is_none_or(|it| it.0 != end.name().as_ref()) => {
                    Err("an element ends that is not the last to have begun")?;
                }
                Event::Decl(_) => {
                    self.prolog = &self.text[self.at..reader.buffer_position() as usize]
                }
                Event::DocType(_) => Err("a DOCTYPE is not allowed")?,
                Event::Eof if !self.open.is_empty() => Err("it ends inside its envelope")?,
                Event::Eof if self.header.is_some() => {
                    Err("the last AppHdr has no Document after it")?
                }
                Event::Eof => return Ok(()),
                _ => {}
            }
        }
    }

    fn enter(&mut self, start: &BytesStart) -> Result<(), Box<dyn Error>> {
        let mut declarations = String::new();
        for attribute in start.attributes() {
            let attribute = attribute?;
            if attribute.key.as_namespace_binding().is_some() {
                let (key, value) =
                    (str::from_utf8(attribute.key.as_ref())?, str::from_utf8(&attribute.value)?);
                declarations += &format!(" {key}=\"{}\"", value.replace('"', "&quot;"));
            }
        }
        self.open.push((start.name().as_ref().to_vec(), declarations));
        let declared = self.prolog.len() + self.open.iter().map(|it| it.1.len()).sum::<usize>();
        if self.open.len() > MAX_DEPTH || declared > MAX_DECLARATION_BYTES {
            Err("the envelope is too deep, or declares too many namespaces")?;
        }
        Ok(())
    }

    fn add(&mut self, span: Range<usize>, is_header: bool) -> Result<(), String> {
        let scopes = || self.open.iter().map(|it| &it.1).filter(|it| !it.is_empty());
        let mut xml = String::from_iter(scopes().map(|it| format!("<Scope{it}>")));
        xml += &self.text[span.clone()];
        xml.extend(scopes().map(|_| "</Scope>"));
        let piece = Piece { line: self.line_at(span.start), xml };
        let (line, content) = match self.header.take() {
            Some(_) if is_header => return Err("an AppHdr follows another".into()),
            None if is_header => {
                self.header = Some(piece);
                return Ok(());
            }
            None => (piece.line, piece.xml),
            Some(Piece { line, xml }) => {
                let between = "\n"
                    .repeat(piece.line - line - xml.matches('\n').count().min(piece.line - line));
                (line, xml + &between + &piece.xml)
            }
        };
        if self.pieces.len() == MAX_MESSAGES {
            return Err(format!("a file has at most {MAX_MESSAGES} messages"));
        }
        self.pieces
            .push(Piece { line, xml: format!("{}<Message>{content}</Message>", self.prolog) });
        Ok(())
    }

    /// It is never asked about an earlier place than before.
    fn line_at(&mut self, place: usize) -> usize {
        let (feeds, from) = self.counted;
        let feeds =
            feeds + self.text.as_bytes()[from..place].iter().filter(|it| **it == b'\n').count();
        self.counted = (feeds, place);
        feeds + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read::read_text;

    const SELL: &str = include_str!("../../../../examples/iso20022/sell.xml");

    fn message() -> &'static str {
        SELL.split_once('\n').unwrap().1
    }

    #[test]
    fn each_message_reads_as_it_would_alone_and_a_broken_one_costs_no_other() {
        let broken = message().replace("</TxId>", "</TxID>");
        let namespace = r#" xmlns="urn:iso:std:iso:20022:tech:xsd:sese.023.001.11""#;
        let inheriting = message().replace(namespace, "");
        let pieces =
            split(&format!("<Xchg{namespace}>\n{}{broken}{inheriting}</Xchg>", message())).unwrap();
        let [first, second, third] = &pieces[..] else { panic!("{pieces:?}") };
        assert_eq!(
            [read_text(&first.xml), read_text(&third.xml)],
            [read_text(SELL), read_text(SELL)]
        );
        assert!(read_text(SELL).is_ok());
        assert_eq!(second.line, 3 + message().lines().count());
        assert!(read_text(&second.xml).unwrap_err().why.starts_with("Line 10: "));
    }

    #[test]
    fn a_second_byte_order_mark_shifts_no_cut() {
        let pieces = split("\u{feff}<All>éé<Document>éé</Document></All>").unwrap();
        assert_eq!(pieces[0].xml, "<Message><Document>éé</Document></Message>");
    }

    #[test]
    fn a_document_within_a_message_is_no_message_of_its_own() {
        let nested = "<All><Document><SplmtryData><Document/></SplmtryData></Document></All>";
        assert_eq!(split(nested).unwrap().len(), 1);
    }

    #[test]
    fn a_file_is_refused_whole_if_it_is_cut_short_or_its_headers_cannot_be_told_apart() {
        let whole = format!("<All>{0}{0}</All>", message());
        assert!((1..whole.len()).all(|length| split(&whole[..length]).is_err()));
        for unfit in [
            "<All><Document/><AppHdr/><Document/><AppHdr/></All>",
            "<All><AppHdr/><AppHdr/><Document/></All>",
            "<All><Document><Document/></All>",
            "<Document/><Document/>",
        ] {
            assert!(split(unfit).is_err(), "{unfit}");
        }
    }
}
