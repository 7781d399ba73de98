//! Cuts a file of many messages into its messages, so that each is read, and may be refused, by itself.
//!
//! Only the envelope must be sound here. An `AppHdr` belongs to the `Document` that follows it.

use super::envelope::{self, Kind, MAX_MESSAGES, MAX_SCOPE_BYTES, Part};
use super::{Unreadable, read_text};

pub const MAX_FILE_BYTES: usize = 32 << 20;
pub(super) const NO_DOCUMENT: &str = "It is not within an element Document";

#[derive(Debug)]
pub struct Piece {
    /// Where it begins in the file.
    pub line: usize,
    /// It is a whole file of one message, whose lines count from that one.
    pub xml: String,
    /// Why it cannot be read, whatever its XML has.
    fault: Option<String>,
}

impl Piece {
    pub fn text(&self) -> Result<&str, Unreadable> {
        let Some(why) = self.fault.clone() else { return Ok(&self.xml) };
        Err(Unreadable { id: read_text(&self.xml).map_or_else(|it| it.id, |it| it.id), why })
    }
}

/// The error is a sentence for the sender.
pub fn split(text: &str) -> Result<Vec<Piece>, String> {
    // The reader would pass over a second byte order mark, and leave it out of its positions.
    let text = text.trim_start_matches('\u{feff}');
    let mut lines = Lines { text, counted: 0, line: 1 };
    envelope::parts(text).and_then(|parts| pieces(&parts, &mut lines)).map_err(|(at, why)| {
        let line = Lines { text, counted: 0, line: 1 }.at(at);
        format!("Line {line}: {why}, so no message of the file is taken")
    })
}

struct Lines<'a> {
    text: &'a str,
    counted: usize,
    line: usize,
}

impl Lines<'_> {
    /// It is never asked about an earlier place than before.
    fn at(&mut self, place: usize) -> usize {
        let between = &self.text.as_bytes()[self.counted..place];
        (self.counted, self.line) = (place, self.line + feeds_in(between));
        self.line
    }
}

fn feeds_in(text: &[u8]) -> usize {
    text.iter().filter(|it| **it == b'\n').count()
}

fn pieces(parts: &[Part], lines: &mut Lines) -> Result<Vec<Piece>, (usize, String)> {
    let (mut pieces, mut header) = (Vec::new(), None::<(&Part, usize)>);
    for (index, part) in parts.iter().enumerate() {
        let (at, line) = (part.span.start, lines.at(part.span.start));
        let next = parts.get(index + 1).map(|it| it.kind);
        let own_header = match part.kind {
            Kind::Header if header.replace((part, line)).is_some() => {
                return Err((at, "an AppHdr follows another".into()));
            }
            Kind::Header => continue,
            // A document must not lose its header, which may mark it as a copy.
            Kind::Stray | Kind::Other if next.is_some_and(|it| it != Kind::Header) => None,
            _ => header.take(),
        };
        if pieces.len() == MAX_MESSAGES {
            return Err((at, format!("a file has at most {MAX_MESSAGES} messages")));
        }
        pieces.push(piece(lines.text, own_header.into_iter().chain([(part, line)])));
    }
    match header {
        Some((it, _)) => Err((it.span.start, "the last AppHdr has no Document after it".into())),
        None => Ok(pieces),
    }
}

