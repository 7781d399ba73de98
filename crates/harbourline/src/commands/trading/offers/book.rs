//! `harbourline offers book`: an offer for each row of a CSV file.
//!
//! It keeps no record of its own. A reference is made once, for ever, so a second run repeats what the first has done.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use client::{Prepared, Standing, Wait};
use futures::{StreamExt, stream};
use ledger::{Code, InstructionState, Offset, Problem};
use serde_json::{Value, json};

use super::rows::{self, Defaults, Row};
use crate::calls::{ASK_AGAIN, Caller, Connection, PASSING};
use crate::commands::trading::sheets::{Mark, Names, progress};
use crate::failure::Failure;
use crate::output::{JsonLists, Output, print_part};

/// Together these fill the log's batches, and are too few to crowd other trades out.
const ROWS_TOGETHER: usize = 256;
const GROUPS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
#[command(after_help = "\
The file has the columns reference, direction, counterparty, instrument (or isin) and quantity. It may have currency, cash,
settle_by, settle_from, account, tolerance, min_partial, hold, priority, netting, common_id, trade_date and note.
Amounts have the instrument's decimals, as people write them.

Each row gets a result, and a bad one costs no other. It is safe to run the command again.

Examples:
  harbourline offers book today.csv --settle-within 8h --as bank-a
  harbourline offers book clients.csv --check --profile clients/participants/custodian.toml")]
pub struct Arguments {
    pub file: PathBuf,
    /// A row without settle_by expires after this long
    #[arg(long, value_parser = humantime::parse_duration, value_name = "SPAN")]
    settle_within: Option<Duration>,
    /// Read every row, and book nothing
    #[arg(long)]
    check: bool,
    /// Pass over the column with this heading. Any other unknown one is taken for a misspelling
    #[arg(long, value_name = "HEADING")]
    pub ignore_column: Vec<String>,
    /// How many rows the file has below its header. It is needed if a cell has several lines
    #[arg(long, value_name = "COUNT")]
    pub rows: Option<u64>,
    /// What separates decimals, for amounts such as 1.000 that can be read in two ways
    #[arg(long)]
    decimal_mark: Option<Mark>,
}

/// Where a row's offer stands, and as of when. A row that was only checked has neither.
type Outcome = Result<Option<(InstructionState, Offset)>, Problem>;

pub fn run(arguments: Arguments, caller: Caller, output: Output) -> Result<ExitCode, Failure> {
    caller.call(async |connection| {
        let client = &connection.client;
        let registry = connection.patiently(async || client.refresh_registry().await).await?;
        let now = connection.patiently(async || client.now().await).await?;
        let deadline = Some(now).zip(arguments.settle_within);
        let defaults = Defaults { party: connection.party().ok(), deadline };
        let names = Names::new(&registry.directory, arguments.decimal_mark);
        let rows = rows::read(&arguments, &names, &defaults)?;

        let (only_checks, answered_at) = (arguments.check, Instant::now().into());
        let booking =
            Booking { connection: &connection, only_checks, answered_at, outage: None.into() };
        let (bar, mut report) = (progress("booking", rows.len(), "offers"), Report::new(output));
        let groups = rows.chunks(ROWS_TOGETHER).map(async |rows| (rows, booking.book(rows).await));
        let mut groups = stream::iter(groups).buffered(GROUPS_AT_ONCE);
        while let Some((rows, outcomes)) = groups.next().await {
            let text =
                String::from_iter(rows.iter().zip(outcomes).map(|(row, it)| report.add(row, it)));
            bar.inc(rows.len() as u64);
            bar.suspend(|| print_part(text))?;
        }
        drop(bar);
        report.finish(only_checks)
    })
}

struct Booking<'a> {
    connection: &'a Connection,
    only_checks: bool,
    /// When the node last took an offer.
    answered_at: Cell<Instant>,
    /// Set once it has taken none for the whole timeout. The rest are then not sent.
    outage: RefCell<Option<Problem>>,
}

