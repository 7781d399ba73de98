//! Prints a statement's entries as they come: as tables, as CSV, or as one line of JSON.

use client::{Accounts, Client, Holdings};
use jiff::civil::Date;
use ledger::{Account, AccountName, EventId, Memo, Offset, Reference, TradeKey};
use serde_json::{Value, json};

use crate::calls::dates::exact_time;
use crate::calls::quantities::Quantities;
use crate::calls::render::{align_right, printable};
use crate::failure::Failure;
use crate::output::{JsonLists, Output, print_part_or_end, table};

const ENTRIES_PER_PAGE: usize = 5_000;
const COLUMNS: [&str; 11] = [
    "time",
    "account",
    "reference",
    "instrument",
    "amount",
    "counterparty",
    "submitter",
    "trade_id",
    "memo",
    "event_id",
    "reason",
];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Section {
    Opening,
    Movements,
    Closing,
    Fails,
}

/// These are in the order of the sections.
const NAMES: [&str; 4] = ["opening", "movements", "closing", "fails"];
const TITLES: [&str; 4] = ["Opening balances", "Movements", "Closing balances", "Fails"];

impl Section {
    /// Whether its table has that column. CSV has them all.
    fn has(self, column: &str) -> bool {
        match self {
            Self::Opening | Self::Closing => {
                matches!(column, "time" | "account" | "instrument" | "amount")
            }
            Self::Movements => column != "reason",
            Self::Fails => true,
        }
    }
}

pub struct Entry {
    pub offset: Offset,
    pub account: Account,
    /// In the smallest unit. A debit is negative.
    pub amount: i128,
    /// With the leg's other side and its memo. A balance has none.
    pub trade: Option<(TradeKey, AccountName, Memo)>,
    /// That of the party's offer, if the trade is one's.
    pub reference: Option<Reference>,
    /// The submitter's event that the trade pays, if any.
    pub event: Option<EventId>,
    /// Only a fail has one.
    pub reason: Option<&'static str>,
}

#[derive(Clone, Copy)]
enum Form {
    Tables,
    Csv,
    Json,
}

pub struct Printer<'a> {
    client: &'a Client,
    form: Form,
    /// It is printed with the first page, so that a statement which cannot be had prints nothing.
    heading: String,
    summary: Value,
    quantities: Quantities,
    json: JsonLists<4>,
    section: Section,
    page: Vec<Entry>,
    counts: [usize; 4],
}

impl Entry {
    pub fn balance(offset: Offset, account: Account, amount: i128) -> Self {
        Self { offset, account, amount, trade: None, reference: None, event: None, reason: None }
    }

    fn cells(&self, quantities: &Quantities) -> [String; 11] {
        let [counterparty, submitter, id, memo] =
            self.trade.as_ref().map_or_else(Default::default, |(key, other, memo)| {
                [&other.to_string(), key.submitter.as_str(), key.id.as_str(), memo.as_str()]
                    .map(str::to_owned)
            });
        let (time, account) =
            (exact_time(self.offset).to_string(), self.account.name().to_string());
        let reference = self.reference.as_ref().map(Reference::to_string).unwrap_or_default();
        let amount = quantities.text(self.amount, &self.account.instrument);
        let reason = self.reason.unwrap_or_default().to_owned();
        let event = self.event.as_ref().map(EventId::to_string).unwrap_or_default();
        let instrument = self.account.instrument.to_string();
        [
            time,
            account,
            reference,
            instrument,
            amount,
            counterparty,
            submitter,
            id,
            memo,
            event,
            reason,
        ]
    }

    fn json(&self, quantities: &Quantities) -> Value {
        let Self { offset, account, amount, trade, reference, event, reason } = self;
        let mut json = json!({
            "offset": offset, "account": account.name().to_string(), "instrument": account.instrument,
            "amount": amount, "quantity": quantities.text(*amount, &account.instrument),
        });
        reference.iter().for_each(|reference| json["reference"] = json!(reference));
        if let Some((key, counterparty, memo)) = trade {
            (json["submitter"], json["trade_id"]) = (json!(key.submitter), json!(key.id));
            (json["counterparty"], json["memo"]) = (json!(counterparty.to_string()), json!(memo));
        }
        event.iter().for_each(|event| json["event_id"] = json!(event));
        reason.iter().for_each(|reason| json["reason"] = json!(reason));
        json
    }
}

