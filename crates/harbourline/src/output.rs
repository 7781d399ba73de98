//! Results on standard output: text for people, or JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use comfy_table::{Table, presets};
use ledger::TradeId;
use serde_json::json;

use crate::failure::Failure;

const TRADE_ID: &str = "trade_id";
/// Standard output has the beginning of a JSON object, which the result continues.
static IS_BEGUN: AtomicBool = AtomicBool::new(false);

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

    /// Names an id that the command has made up before `send` runs, so that a command which is killed has told it.
    /// In JSON it is the result's first field, and standard output still gets one object.
    pub async fn naming_trade(
        self,
        id: &TradeId,
        send: impl Future<Output = Result<(), Failure>>,
    ) -> Result<(), Failure> {
        if self == Self::Text {
            let _ = writeln!(io::stderr(), "note: sending it with --id {id}");
            return send.await;
        }
        print_part(format_args!(r#"{{"{TRADE_ID}":{}"#, json!(id)))?;
        printed(io::stdout().flush())?;
        IS_BEGUN.store(true, Ordering::Relaxed);
        let sent = send.await;
        if IS_BEGUN.swap(false, Ordering::Relaxed) {
            let _ = print_part("}\n");
        }
        sent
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
            Self::Json if IS_BEGUN.swap(false, Ordering::Relaxed) => {
                let rest = json.as_object().into_iter().flatten().filter(|it| it.0 != TRADE_ID);
                let fields = rest.map(|(name, value)| format!(",{}:{value}", json!(name)));
                print_part(String::from_iter(fields) + "}\n")
            }
            Self::Json => print_part(format_args!("{json}\n")),
        }
    }
}

/// Prints a part of a result that is too long to hold, and returns whether there is still a reader.
pub fn print_part(part: impl Display) -> Result<bool, Failure> {
    printed(write!(io::stdout().lock(), "{part}"))
}

fn printed(written: io::Result<()>) -> Result<bool, Failure> {
    match written {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        Err(error) => Err(Failure::new(
            "OUTPUT_FAILED",
            format!("Cannot write the result: {error}. Send it somewhere else."),
        )),
    }
}

/// As [`print_part`], and it ends the command once its reader has gone.
pub fn print_part_or_end(part: impl Display) -> Result<(), Failure> {
    if print_part(part)? { Ok(()) } else { std::process::exit(0) }
}

/// Gives the text of one JSON object in parts. The object begins with some lists that are too long to hold.
pub struct JsonLists<const COUNT: usize> {
    names: [&'static str; COUNT],
    /// How many of the lists have been begun.
    begun: usize,
    has_items: bool,
}

impl<const COUNT: usize> JsonLists<COUNT> {
    pub fn new(names: [&'static str; COUNT]) -> Self {
        Self { names, begun: 0, has_items: false }
    }

    /// Adds to the list at this place among the names, which ends those before it.
    pub fn add(
        &mut self,
        list: usize,
        items: impl IntoIterator<Item = serde_json::Value>,
    ) -> String {
        let mut text = String::new();
        for item in items {
            text += &self.begin(list);
            text += if std::mem::replace(&mut self.has_items, true) { "," } else { "" };
            text += &item.to_string();
        }
        text
    }

    /// `rest` is an object with the other fields, of which there must be some.
    pub fn end_with(mut self, rest: &serde_json::Value) -> String {
        format!("{}],{}", self.begin(COUNT - 1), &rest.to_string()[1..])
    }

    fn begin(&mut self, list: usize) -> String {
        let mut text = String::new();
        while self.begun <= list {
            text += &format!(
                r#"{}"{}":["#,
                if self.begun == 0 { "{" } else { "]," },
                self.names[self.begun]
            );
            (self.begun, self.has_items) = (self.begun + 1, false);
        }
        text
    }
}

/// An empty table in the style that all commands share.
pub fn table<const COLUMNS: usize>(header: [&str; COLUMNS]) -> Table {
    let mut table = Table::new();
    table.load_style(presets::UTF8_FULL_CONDENSED).set_header(header);
    table
}
