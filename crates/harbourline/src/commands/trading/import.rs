//! `harbourline import`: opening positions from a CSV file.
//!
//! It is an ordinary client. The holders consent with mandates, and the issuers then issue to them.

mod accounts;
mod consent;
mod issuing;
mod positions;
mod series;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use input::csv::CsvError;
use ledger::{Code, Problem};
use serde_json::json;

use self::positions::Positions;
use super::sheets::{self, Mark};
use crate::calls::{ASK_AGAIN, Caller};
use crate::failure::Failure;
use crate::output::Output;

/// Enough to fill the log's batches, and too few to crowd other trades out.
const CALLS_AT_ONCE: usize = 32;

#[derive(clap::Args)]
#[command(after_help = "\
The file has the columns owner, instrument (or isin) and amount. An amount has the instrument's decimals,
as people write it. Call the column `units` to give whole numbers of the smallest unit instead.
An owner is a party, or one of its sub-accounts as PARTY/SUB.

The whole file is checked before anything changes, and it is safe to run the command again.

Examples:
  harbourline import positions.csv --consent --profile clients/participants/custodian.toml
  harbourline import positions.csv --check --as registrar
  harbourline import positions.csv --as registrar")]
pub struct Arguments {
    file: PathBuf,
    /// How many rows the file has below its header. It is needed if a cell has several lines
    #[arg(long, value_name = "COUNT")]
    rows: Option<u64>,
    /// As the holders, open the sub-accounts that are new, and let each issuer issue their positions to them, within 7 days
    #[arg(long)]
    consent: bool,
    /// Check everything, and change nothing
    #[arg(long)]
    check: bool,
    /// Leave alone an account that has been used and holds another amount, rather than fail
    #[arg(long, conflicts_with = "consent")]
    skip_existing: bool,
    /// What separates decimals, for amounts such as 1.000 that can be read in two ways
    #[arg(long)]
    decimal_mark: Option<Mark>,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { file, rows, consent, check, skip_existing, decimal_mark, caller } = arguments;
    caller.call(async |connection| {
        let client = &connection.client;
        let ours = match connection.party() {
            Ok(party) => BTreeSet::from([party.clone()]),
            Err(_) => connection.patiently(async || client.access().await).await?.act,
        };
        // A look-up by name would tell the node who holds what in the rows that are not its own.
        let registry = connection.patiently(async || client.refresh_registry().await).await?;
        let mut positions = Positions::read(&file, rows, decimal_mark, &registry.directory, output)?;
        let in_file = positions.rows.len();
        positions.rows.retain(|it| ours.contains(if consent { &it.owner.party } else { &it.issuer }));
        let (count, role) = (positions.rows.len(), if consent { "owner" } else { "issuer" });
        if count == 0 {
            let why = format!("the caller is the {role} of none of its positions");
            return Err(CsvError::new(&file, why).into());
        }
        let work = async || match consent {
            true => consent::give(&positions, client, check).await,
            false => issuing::issue(&positions, client, check, skip_existing).await,
        };
        // Only a person may begin again, as that would grant what a holder has revoked meanwhile.
        let due = if check { connection.patiently(work).await? } else { work().await? };
        let (before, others) = (count - due, in_file - count);
        let done = match (check, consent) {
            (true, _) => "The file is in order, and nothing has been changed. Positions to do",
            (false, true) => "Positions consented to",
            (false, false) => "Positions imported",
        };
        let text = format!("{done}: {due}. Done before: {before}. Left to other {role}s: {others}.");
        let json = json!({
            "checked_only": check, "positions": due, "done_before": before, "left_to_others": others,
            "offset": connection.patiently(async || client.offset().await).await?,
        });
        output.print(text, json)
    })
}

fn progress(doing: &'static str, positions: usize) -> indicatif::ProgressBar {
    sheets::progress(doing, positions, "positions")
}

/// For a problem that is met after some positions may have been done.
fn cut_short(problem: Problem, what: impl std::fmt::Display) -> Failure {
    let message = format!("{what}: {} Run the command again to do the rest.", problem.message);
    let retryable = problem.retryable() || problem.code == Code::Contended;
    Failure::from(Problem { message, ..problem }).retryable(retryable)
}

/// The command's own calls can fill the node's queue, or use up its token's quota.
async fn once_there_is_room<T>(
    mut call: impl AsyncFnMut() -> Result<T, Problem>,
) -> Result<T, Problem> {
    loop {
        match call().await {
            Err(Problem { code: Code::Overloaded | Code::QuotaExceeded, retry_after, .. }) => {
                tokio::time::sleep(retry_after.unwrap_or_default() + ASK_AGAIN).await;
            }
            answer => return answer,
        }
    }
}