impl<'a> Printer<'a> {
    pub fn new(
        client: &'a Client,
        output: Output,
        is_csv: bool,
        (Holdings { party, accounts, .. }, date): (&Holdings, Date),
        (opening, closing, is_final): (Offset, Offset, bool),
    ) -> Self {
        let so_far = if is_final { "" } else { " The day is not over." };
        let (form, heading) = match output {
            Output::Json => (Form::Json, String::new()),
            // Without the byte order mark, spreadsheets take a memo for text in the local encoding.
            Output::Text if is_csv => {
                let mut heading = format!("\u{feff}section,{}\n", COLUMNS.join(","));
                if !is_final {
                    heading +=
                        &format!("interim,{},,,,,,,,,,{}\n", exact_time(closing), so_far.trim());
                }
                (Form::Csv, heading)
            }
            Output::Text => {
                let span = format!("after offset {opening} and up to {closing}");
                let whose = match accounts {
                    Accounts::Main => party.to_string(),
                    Accounts::Only(account) => account.to_string(),
                    Accounts::All => format!("all accounts of {party}"),
                };
                (Form::Tables, format!("Statement of {whose} for {date}, {span}.{so_far}\n"))
            }
        };
        let summary = json!({
            "party": party, "date": date.to_string(), "opening_offset": opening, "closing_offset": closing, "final": is_final,
        });
        let (json, section, (quantities, page, counts)) =
            (JsonLists::new(NAMES), Section::Opening, Default::default());
        Self { client, form, heading, summary, quantities, json, section, page, counts }
    }

    /// For a statement that is not the first of its output. A CSV file has one header.
    pub fn follow_another(&mut self) {
        match self.form {
            Form::Csv => self.heading.clear(),
            Form::Tables => self.heading.insert(0, '\n'),
            Form::Json => {}
        }
    }

    /// The sections must come in their order.
    pub async fn add(
        &mut self,
        section: Section,
        entries: impl IntoIterator<Item = Entry>,
    ) -> Result<(), Failure> {
        if section != self.section || self.page.len() >= ENTRIES_PER_PAGE {
            self.print_page().await?;
        }
        self.section = section;
        self.page.extend(entries);
        Ok(())
    }

    pub async fn finish(mut self) -> Result<(), Failure> {
        self.print_page().await?;
        let counts =
            TITLES.iter().zip(self.counts).map(|(title, count)| format!("{title}: {count}."));
        print_part_or_end(match self.form {
            Form::Tables => Vec::from_iter(counts).join(" ") + "\n",
            Form::Csv => String::new(),
            Form::Json => self.json.end_with(&self.summary) + "\n",
        })
    }

    async fn print_page(&mut self) -> Result<(), Failure> {
        let (page, section) = (std::mem::take(&mut self.page), self.section as usize);
        self.quantities.learn(self.client, page.iter().map(|it| &it.account.instrument)).await?;
        self.counts[section] += page.len();
        let rows = page.iter().map(|it| it.cells(&self.quantities));
        let text = match self.form {
            _ if page.is_empty() => String::new(),
            Form::Json => self.json.add(section, page.iter().map(|it| it.json(&self.quantities))),
            Form::Csv => csv_of(NAMES[section], rows),
            Form::Tables => {
                let shown =
                    Vec::from_iter((0..COLUMNS.len()).filter(|it| self.section.has(COLUMNS[*it])));
                let mut table = table([]);
                table.set_header(shown.iter().map(|it| COLUMNS[*it]));
                table.add_rows(
                    rows.map(|row| Vec::from_iter(shown.iter().map(|it| printable(&row[*it])))),
                );
                let amount = shown.iter().position(|it| COLUMNS[*it] == "amount");
                format!("{}\n{}\n", TITLES[section], align_right(table, amount))
            }
        };
        print_part_or_end(std::mem::take(&mut self.heading) + &text)
    }
}

fn csv_of(section: &str, rows: impl Iterator<Item = [String; 11]>) -> String {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for row in rows {
        let cells = row
            .into_iter()
            .zip(COLUMNS)
            .map(|(cell, column)| if column == "amount" { cell } else { without_formulas(&cell) });
        writer
            .write_record([section.to_owned()].into_iter().chain(cells))
            .expect("memory takes it");
    }
    String::from_utf8(writer.into_inner().expect("memory takes it")).expect("every cell is text")
}

/// A counterparty chose the memo and the id. Text that a spreadsheet would run as a formula gets an apostrophe in
/// front. One that splits at semicolons or tabs does not heed our quotes, so a cell can also begin within the text.
fn without_formulas(text: &str) -> String {
    let pieces = text.split_inclusive([';', '\t', '\r', '\n']).flat_map(|piece| {
        let bare = piece.trim_start_matches(|it: char| it.is_whitespace() || it == '"');
        [if bare.starts_with(['=', '+', '-', '@']) { "'" } else { "" }, piece]
    });
    pieces.collect()
}
