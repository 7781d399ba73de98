//! A CSV file as spreadsheets save it, read row by row.
//!
//! Its header is the first line that names every required column, between commas, semicolons or tabs.
//! Titles above it, empty rows, spaces around cells and other columns are passed over.

use std::fmt::Display;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use csv::{ByteRecord, ReaderBuilder, Terminator};

/// The header must be within this much of the file's beginning.
const MAX_HEAD_BYTES: u64 = 64 << 10;

/// It is put after the file, where it ends the last row and makes an empty one, unless a quote is still open.
const END: &[u8] = b"\n\x0c\x0c";

/// The first of its names is the one that messages use. A header may have any, in either case.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Column {
    Required(&'static [&'static str]),
    Optional(&'static [&'static str]),
}

impl Column {
    fn names(self) -> &'static [&'static str] {
        let (Self::Required(names) | Self::Optional(names)) = self;
        names
    }

    fn is_called(self, heading: &str) -> bool {
        self.names().iter().any(|name| name.eq_ignore_ascii_case(heading))
    }
}

/// A sentence without its full stop, which names the file, and the line if one is at fault.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CsvError(String);

impl CsvError {
    pub fn new(path: &Path, why: impl Display) -> Self {
        Self(format!("{}: {why}", path.display()))
    }

    pub fn at(path: &Path, line: u64, why: impl Display) -> Self {
        Self(format!("{}, line {line}: {}", path.display(), why.to_string().trim_end_matches('.')))
    }
}

pub struct CsvFile {
    path: PathBuf,
    reader: csv::Reader<Box<dyn Read + Send>>,
    /// Each heading, and the column that it names.
    header: Vec<(String, Option<Column>)>,
    header_line: u64,
    delimiter: u8,
    row: ByteRecord,
}

fn parser(delimiter: u8) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    // A carriage return is left to the trimming of cells, so that the reader's count of lines is exact.
    builder
        .delimiter(delimiter)
        .terminator(Terminator::Any(b'\n'))
        .has_headers(false)
        .flexible(true);
    builder
}

fn text_of(cell: &[u8]) -> String {
    String::from_utf8_lossy(cell).trim().to_owned()
}

impl CsvFile {
    pub fn open(path: &Path, columns: &[Column]) -> Result<Self, CsvError> {
        let unreadable = |error| CsvError::new(path, format!("it cannot be read: {error}"));
        let mut text = BufReader::new(crate::decoding(File::open(path).map_err(unreadable)?));
        let required = || columns.iter().filter(|it| matches!(it, Column::Required(_)));
        let as_header = |line: &[u8], delimiter| {
            let cells = parser(delimiter).from_reader(line).into_byte_records().next()?.ok()?;
            let column = |heading: &str| columns.iter().copied().find(|it| it.is_called(heading));
            let header = Vec::from_iter(cells.iter().map(|it| (text_of(it), column(&text_of(it)))));
            let has = |column: &Column| header.iter().any(|(_, it)| *it == Some(*column));
            required().all(has).then_some((delimiter, header))
        };
        let mut found = None;
        for (number, line) in (1..).zip(text.by_ref().take(MAX_HEAD_BYTES).split(b'\n')) {
            let line = line.map_err(unreadable)?;
            found = b",;\t".iter().find_map(|it| as_header(&line, *it)).map(|it| (number, it));
            if found.is_some() {
                break;
            }
        }
        let Some((header_line, (delimiter, header))) = found else {
            let names = Vec::from_iter(required().map(|it| it.names()[0])).join(",");
            let why =
                format!("no line names the columns. Save it as CSV, with a header such as {names}");
            return Err(CsvError::new(path, why));
        };
        let is_twice = |it: &&Column| header.iter().filter(|(_, of)| *of == Some(**it)).count() > 1;
        if let Some(column) = columns.iter().find(is_twice) {
            let why = format!("two columns give the {}. Rename one", column.names()[0]);
            return Err(CsvError::at(path, header_line, why));
        }
        let rest: Box<dyn Read + Send> = Box::new(text.chain(END));
        let (path, reader) = (path.to_owned(), parser(delimiter).from_reader(rest));
        Ok(Self { path, reader, header, header_line, delimiter, row: ByteRecord::new() })
    }

    /// The headings that name no column. One may be a misspelling, so tell the user.
    pub fn unused_headings(&self) -> Vec<String> {
        let unused = self.header.iter().filter(|(heading, it)| it.is_none() && !heading.is_empty());
        unused.map(|(heading, _)| heading.escape_debug().to_string()).collect()
    }

    pub fn has(&self, column: Column) -> bool {
        self.place_of(column).is_some()
    }

    fn place_of(&self, column: Column) -> Option<usize> {
        self.header.iter().position(|(_, it)| *it == Some(column))
    }

