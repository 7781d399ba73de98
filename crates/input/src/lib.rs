//! Everything that a user saves or sends as text is read through this crate.
//!
//! Windows editors and shells save text as UTF-8 with a byte order mark, or as UTF-16. A file means
//! the same in each of them.

pub mod csv;
pub mod json;
pub mod number;

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its encoding is neither UTF-8, nor UTF-16 with a byte order mark, as line {line} shows")]
pub struct BadEncoding {
    /// The first that is no text, counted from 1.
    pub line: u64,
}

impl From<BadEncoding> for io::Error {
    fn from(error: BadEncoding) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// No other encoding is guessed at, since a wrong guess would change a memo.
pub fn decode(bytes: &[u8]) -> Result<Cow<'_, str>, BadEncoding> {
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
    if !has_errors {
        return Ok(text);
    }
    let mut sound = String::with_capacity(text.len() + 4);
    let mut decoder = encoding_rs::UTF_8.new_decoder();
    _ = decoder.decode_to_string_without_replacement(bytes, &mut sound, true);
    Err(BadEncoding { line: with_line_feeds(&sound).split(|it| *it == b'\n').count() as u64 })
}

/// Makes a line feed of each carriage return that ends a line by itself, as on an old Mac.
fn with_line_feeds(text: &str) -> Vec<u8> {
    let next = text.bytes().skip(1).chain([0]);
    text.bytes()
        .zip(next)
        .map(|it| if it.0 == b'\r' && it.1 != b'\n' { b'\n' } else { it.0 })
        .collect()
}

/// This is for a list whose sound lines must count even if another is damaged.
pub fn decode_lossy(bytes: &[u8]) -> Cow<'_, str> {
    encoding_rs::UTF_8.decode(bytes).0
}

/// Reads and [decodes](decode) a whole file.
pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    read_all(File::open(path)?)
}

/// Reads a source to its end, and [decodes](decode) it.
pub fn read_all(mut source: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes)?;
    Ok(decode(&bytes)?.into_owned())
}

/// Yields as UTF-8 a text that is too large to hold. Bytes that claim to be UTF-8 already pass
/// unchecked, so that their parser can name the line of a bad one.
pub fn decoding(source: impl Read) -> impl Read {
    encoding_rs_io::DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true)
        .build(source)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_reads_the_same_however_an_editor_has_saved_it() {
        let text = "Zürich → 東京 💶\r\n";
        let marked = format!("\u{feff}{text}");
        let little = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        let big = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_be_bytes));
        for bytes in [text.as_bytes(), marked.as_bytes(), &little, &big] {
            assert_eq!(decode(bytes).unwrap(), text);
            assert_eq!(io::read_to_string(decoding(bytes)).unwrap(), text);
        }
    }

    #[test]
    fn a_letter_in_another_encoding_is_never_replaced() {
        for bytes in [&b"Z\xfcrich"[..], b"\xef\xbb\xbfZ\xfcrich"] {
            assert_eq!(decode(bytes), Err(BadEncoding { line: 1 }));
            io::read_to_string(decoding(bytes)).unwrap_err();
        }
        let half_a_pair = b"\xff\xfea\0\n\0\n\0\x3d\xd8b\0";
        for bytes in [&b"\xef\xbf\xbd\r\n\r\n\xfc\n\xfc"[..], b"a\rb\r\xc3", half_a_pair] {
            assert_eq!(decode(bytes), Err(BadEncoding { line: 3 }));
        }
    }
}
