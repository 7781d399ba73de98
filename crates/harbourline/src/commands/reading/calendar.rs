//! `harbourline calendar`: the business days that governance has listed.

use std::process::ExitCode;

use serde_json::json;

use crate::calls::Caller;
use crate::calls::render::date;
use crate::failure::Failure;
use crate::output::{Output, table};

#[derive(clap::Args)]
#[command(after_help = "\
An instruction with --settle-from settles only between a day's opening and its close, or its cash
cut-off if it has a leg in a currency. With --json this prints what `govern set-calendar` reads.

Example:
  harbourline calendar --as bank-a")]
pub struct Arguments {
    #[command(flatten)]
    caller: Caller,
}

pub fn run(Arguments { caller }: Arguments, output: Output) -> Result<ExitCode, Failure> {
    caller.call(async |connection| {
        let calendar = connection.client.calendar().await?;
        let (_, days) = calendar.parts();
        let mut rows = table(["date", "opens", "cash cut-off", "closes"]);
        for day in &days {
            rows.add_row([
                day.date.clone(),
                date(day.opens_at),
                date(day.cash_cut_off),
                date(day.closes_at),
            ]);
        }
        let text = match days[..] {
            [] => "The calendar lists no days, so the ledger is always open.".to_owned(),
            _ => rows.to_string(),
        };
        output.print(text, json!({ "days": days }))
    })
}