/// Each part comes with its line.
fn piece<'a>(text: &str, parts: impl Iterator<Item = (&'a Part, usize)>) -> Piece {
    let (mut content, mut first_line, mut fault, mut prolog) = (String::new(), None, None, "");
    for (part, line) in parts {
        let reached = *first_line.get_or_insert(line) + feeds_in(content.as_bytes());
        content.extend((reached..line).map(|_| '\n'));
        let own = &text[part.span.clone()];
        match (part.kind, part.scope.as_deref()) {
            (Kind::Stray | Kind::Other, _) => fault = Some(NO_DOCUMENT.into()),
            (_, Some("")) => content += own,
            (_, Some(scope)) => content.extend(["<Scope", scope, ">", own, "</Scope>"]),
            (_, None) => {
                fault = Some(format!("Its namespaces have more than {MAX_SCOPE_BYTES} bytes"));
            }
        }
        if part.is_in_other_encoding {
            prolog = r#"<?xml version="1.0" encoding="other"?>"#;
        }
    }
    let xml = format!("{prolog}<Message>{content}</Message>");
    Piece { line: first_line.unwrap_or_default(), xml, fault }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read::{NAMESPACE, read};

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

    /// For each piece, whether it reads as the example does.
    fn sound(file: &str) -> Vec<bool> {
        let pieces = split(file).unwrap();
        pieces.iter().map(|it| it.text().and_then(read_text) == read_text(SELL)).collect()
    }

    #[test]
    fn no_character_that_is_added_to_a_message_or_left_out_of_it_reaches_another() {
        let good =
            message().replace("</FinInstrmId>", "<Desc>O'Brien's \"A\"; B</Desc></FinInstrmId>");
        let inside =
            good.find("<Document").unwrap() + "<Document ".len()..good.find("</Document>").unwrap();
        for at in inside.filter(|it| good.is_char_boundary(*it)) {
            let added = ["<", "<a b='", "\"", "&", "<!--", "<![CDATA[", "<?", "<SplmtryData>"];
            let bad = added.map(|it| [&good[..at], it, &good[at..]].concat());
            for bad in bad.into_iter().chain([[&good[..at], &good[at + 1..]].concat()]) {
                let read = sound(&format!("<All>{good}{bad}{good}{good}</All>"));
                assert!(matches!(read[..], [true, _, true, true]), "{bad}");
            }
        }
        for end in ["", "</Documnt>", "</Document"] {
            let bad = good.replace("</Document>", end);
            assert_eq!(
                sound(&format!("<All>{bad}{good}{bad}</All>")),
                [false, true, false],
                "{end}"
            );
        }
    }

    #[test]
    fn a_message_without_its_document_is_refused_and_never_taken_for_envelope() {
        let document =
            &SELL[SELL.find("<Document").unwrap()..SELL.find("</RequestPayload").unwrap()];
        let strays = [
            document.replace("Document", "Documnt"),
            "<SctiesSttlmCondsModReq><ReqDtls/></SctiesSttlmCondsModReq>".into(),
            format!("<CdtTrf xmlns='{NAMESPACE}pacs.008.001.08'><Id>1</Id></CdtTrf>"),
            format!("<![CDATA[{document}]]>"),
            document.replace('<', "&lt;").replace('>', "&gt;"),
        ];
        let (good, summary) = (
            message(),
            format!(
                "<Summary><Kind>a;Document</Kind><Count xmlns='{NAMESPACE}sese.023.001.11'>3</Count></Summary>"
            ),
        );
        for stray in &strays {
            assert_eq!(
                sound(&format!("<All>{summary}{good}{stray}{good}</All>")),
                [true, false, true]
            );
            assert!(read(format!("<All>{good}{stray}</All>").as_bytes()).is_err(), "{stray}");
        }
        let headed = split(&format!("<All>{}{good}</All>", good.replace(document, &strays[0])));
        assert_eq!(headed.unwrap()[0].text().unwrap_err().id, read_text(SELL).unwrap().id);
        for content in strays.iter().map(String::as_str).chain(["PERvY3VtZW50Lz4="]) {
            let bare = format!("<RequestPayload>{content}</RequestPayload>");
            assert_eq!(sound(&format!("<All>{bare}{good}</All>")), [false, true], "{content}");
        }
        assert_eq!(read(format!("<All>{summary}{good}</All>").as_bytes()), read_text(SELL));
    }

    #[test]
    fn a_message_gets_only_what_it_uses_of_the_declarations_around_it() {
        let unused =
            String::from_iter((0..500).map(|it| format!(" xmlns:n{it}='{NAMESPACE}{it}'")));
        let (own, long) = (format!("\"{NAMESPACE}sese.023.001.11\""), " ".repeat(200_000));
        let (header, rest) = message().split_once("<Document").unwrap();
        let (document, end) = rest.split_once("</Document>").unwrap();
        let document = document.replace(&format!("xmlns={own}"), "").replace('<', "<s:");
        let good =
            format!("{header}<s:Document{}</s:Document>{end}", document.replace("<s:/", "</s:"));
        let file = format!(
            "<All{unused} xmlns:s={own} xmlns:l='{long}'><?xml version='1.0'{long}?>{good}<l:Document/>{good}</All>"
        );
        assert_eq!(sound(&file), [true, false, true]);
        assert!(split(&file).unwrap().iter().all(|it| it.xml.len() < 2 * SELL.len()));
    }

    #[test]
    fn a_summary_that_inherits_the_messages_namespace_is_no_message() {
        let names = format!("xmlns:e='urn:bank' xmlns='{NAMESPACE}sese.023.001.11'");
        let file = format!("<e:File {names}><Info><Count>1</Count></Info>{}</e:File>", message());
        assert_eq!(sound(&file), [true]);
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
            "<All><Document><SplmtryData><Document/></All>",
            "<All><Document><!-- </Document><Document> --></Document></All>",
            "<All><Item a='><Document/></Item><Item b='><Document/></Item></All>",
            "<Document/><Document/>",
        ] {
            assert!(split(unfit).is_err(), "{unfit}");
        }
    }
}