impl Booking<'_> {
    async fn book(&self, rows: &[Row]) -> Vec<Outcome> {
        let unreadable = |why| Problem::new(Code::InvalidRequest, format!("{why}"));
        let mut outcomes = Vec::from_iter(
            rows.iter().map(|it| it.offer.as_ref().map(|_| None).map_err(unreadable)),
        );
        let offers = rows
            .iter()
            .enumerate()
            .filter_map(|(place, it)| Some((place, it.offer.as_ref().ok()?)));
        let mut due = Vec::from_iter(offers.filter(|_| !self.only_checks));
        if let Some(outage) = &*self.outage.borrow() {
            let message =
                format!("It was not sent, since the rows before it met this: {}", outage.message);
            due.drain(..).for_each(|(place, _)| {
                outcomes[place] = Err(Problem { message: message.clone(), ..outage.clone() })
            });
        }
        while !due.is_empty() {
            let calls = due.iter().map(|(_, offer)| Prepared::offer(offer, Wait::No));
            let answers = self.connection.client.send_all(calls).concat().await;
            let (mut again, mut pause) = (Vec::new(), Duration::ZERO);
            if answers.iter().any(|(_, it)| it.is_ok()) {
                self.answered_at.set(Instant::now());
            }
            let is_given_up = self.answered_at.get().elapsed() >= self.connection.timeout;
            for (index, answer) in answers {
                match &answer {
                    Err(problem) if problem.retryable() && is_given_up => {
                        self.outage.replace(Some(problem.clone()));
                    }
                    Err(Problem { code, retry_after, .. }) if PASSING.contains(code) => {
                        pause = pause.max(retry_after.unwrap_or_default() + ASK_AGAIN);
                        again.push(due[index]);
                    }
                    _ => {}
                }
                let outcome = &mut outcomes[due[index].0];
                let answer = answer.map_err(|last| match &outcome {
                    Err(earlier) => client::explain_repeated_offer(earlier, last),
                    Ok(_) => last,
                });
                *outcome = answer.map(|it| match it {
                    Standing::Offer(status) => Some((status.state, status.offset)),
                    Standing::Trade(_) => unreachable!("an offer's call is answered with an offer"),
                });
            }
            due = again;
            tokio::time::sleep(pause).await;
        }
        outcomes
    }
}

/// The results, in the order of their rows.
struct Report {
    output: Output,
    json: JsonLists<1>,
    sound: usize,
    failed: usize,
    first_failure: Option<(u64, Code)>,
    retry_may_help: bool,
    offset: Offset,
}

impl Report {
    fn new(output: Output) -> Self {
        let (sound, failed, first_failure, retry_may_help, offset) = Default::default();
        Self {
            output,
            json: JsonLists::new(["rows"]),
            sound,
            failed,
            first_failure,
            retry_may_help,
            offset,
        }
    }

    /// Returns what to print.
    fn add(&mut self, Row { line, reference, .. }: &Row, outcome: Outcome) -> String {
        let outcome = match outcome {
            Ok(standing) => {
                self.sound += 1;
                self.offset = self.offset.max(standing.map_or(Offset::ZERO, |it| it.1));
                Ok(standing.map_or("readable", |it| it.0.as_str()))
            }
            Err(problem) => {
                self.failed += 1;
                self.first_failure.get_or_insert((*line, problem.code));
                self.retry_may_help |= problem.retryable();
                Err(problem)
            }
        };
        let reference = reference.as_ref().map_or("", |it| it.as_str());
        match (self.output, outcome) {
            (Output::Text, Ok(state)) => {
                format!("line {line}: {}: {state}\n", reference.escape_debug())
            }
            (Output::Text, Err(Problem { code, message, .. })) => {
                format!("line {line}: {}: error[{code}]: {message}\n", reference.escape_debug())
            }
            (Output::Json, outcome) => {
                let mut row = outcome
                    .map_or_else(|it| Failure::from(it).json(), |state| json!({ "state": state }));
                (row["line"], row["reference"]) = (Value::from(*line), Value::from(reference));
                self.json.add(0, [row])
            }
        }
    }

    fn finish(self, only_checks: bool) -> Result<(), Failure> {
        let Self { sound, failed, offset, .. } = self;
        let done = if only_checks { "Nothing has been booked. Readable" } else { "Booked" };
        let last = match self.output {
            Output::Text => format!("{done}: {sound}. Failed: {failed}."),
            Output::Json => {
                let booked = if only_checks { 0 } else { sound };
                self.json.end_with(&json!({ "booked": booked, "failed": failed, "offset": offset }))
            }
        };
        print_part(last + "\n")?;
        let Some((line, code)) = self.first_failure else { return Ok(()) };
        let message = format!(
            "{failed} of {} rows have failed, the first on line {line}. See to those, and run the command again.",
            sound + failed
        );
        Err(Failure::new(code.as_str(), message).retryable(self.retry_may_help))
    }
}
