//! Results on standard output: text for people, or JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write};

use comfy_table::{Table, presets};

use crate::failure::Failure;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    Text,
    Json,
}

impl Output {
    /// For a result that is a file to keep. It is the API's JSON either way, indented for people.
    pub fn print_message(self, message: &impl prost::Name) -> Result<(), Failure> {
        let json: serde_json::Value =
            serde_json::from_slice(&json_api::to_json(message)).expect("it has just been written");
        self.print(format!("{json:#}"), json)
    }

    /// Prints one result in the chosen form. JSON takes exactly one line.
    ///
    /// A reader that has gone, such as `head`, has all that it wants. The exit code is still the command's own.
    pub fn print(self, text: impl Display, json: serde_json::Value) -> Result<(), Failure> {
        self.write(text, json).map(drop)
    }

    /// For a command that would go on for ever. It ends once its reader has gone.
    pub fn print_or_end(self, text: impl Display, json: serde_json::Value) -> Result<(), Failure> {
        if self.write(text, json)? { Ok(()) } else { std::process::exit(0) }
    }

    /// A column that is not read may be a misspelling of one that would be.
    pub fn note_unused_columns(self, headings: &[String]) {
        // A script may take all of standard error for JSON.
        if self == Self::Text && !headings.is_empty() {
            eprintln!("note: these columns are not read: {}", headings.join(", "));
        }
    }

    /// Whether there is still a reader.
    fn write(self, text: impl Display, json: serde_json::Value) -> Result<bool, Failure> {
        match self {
            Self::Text => print_part(format_args!("{text}\n")),
            Self::Json => print_part(format_args!("{json}\n")),
        }
    }
}

/// Prints a part of a result that is too long to hold, and returns whether there is still a reader.
pub fn print_part(part: impl Display) -> Result<bool, Failure> {
    match write!(io::stdout().lock(), "{part}") {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        Err(error) => Err(Failure::new(
            "OUTPUT_FAILED",
            format!("Cannot write the result: {error}. Send it somewhere else."),
        )),
    }
}

/// An empty table in the style that all commands share.
pub fn table<const COLUMNS: usize>(header: [&str; COLUMNS]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::UTF8_FULL_CONDENSED).set_header(header);
    table
}
