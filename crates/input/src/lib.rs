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
#[error("its encoding is neither UTF-8, nor UTF-16 with a byte order mark")]
pub struct BadEncoding;

impl From<BadEncoding> for io::Error {
    fn from(error: BadEncoding) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// No other encoding is guessed at, since a wrong guess would change a memo.
pub fn decode(bytes: &[u8]) -> Result<Cow<'_, str>, BadEncoding> {
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
    if has_errors { Err(BadEncoding) } else { Ok(text) }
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
            assert_eq!(decode(bytes), Err(BadEncoding));
            io::read_to_string(decoding(bytes)).unwrap_err();
        }
    }
}
