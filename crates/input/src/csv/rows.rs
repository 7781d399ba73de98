//! The rows of CSV text. They come from the `csv` crate's parser, since its reader does not tell which cells had quotes.

use std::io::{BufRead, Chain};

use csv_core::{ReadFieldResult, Reader, ReaderBuilder, Terminator};

/// It is put after the text, where it ends the last row and makes an empty one, unless a quote is still open.
const END: &[u8] = b"\n\x0c\x0c";

#[derive(Default)]
pub struct Row {
    bytes: Vec<u8>,
    cells: Vec<Cell>,
    has_text_after_quote: bool,
}

struct Cell {
    bytes: std::ops::Range<usize>,
    had_quotes: bool,
}

impl Row {
    pub fn len(&self) -> usize {
        self.cells.len()
    }

    pub fn cells(&self) -> impl Iterator<Item = &[u8]> {
        (0..).map_while(|place| self.cell(place))
    }

    pub fn cell(&self, place: usize) -> Option<&[u8]> {
        Some(&self.bytes[self.cells.get(place)?.bytes.clone()])
    }

    pub fn unquoted(&self, place: usize) -> Option<&[u8]> {
        self.cell(place).filter(|_| !self.cells[place].had_quotes)
    }

    pub fn has_open_quote(&self) -> bool {
        self.bytes.ends_with(END)
    }

    /// RFC 4180 forbids this, and the parser lets it pass. Such a quote is likelier to be another cell's.
    pub fn has_text_after_closing_quote(&self) -> bool {
        self.has_text_after_quote
    }
}

/// Whether a cell that is written as `source`, and begins with a quote, has all of its `content` within the quotes.
fn is_enclosed(source: &[u8], content: &[u8]) -> bool {
    let content = String::from_utf8_lossy(content).trim_end().replace('"', "\"\"");
    String::from_utf8_lossy(&source[1..]).starts_with(&content)
}

pub struct Rows<R> {
    text: Chain<R, &'static [u8]>,
    parser: Reader,
}

impl<R: BufRead> Rows<R> {
    /// The text is in memory.
    pub fn new(text: R, delimiter: u8) -> Self {
        // A carriage return is left to the trimming of cells, so that the count of lines is exact.
        let parser =
            ReaderBuilder::new().delimiter(delimiter).terminator(Terminator::Any(b'\n')).build();
        Self { text: text.chain(END), parser }
    }

    /// Returns the line, counted from 1, on which the row begins that has just been read.
    pub fn line_of(&self, row: &Row) -> u64 {
        let within = row.bytes.iter().filter(|byte| **byte == b'\n').count() as u64;
        // A quote that is never closed takes the row's own end with it.
        self.parser.line().saturating_sub(within + u64::from(!row.has_open_quote()))
    }

    /// Whether the row that has just been read has no line end of its own.
    pub fn has_run_out(&self) -> bool {
        self.text.get_ref().1.len() < END.len()
    }

    /// Replaces `row` with the next one. Returns false at the end of the text.
    pub fn read(&mut self, row: &mut Row) -> bool {
        row.bytes.clear();
        row.cells.clear();
        row.has_text_after_quote = false;
        let (mut piece, mut start, mut source) = ([0; 256], 0, Vec::new());
        loop {
            let text = self.text.fill_buf().expect("reading memory does not fail");
            let (result, read, written) = self.parser.read_field(text, &mut piece);
            // The parser takes empty lines together with the cell that follows them.
            let is_new = source.is_empty();
            source.extend(text[..read].iter().skip_while(|it| is_new && **it == b'\n'));
            self.text.consume(read);
            row.bytes.extend(&piece[..written]);
            match result {
                ReadFieldResult::InputEmpty | ReadFieldResult::OutputFull => {}
                ReadFieldResult::End => return false,
                ReadFieldResult::Field { record_end } => {
                    let had_quotes = source.first() == Some(&b'"');
                    row.has_text_after_quote |=
                        had_quotes && !is_enclosed(&source, &row.bytes[start..]);
                    source.clear();
                    row.cells.push(Cell { bytes: start..row.bytes.len(), had_quotes });
                    start = row.bytes.len();
                    if record_end {
                        return true;
                    }
                }
            }
        }
    }
}
