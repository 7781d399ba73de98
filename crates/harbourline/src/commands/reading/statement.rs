//! `harbourline statement`: one business date's opening balances, movements, closing balances and fails.
//!
//! A date runs from the close of the business day before it to its own, so that consecutive statements
//! leave no commit out. Each section is printed as it comes from the node.

mod fails;
mod printer;

use std::collections::HashMap;
use std::process::ExitCode;

use client::{Client, Holdings, UpdateBatch};
use futures::{Stream, TryStreamExt};
use jiff::civil::Date;
use ledger::{Account, Instrument, Leg, Offset, Outcome, Party, Problem, Reference, TradeKey};

use self::printer::{Entry, Printer, Section};
use crate::calls::dates::When;
use crate::calls::{AccountChoice, Caller, Connection};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
A date runs from the close of the business day before it to its own close. Without a calendar, it is the day in UTC.
The statement is printed as it comes, so only an exit code of 0 says that it is whole.

Examples:
  harbourline statement 2027-03-01 --as bank-a
  harbourline statement 2027-03-01 --instrument EUR --csv --as bank-a > statement.csv
  harbourline statement 2027-03-01 --account bank-a/client-7 --as bank-a
  harbourline statement 2027-03-01 --all-parties --csv --profile clients/participants/custodian.toml")]
pub struct Arguments {
    /// Such as 2027-03-01
    #[arg(value_parser = date)]
    date: Date,
    /// Only this instrument
    #[arg(long)]
    instrument: Option<Instrument>,
    #[command(flatten)]
    accounts: AccountChoice,
    /// One for each of the node's parties that the token may read, all of the same period
    #[arg(long, conflicts_with = "account")]
    all_parties: bool,
    /// Print CSV, for a spreadsheet
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    caller: Caller,
}

fn date(text: &str) -> Result<Date, &'static str> {
    match text.parse() {
        Ok(When::On(date)) => Ok(date),
        _ => Err("give a date, such as 2027-03-01"),
    }
}

struct Statement<'a> {
    connection: &'a Connection,
    party: &'a Party,
    holdings: Holdings,
    /// Where its stream begins.
    opening: Offset,
    closing: Offset,
    /// The last offset of the day before, which may have been given up or be in doubt. It has the commits after
    /// this, up to and including `closing`.
    day_before: Offset,
    /// A deadline at a close belongs to the day that closes, though its expiry is written after that.
    last_deadline: Offset,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { date, instrument, accounts, all_parties, csv, caller } = arguments;
    caller.call(async |mut connection| {
        // It makes a call for each of its fails.
        connection.client = connection.client.waiting_for_quota();
        let client = &connection.client;
        // A replica catches up before it gives the calendar. So the present is recent, and the calendar no older.
        client.calendar().await?;
        let (founded_at, present) = (client.founded_at().await?, client.offset().await?);
        let (opening, closing, is_final) =
            client.calendar().await?.statement_period(date, founded_at, present)?;
        let parties = match all_parties {
            true => client.access().await?.read,
            false => [connection.party()?.clone()].into(),
        };
        let stream_opening = client.offset_at(opening).await?;
        for (place, party) in parties.iter().enumerate() {
            let holdings = Holdings::of(party).in_accounts(accounts.of(party)?);
            let statement = Statement {
                connection: &connection,
                party,
                holdings: Holdings { instrument: instrument.clone(), ..holdings },
                opening: stream_opening,
                closing,
                day_before: opening,
                last_deadline: Offset(closing.0 + u64::from(is_final)),
            };
            let mut printer = Printer::new(
                client,
                output,
                csv,
                (&statement.holdings, date),
                (opening, closing, is_final),
            );
            if place > 0 {
                printer.follow_another();
            }
            statement.balances(Section::Opening, opening, &mut printer).await?;
            statement.movements(&mut printer).await?;
            statement.balances(Section::Closing, closing, &mut printer).await?;
            statement.fails(present, &mut printer).await?;
            printer.finish().await?;
        }
        Ok(())
    })
}

impl Statement<'_> {
    fn client(&self) -> &Client {
        &self.connection.client
    }

    async fn balances(
        &self,
        section: Section,
        at: Offset,
        printer: &mut Printer<'_>,
    ) -> Result<(), Failure> {
        let balances = self.client().balances_at(self.holdings.clone(), at).await?;
        let entries =
            balances.into_iter().map(|(it, units)| Entry::balance(at, it, units.cast_signed()));
        printer.add(section, entries).await
    }

    async fn movements(&self, printer: &mut Printer<'_>) -> Result<(), Failure> {
        let mut batches = std::pin::pin!(self.batches(self.closing));
        while let Some(batch) = batches.try_next().await? {
            let offers = batch.offers.iter();
            let references = HashMap::<_, _>::from_iter(
                offers.filter_map(|it| Some((it.settlements.last()?, it.reference.as_ref()?))),
            );
            for it in batch.updates.iter().filter(|it| it.offset <= self.closing) {
                let key = TradeKey { submitter: it.submitter.clone(), id: it.trade_id.clone() };
                if it.outcome == Outcome::Committed {
                    let names = (&key, references.get(&key).copied());
                    let entries = self.entries(it.offset, names, &it.legs, None);
                    printer.add(Section::Movements, entries).await?;
                }
            }
        }
        Ok(())
    }

    /// The party's stream from the opening, until a batch has reached `through`.
    fn batches(&self, through: Offset) -> impl Stream<Item = Result<UpdateBatch, Problem>> {
        self.connection.batches(self.party, self.opening, through).map_ok(|mut batch| {
            batch.updates.retain(|it| self.day_before < it.offset);
            batch
        })
    }

    /// A debit for each leg that takes from one of the chosen accounts, and a credit for each that adds to one.
    fn entries(
        &self,
        at: Offset,
        (key, reference): (&TradeKey, Option<&Reference>),
        legs: &[Leg],
        reason: Option<&'static str>,
    ) -> Vec<Entry> {
        let mut entries = Vec::new();
        for leg in legs {
            for (is_credit, account, counterparty) in leg.postings_of(self.party) {
                let account = Account::named(account, leg.instrument.clone());
                if self.holdings.include(&account) {
                    let amount = i128::from(leg.amount.get()) * if is_credit { 1 } else { -1 };
                    entries.push(Entry {
                        trade: Some((key.clone(), counterparty, leg.memo.clone())),
                        reference: reference.cloned(),
                        event: ledger::PaymentId::event(&key.id, legs),
                        reason,
                        ..Entry::balance(at, account, amount)
                    });
                }
            }
        }
        entries
    }
}
