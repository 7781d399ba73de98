//! A CSV file as spreadsheets save it, read row by row.
//!
//! Its header is the first row that names every required column, between commas, semicolons or tabs.
//! Titles above it, empty rows, spaces around cells and other columns are passed over.
//!
//! No row is wider than the header. One may leave out its last cells, so a number that a comma has split can still
//! fit. Hence a bare comma between two digits never parts a number from a column that takes any text.
//!
//! Nothing in the text tells a cell of several lines from rows that stray quotes have joined. So a file with
//! such a cell is read only if its user says how many rows it has.

mod rows;

use std::fmt::Display;
use std::io::Cursor;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use self::rows::{Row, Rows};
use crate::BadEncoding;
use crate::number::{self, BadNumber, DecimalMark};

/// The header must be within this much of the file's beginning.
const MAX_HEAD_BYTES: usize = 64 << 10;
/// From each line up to the header, so many are read at most. Otherwise open quotes would take quadratic time.
const MAX_LINES_AHEAD: usize = 64;

/// The first of its names is the one that messages use. A header may have any, in either case.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Column {
    Required(&'static [&'static str]),
    Optional(&'static [&'static str]),
    /// An optional one that takes any text, and so would take the rest of a number too.
    Text(&'static [&'static str]),
}

impl Column {
    fn names(self) -> &'static [&'static str] {
        let (Self::Required(names) | Self::Optional(names) | Self::Text(names)) = self;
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

/// A line's text in each column.
pub type Line<'a> = &'a dyn Fn(Column) -> String;

/// How a file's rows and its header are told from titles and notes.
pub struct Shape {
    /// A line that names fewer of the columns is a title, if a later one names this many.
    pub least_headings: usize,
    /// Whether a line may be a row. Each required column has a single word.
    pub may_be_row: fn(Line) -> bool,
    /// How many rows the user says there are below the header, without the empty ones.
    pub rows: Option<u64>,
    /// The headings of columns that are passed over, even if they name a known one.
    pub ignored: Vec<String>,
}

impl Shape {
    pub fn with_rows(rows: Option<u64>) -> Self {
        Self { least_headings: 1, may_be_row: |_| true, rows, ignored: Vec::new() }
    }

    fn ignores(&self, heading: &str) -> bool {
        let is_it =
            |name: &str| [heading, &shown(heading)].iter().any(|it| it.to_lowercase() == name);
        self.ignored.iter().any(|name| is_it(&name.trim().to_lowercase()))
    }

    /// Each heading of a header, and the column that it names.
    fn header(&self, row: &Row, columns: &[Column]) -> Vec<(String, Option<Column>)> {
        let with_column = |heading: String| {
            let column = columns.iter().copied().find(|it| it.is_called(&heading));
            let column = column.filter(|_| !self.ignores(&heading));
            (heading, column)
        };
        row.cells().map(text_of).map(with_column).collect()
    }
}

/// A heading as it can be typed, on one line.
fn shown(heading: &str) -> String {
    heading.escape_debug().to_string().replace("\\'", "'").replace("\\\"", "\"")
}

/// The first row of a text, as far as it has come after [`MAX_LINES_AHEAD`].
fn first_row(text: &[u8], delimiter: u8) -> Row {
    let lines = text.split_inclusive(|it| *it == b'\n').take(MAX_LINES_AHEAD);
    let mut row = Row::default();
    Rows::new(&text[..lines.map(<[u8]>::len).sum()], delimiter).read(&mut row);
    row
}

pub struct CsvFile {
    shape: Shape,
    path: PathBuf,
    reader: Rows<Cursor<Vec<u8>>>,
    /// Each heading, and the column that it names.
    header: Vec<(String, Option<Column>)>,
    header_line: u64,
    delimiter: u8,
    row: Row,
    rows_read: u64,
}

fn text_of(cell: &[u8]) -> String {
    // Only the end of the first `MAX_HEAD_BYTES` can cut a letter.
    cell.utf8_chunks().next().map_or("", |it| it.valid()).trim().to_owned()
}

/// A date is the one thing that begins with a digit, and is known to be no piece of a number.
fn is_date(text: &str) -> bool {
    let day = text.split([' ', 'T']).next().unwrap_or_default();
    ['-', '/', '.'].into_iter().any(|mark| {
        let lengths = Vec::from_iter(day.split(mark).map(str::len));
        matches!(lengths[..], [4, 1..=2, 1..=2] | [1..=2, 1..=3, 2 | 4])
    })
}

impl CsvFile {
    pub fn open(path: &Path, columns: &[Column], shape: Shape) -> Result<Self, CsvError> {
        let bytes = std::fs::read(path)
            .map_err(|error| CsvError::new(path, format!("it cannot be read: {error}")))?;
        let text = crate::with_line_feeds(&crate::decode(&bytes).map_err(|BadEncoding { line }| {
            let why = "its encoding is neither UTF-8, nor UTF-16 with a byte order mark. Save the file as CSV UTF-8";
            CsvError::at(path, line, why)
        })?);
        let head = &text[..text.len().min(MAX_HEAD_BYTES)];
        let required = || columns.iter().filter(|it| matches!(it, Column::Required(_)));
        if let Some(column) =
            required().find(|it| it.names().iter().all(|name| shape.ignores(name)))
        {
            let why =
                format!("every row needs its {}, so that cannot be ignored", column.names()[0]);
            return Err(CsvError::new(path, why));
        }
        let as_header = |start: usize, delimiter| {
            let header = shape.header(&first_row(&head[start..], delimiter), columns);
            let has = |column: &Column| header.iter().any(|(_, it)| *it == Some(*column));
            required()
                .all(has)
                .then(|| (start, delimiter, header.iter().flat_map(|it| it.1).count()))
        };
        // Each line is tried by itself, since a title may have a stray quote.
        let starts =
            (0..head.len()).filter(|&at| head[at] != b'\n' && (at == 0 || head[at - 1] == b'\n'));
        let mut found = starts.filter_map(|at| b",;\t".iter().find_map(|it| as_header(at, *it)));
        let full = found.clone().find(|(.., headings)| *headings >= shape.least_headings);
        let Some((start, delimiter, _)) = full.or_else(|| found.next()) else {
            let names = Vec::from_iter(required().map(|it| it.names()[0])).join(",");
            let why =
                format!("no line names the columns. Save it as CSV, with a header such as {names}");
            return Err(CsvError::new(path, why));
        };
        let (titles, mut rest) = (head[..start].to_vec(), Cursor::new(text));
        rest.set_position(start as u64);
        let mut this = Self {
            shape,
            path: path.to_owned(),
            reader: Rows::new(rest, delimiter),
            header: Vec::new(),
            header_line: titles.split(|it| *it == b'\n').count() as u64,
            delimiter,
            row: Row::default(),
            rows_read: 0,
        };
        // The header's quotes are checked like those of any row.
        this.read_row()?;
        this.header = this.shape.header(&this.row, columns);
        let is_twice =
            |it: &&Column| this.header.iter().filter(|(_, of)| *of == Some(**it)).count() > 1;
        if let Some(column) = columns.iter().find(is_twice) {
            return Err(
                this.error(format!("two columns give the {}. Rename one", column.names()[0]))
            );
        }
        this.check_titles(&titles).map(|()| this)
    }

    fn check_titles(&self, mut onwards: &[u8]) -> Result<(), CsvError> {
        for (line, title) in (1..).zip(onwards.split_inclusive(|it| *it == b'\n')) {
            // A quote that the line leaves open may be a stray one, or be closed on a later line.
            let rows = [title, onwards].map(|it| first_row(it, self.delimiter));
            onwards = &onwards[title.len()..];
            let why = if title == b"\n" {
                continue;
            } else if rows.iter().any(|it| self.may_be_row(it.cells())) {
                "it reads as a row, and stands above the header. Put the header first, or delete this line if it is a title"
            } else if rows[1].has_open_quote() && self.header_line - line > MAX_LINES_AHEAD as u64 {
                "a quote above the header is not closed, so it may hide rows"
            } else {
                continue;
            };
            return Err(CsvError::at(&self.path, line, why));
        }
        Ok(())
    }

    pub fn header_line(&self) -> u64 {
        self.header_line
    }

    /// The headings that name no column, and are not ignored. One may be a misspelling, so tell the user.
    pub fn unused_headings(&self) -> Vec<String> {
        let unused = self.header.iter().filter(|(_, column)| column.is_none()).map(|it| &it.0);
        unused.filter(|it| !it.is_empty() && !self.shape.ignores(it)).map(|it| shown(it)).collect()
    }

    pub fn has(&self, column: Column) -> bool {
        self.place_of(column).is_some()
    }

    fn place_of(&self, column: Column) -> Option<usize> {
        self.header.iter().position(|(_, it)| *it == Some(column))
    }

    fn is_passed_over(&self, place: usize) -> bool {
        self.header.get(place).is_none_or(|(_, column)| column.is_none())
    }

    fn may_be_row<'a>(&self, cells: impl Iterator<Item = &'a [u8]>) -> bool {
        let cells = Vec::from_iter(cells.take(self.header.len()));
        let text = |column| {
            let cell = self.place_of(column).and_then(|it| cells.get(it));
            cell.map(|it| text_of(it)).unwrap_or_default()
        };
        let columns = self.header.iter().filter_map(|(_, column)| *column);
        let mut required = columns.filter(|it| matches!(it, Column::Required(_)));
        required.all(|it| text(it).split_whitespace().count() == 1)
            && (self.shape.may_be_row)(&text)
    }

    /// Moves on to the next row that is not empty. Returns false at the end of the file.
    pub fn advance(&mut self) -> Result<bool, CsvError> {
        Ok(self.advance_unchecked()? && self.check_width().map(|()| true)?)
    }

    /// The same, for a reader that passes over bad rows. It must [check each one's width](Self::check_width).
    /// An error is of the whole file, since it leaves in doubt where rows begin.
    pub fn advance_unchecked(&mut self) -> Result<bool, CsvError> {
        let has_row = self.read_row()?;
        self.rows_read += u64::from(has_row);
        match self.shape.rows {
            Some(rows) if !has_row && rows != self.rows_read => {
                let why = format!(
                    "--rows says {rows}, and it has {}. Look for stray quotes that join rows",
                    self.rows_read
                );
                Err(CsvError::new(&self.path, why))
            }
            _ => Ok(has_row),
        }
    }

    fn read_row(&mut self) -> Result<bool, CsvError> {
        loop {
            if !self.reader.read(&mut self.row) {
                return Ok(false);
            }
            if self.row.has_open_quote() {
                return Err(self.error("a quote is never closed"));
            }
            if self.row.has_text_after_closing_quote() {
                return Err(self.error("a quote is not closed where its cell ends. Close it, and double any quote within the cell"));
            }
            if self.shape.rows.is_none() && self.row.cells().any(|it| it.contains(&b'\n')) {
                return Err(self.error("a quote encloses a line break, so it may hide rows. If the cell is meant so, give --rows with the number of rows that you expect below the header"));
            }
            if self.row.cells().any(|it| !it.trim_ascii().is_empty()) {
                return Ok(true);
            }
        }
    }

    pub fn check_width(&self) -> Result<(), CsvError> {
        let Some(lacking) = self.header.get(self.row.len()..) else {
            return Err(self.error("it has more cells than the header. Put quotes around a cell that has the separator in it"));
        };
        if self.reader.has_run_out()
            && let Some(column) = lacking.iter().find_map(|it| it.1)
        {
            let name = column.names()[0];
            return Err(self.error(format!("the file ends before this row's {name}, so it may be cut short. If it is whole, end the line")));
        }
        Ok(())
    }

    /// Where the present row begins, counted from 1.
    pub fn line(&self) -> u64 {
        self.header_line - 1 + self.reader.line_of(&self.row)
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
            text_of(self.place_of(column).and_then(|it| self.row.cell(it)).unwrap_or_default());
        let wrong = |why| {
            let shown = String::from_iter(text.chars().take(70));
            self.error(format!("the {} {shown:?} cannot be read. {why}", column.names()[0]))
        };
        (!text.is_empty()).then(|| parse(&text).map_err(wrong)).transpose()
    }

    /// Refuses the present row if the cell at `place` and the next one may be pieces of one number.
    fn check_apart(&self, place: usize) -> Result<(), CsvError> {
        let (Some(left), Some(right)) = (self.row.unquoted(place), self.row.unquoted(place + 1))
        else {
            return Ok(());
        };
        let (left, right) = (text_of(left), text_of(right));
        let joined = format!("{left},{right}");
        let is_ambiguous = self.delimiter == b','
            && (self.is_passed_over(place)
                || self.is_passed_over(place + 1)
                || self.may_end_in_text(place, &joined))
            && [left.as_bytes().last(), right.as_bytes().first()]
                .iter()
                .all(|it| it.is_some_and(u8::is_ascii_digit))
            && !(is_date(&left) || is_date(&right));
        if !is_ambiguous {
            return Ok(());
        }
        let joined = joined.escape_debug().to_string();
        Err(self.error(format!(
            "{joined:.40} may be one number or two cells. Put quotes around each number, \
             or save the file with semicolons"
        )))
    }

    /// Whether the text after `place` may be the rest of a number. A split row fits its header only if its writer
    /// leaves out empty last cells, and such a row does not end with one.
    fn may_end_in_text(&self, place: usize, joined: &str) -> bool {
        let is_number = |mark| number::units(joined, 0, Some(mark)) != Err(BadNumber::NoNumber);
        matches!(self.header.get(place + 1), Some((_, Some(Column::Text(_)))))
            && self.row.cells().last().is_some_and(|it| !it.trim_ascii().is_empty())
            && [DecimalMark::Point, DecimalMark::Comma].into_iter().any(is_number)
    }

    /// Reads a number that every row has. If a cell before it has fallen in two, this finds the
    /// number itself in the next column, and so refuses that row too.
    pub fn required_number<T: FromStr<Err: Display>>(&self, column: Column) -> Result<T, CsvError> {
        self.place_of(column).map_or(Ok(()), |place| self.check_apart(place))?;
        self.required(column)
    }

    /// Reads a number that a row may lack, in whose place the rest of the cell before it could stand.
    pub fn optional_number<T: FromStr<Err: Display>>(
        &self,
        column: Column,
    ) -> Result<Option<T>, CsvError> {
        if let Some(place) = self.place_of(column) {
            (place.saturating_sub(1)..=place).try_for_each(|it| self.check_apart(it))?;
        }
        self.optional(column)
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
        read_expecting(None, text)
    }

    fn read_expecting(count: Option<u64>, text: &str) -> Result<Vec<(u64, String, u8)>, String> {
        read_as(Shape::with_rows(count), text.as_bytes())
    }

    fn read_as(shape: Shape, text: &[u8]) -> Result<Vec<(u64, String, u8)>, String> {
        let saved = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&saved, text).unwrap();
        let rows = || {
            let (mut file, mut rows) =
                (CsvFile::open(saved.path(), &[NAME, COUNT], shape)?, Vec::new());
            while file.advance()? {
                rows.push((file.line(), file.required(NAME)?, file.required_number(COUNT)?));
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
            "Title\r\rname,count\ra,1\r\rb,2\r",
            "\"Title\nname,count,\"Booking\nnote\"\r\na,1,x\r\n\r\nb,2",
            "\n\"Booking\nnote\";name;count\nx;a;1\n\n;b;2",
            "\n\nname\tcount\tnote\na\t1\t\"two\nlines\"\nb\t2\n",
        ] {
            let read = read_expecting(Some(2), text);
            assert_eq!(read, Ok(vec![(4, "a".into(), 1), (6, "b".into(), 2)]), "{text:?}");
        }
    }

    #[test]
    fn a_bare_comma_between_digits_never_ends_a_number() {
        let under_header = |row| read(&format!("name,price,count,note,desk\na,{row}"));
        for row in [",12,34,567", ",1,2345", ",0,125,", ",1,5 EUR", ",1,2E+9", ",1,500-", "1,25,7"]
        {
            let why = under_header(row).unwrap_err();
            assert!(why.starts_with(", line 2: ") && why.contains("may be one number"), "{why}");
        }
        for row in [
            "9,12",
            ",\"12\",34",
            ",12,\"34\"",
            ",12,,34",
            ",12,x1",
            ",12,2027-01-08",
            ",12,8/1/27",
        ] {
            assert_eq!(under_header(row), Ok(vec![(2, "a".into(), 12)]), "{row}");
        }
        assert!(read("count,note,name\n\n12,34,a").unwrap_err().starts_with(", line 3: 12,34"));
        assert_eq!(read("name;count;note\na;12;34"), Ok(vec![(2, "a".into(), 12)]));
    }

    #[test]
    fn no_text_is_the_rest_of_the_number_before_it() {
        let count_in = |row| {
            let saved = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&saved, format!("name,count,note,desk\na,{row}\n")).unwrap();
            let columns = [NAME, COUNT, Column::Text(&["note"])];
            let mut file = CsvFile::open(saved.path(), &columns, Shape::with_rows(None)).unwrap();
            assert!(file.advance().unwrap());
            file.required_number::<String>(COUNT).ok()
        };
        for row in ["9950,75", "1,500.25", "1.500,25", "9950, 75", "9950,75,West"] {
            assert_eq!(count_in(row), None, "{row}");
        }
        for row in ["9950,\"75\"", "\"9950\",75", "9950,75,", "9950,75 days", "9950,2027-01-08"] {
            assert_eq!(count_in(row).unwrap(), "9950", "{row}");
        }
        assert_eq!(count_in("9950.00,123456").unwrap(), "9950.00");
    }

    #[test]
    fn spaces_beside_a_bare_comma_do_not_make_it_end_a_number() {
        for count in ["1, 5", "1 ,5", "1,\u{a0}5", "1\t, 5"] {
            let why = read(&format!("name,count,note\na,{count}")).unwrap_err();
            assert!(why.contains("may be one number"), "{why}");
        }
    }

    #[test]
    fn a_stray_quote_swallows_no_row_whatever_quotes_follow_it() {
        for later in ["desk \"West\"", "\"West\"", "\"Southern Fu", "3.5\"", "\"", "\"\"", "\",\""]
        {
            for end in ["\n", "\r\n"] {
                let rows =
                    ["name,count,note", "a,1,\"Northern Fu", "b,2,", &format!("c,3,{later}")];
                let read = read(&(rows.join(end) + end + "d,4,"));
                assert!(
                    read.as_ref().is_err_and(|it| it.starts_with(", line 2: a quote")),
                    "{read:?}"
                );
            }
        }
        assert!(read("name,count,note\na,\"1\"2,5").unwrap_err().starts_with(", line 2: a quote"));
        for note in ["\"a \"\"b\"\"\" ", "a 3.5\" disk", "\"\""] {
            let text = format!("name,count,note\r\na,1,{note}\r\n");
            assert_eq!(read(&text), Ok(vec![(2, "a".into(), 1)]), "{note}");
        }
    }

    #[test]
    fn a_row_above_the_header_is_not_taken_for_a_title() {
        let sorted = read("Our list,as of today\n\"a\",1\nname,count\nz,2\n");
        assert!(
            sorted.as_ref().is_err_and(|it| it.starts_with(", line 2: it reads as a row")),
            "{sorted:?}"
        );
    }

    #[test]
    fn a_stray_quote_swallows_no_row_that_leaves_out_its_last_cells() {
        let read = read("name,count,desk,note\na,1,,\"Northern Fu\nb,2\nc\"\n");
        assert!(read.as_ref().is_err_and(|it| it.starts_with(", line 2: a quote")), "{read:?}");
    }

    #[test]
    fn stray_quotes_join_no_rows_whose_cells_have_the_separator_in_them() {
        for first in ["Northern Fu", "Northern, Fu", "North, East, and West"] {
            for second in ["Smith, Jones", "Smith", "Smith, Jones, and Co"] {
                let read = read(&format!("name,note,count\na,\"{first},1\nb,{second}\",2\n"));
                assert!(
                    read.as_ref().is_err_and(|it| it.starts_with(", line 2: a quote")),
                    "{first} and {second}: {read:?}"
                );
            }
        }
    }

    #[test]
    fn stray_quotes_join_no_rows_of_which_one_lacks_a_cell() {
        for text in [
            "name,note,count\na,\"North,\nb,Smith\",2",
            "name,note,count\na,\"North\nb,Smith\",2",
            "name,note,count\na,\"North,1 000\nb,Smith, Jones\",2",
            "note,name,count\n\"North,a,\nSmith\",b,2",
            "count,note,name\n1,\"North,a\n,Smith\",b",
        ] {
            let read = read(text);
            assert!(
                read.as_ref().is_err_and(|it| it.starts_with(", line 2: a quote")),
                "{text:?}: {read:?}"
            );
        }
    }

    #[test]
    fn a_stray_quote_swallows_no_row_whichever_column_closes_it() {
        for second in ["b,2\"", "b\",2", "b,2,x\""] {
            let read = read(&format!("name,count,note,desk\na,1,\"North\n{second}\n"));
            assert!(
                read.as_ref().is_err_and(|it| it.starts_with(", line 2: a quote")),
                "{second}: {read:?}"
            );
        }
    }

    #[test]
    fn a_row_of_several_lines_above_the_header_is_not_taken_for_titles() {
        for title in ["Our list", "\"Our list"] {
            let read = read(&format!("{title}\na,\"Fund House\nLeeds\",1\nname,address,count\n"));
            assert!(
                read.as_ref().is_err_and(|it| it.starts_with(", line 2: it reads as a row")),
                "{read:?}"
            );
        }
    }

    #[test]
    fn a_cell_of_several_lines_is_read_only_if_the_count_of_rows_agrees() {
        for text in [
            "name,count,address,city,code,land\na,1,\"Fund House\nHeadrow\",Leeds,LS1,UK",
            "name,count,address\na,1,\"Fund\nFloor 2, 1 High Street, Leeds\nUK\"",
            "name,count,address\na,1,\"1 High Street\nBoston, MA\nUSA\"",
            "address,name,count\n\"Fund\nHeadrow\",a,1",
            "name,address,count\na,\"Floor 2, Fund House\nHeadrow, Leeds\",1",
            "name,count,note\na,1,\"Fund\n1 High Street, Leeds\"\n\n,,\n",
            "name,note,count\na,\"North,1\nb,Smith\",1",
        ] {
            assert_eq!(read_expecting(Some(1), text), Ok(vec![(2, "a".into(), 1)]), "{text:?}");
            let (without, other) = (read(text).unwrap_err(), read_expecting(Some(2), text));
            assert!(without.starts_with(", line 2: a quote") && without.contains("--rows"));
            assert!(other.unwrap_err().starts_with(": --rows says 2, and it has 1"), "{text:?}");
        }
    }

    #[test]
    fn a_file_that_is_no_text_is_refused_with_its_line() {
        let read = read_as(Shape::with_rows(None), b"name,count\r\na,1\r\nZ\xfcrich,2\r\n");
        assert!(
            read.as_ref().is_err_and(|it| it.starts_with(", line 3: its encoding")),
            "{read:?}"
        );
    }

    #[test]
    fn an_ignored_heading_names_no_column_however_it_is_spelt() {
        let ignoring = |names: &[&str]| Shape {
            ignored: names.iter().map(|it| it.to_string()).collect(),
            ..Shape::with_rows(None)
        };
        let text = "Party;name;count;Client's WÄHRUNG;Desk's\nx;a;1;;\n";
        assert_eq!(read_as(ignoring(&["party"]), text.as_bytes()), Ok(vec![(2, "a".into(), 1)]));
        assert!(
            read_as(ignoring(&["count"]), text.as_bytes())
                .unwrap_err()
                .contains("cannot be ignored")
        );
        let saved = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&saved, text).unwrap();
        let file =
            CsvFile::open(saved.path(), &[NAME], ignoring(&["party", "count", "client's währung"]));
        assert_eq!(file.unwrap().unused_headings(), ["Desk's"]);
    }

    #[test]
    fn open_quotes_before_the_header_are_followed_for_a_bounded_number_of_lines() {
        let lines = "x\",\"\n".repeat(13_000);
        assert!(first_row(lines.as_bytes(), b',').len() <= MAX_LINES_AHEAD + 1);
        assert!(read(&lines).unwrap_err().starts_with(": no line names"));
        let hidden = format!("name,\"{}\",1\nname,note,count\n", "a b\n".repeat(MAX_LINES_AHEAD));
        assert!(read(&hidden).unwrap_err().starts_with(", line 1: a quote above"));
    }

    #[test]
    fn no_row_is_dropped_or_cut_short_in_silence() {
        for (text, beginning) in [
            ("name,count\na,1\nb,1,234\n", ", line 3: it has more cells"),
            ("name,count,note\na,1,\nb,1,234,\n", ", line 3: it has more cells"),
            ("name,price,count\na,1,234,\n", ", line 2: it has more cells"),
            ("count,name\n1,5,\n", ", line 2: it has more cells"),
            ("name,count\na,1\nb", ", line 3: the file ends before this row's count"),
            ("name,count\na,1\nb\n", ", line 3: it has no count"),
            ("name,count\n\na,x\n", ", line 3: the count \"x\""),
            ("name,count,note\na,1,\"open\nb,2,\n", ", line 2: a quote"),
            ("name,count,\"note\na,1,x\nb,2,y\"\nc,3,\n", ", line 1: a quote"),
            ("name,party,count\n", ", line 1: two columns"),
            ("a,1\n", ": no line names"),
        ] {
            assert!(read(text).is_err_and(|it| it.starts_with(beginning)), "{:?}", read(text));
        }
    }
}