    /// Moves on to the next row that is not empty. Returns false at the end of the file.
    pub fn advance(&mut self) -> Result<bool, CsvError> {
        loop {
            let read = self.reader.read_byte_record(&mut self.row);
            if !read.map_err(|error| self.error(error))? {
                return Ok(false);
            }
            if self.row.as_slice().ends_with(END) {
                return Err(self.error("a quote is never closed"));
            }
            let filled = self.row.iter().enumerate().filter(|(_, it)| !it.trim_ascii().is_empty());
            // In a row that is too long, a cell that is passed over may be the rest of a number.
            let is_too_long = self.row.len() > self.header.len();
            let may_end_at = |last: usize| {
                self.header.get(last).is_some_and(|it| it.1.is_some() || !is_too_long)
            };
            match filled.map(|(place, _)| place).max() {
                None => {}
                Some(last) if may_end_at(last) => return Ok(true),
                Some(_) => {
                    return Err(self.error("it has more cells than the header. Put quotes around a cell that has the separator in it"));
                }
            }
        }
    }

    /// Where the present row begins, counted from 1.
    pub fn line(&self) -> u64 {
        let within = self.row.as_slice().iter().filter(|byte| **byte == b'\n').count() as u64;
        // A quote that is never closed takes the row's own end with it.
        let end = u64::from(!self.row.as_slice().ends_with(END));
        (self.header_line + self.reader.position().line()).saturating_sub(within + end)
    }

    pub fn error(&self, why: impl Display) -> CsvError {
        CsvError::at(&self.path, self.line(), why)
    }

    /// Reads a cell of the present row. It gives `None` if the cell is empty, or the file lacks the column.
    pub fn cell_with<T, E: Display>(
        &self,
        column: Column,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>, CsvError> {
        let text =
            text_of(self.place_of(column).and_then(|it| self.row.get(it)).unwrap_or_default());
        let wrong = |why| {
            let shown = String::from_iter(text.chars().take(70));
            self.error(format!("the {} {shown:?} cannot be read. {why}", column.names()[0]))
        };
        (!text.is_empty()).then(|| parse(&text).map_err(wrong)).transpose()
    }

    /// Returns the cell after a column's, if a comma parts the two and nothing reads it.
    /// It may be the rest of a number that was written without quotes.
    pub fn unread_after_comma(&self, column: Column) -> Option<String> {
        let next = self.place_of(column)? + 1;
        let is_unread = self.delimiter == b',' && self.header.get(next)?.1.is_none();
        self.row.get(next).filter(|_| is_unread).map(text_of)
    }

    pub fn optional<T: FromStr<Err: Display>>(
        &self,
        column: Column,
    ) -> Result<Option<T>, CsvError> {
        self.cell_with(column, str::parse)
    }

    pub fn required<T: FromStr<Err: Display>>(&self, column: Column) -> Result<T, CsvError> {
        self.optional(column)?.ok_or_else(|| self.error(format!("it has no {}", column.names()[0])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAME: Column = Column::Required(&["name", "party"]);
    const COUNT: Column = Column::Required(&["count"]);

    fn read(text: &str) -> Result<Vec<(u64, String, u8)>, String> {
        let saved = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&saved, text).unwrap();
        let rows = || {
            let (mut file, mut rows) = (CsvFile::open(saved.path(), &[NAME, COUNT])?, Vec::new());
            while file.advance()? {
                rows.push((file.line(), file.required(NAME)?, file.required(COUNT)?));
            }
            Ok(rows)
        };
        rows().map_err(|error: CsvError| error.0.replace(saved.path().to_str().unwrap(), ""))
    }

    #[test]
    fn rows_keep_their_lines_however_a_spreadsheet_has_saved_them() {
        for text in [
            "Title\n\nname,count\na,1\n\nb,2",
            "\u{feff}sep=;\r\n;;\r\n Count ;Note;\"PARTY\"\r\n1;\"x;y\";a\r\n;;\r\n2;; b \r\n\r\n",
            "\n\nname\tcount\tnote\na\t1\t\"two\nlines\"\nb\t2\n",
        ] {
            assert_eq!(read(text), Ok(vec![(4, "a".into(), 1), (6, "b".into(), 2)]), "{text:?}");
        }
    }

    #[test]
    fn no_row_is_dropped_or_cut_short_in_silence() {
        for (text, beginning) in [
            ("name,count\na,1\nb,1,234\n", ", line 3: it has more cells"),
            ("name,count,note\na,1,\nb,1,234,\n", ", line 3: it has more cells"),
            ("name,count\na,1\nb\n", ", line 3: it has no count"),
            ("name,count\n\na,x\n", ", line 3: the count \"x\""),
            ("name,count,note\na,1,\"open\nb,2,\n", ", line 2: a quote"),
            ("name,party,count\n", ", line 1: two columns"),
            ("a,1\n", ": no line names"),
        ] {
            assert!(read(text).is_err_and(|it| it.starts_with(beginning)), "{:?}", read(text));
        }
    }
}
