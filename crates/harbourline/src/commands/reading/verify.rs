//! `harbourline verify`: checks a receipt against the consortium's public keys, and calls nobody.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use api::v1;
use client::{ConsortiumKeys, Receipt};
use ledger::{Code, Offset, Problem};
use serde_json::{Value, json};

use crate::calls::render::{leg_json, legs_text};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
It exits with 1 unless the receipt is genuine. docs/integrate/receipts.md says exactly what that proves.

Example:
  harbourline verify t1.json --keys keys.json")]
pub struct Arguments {
    /// From `harbourline receipt`, or from GET /v1/receipt
    receipt: PathBuf,
    /// From `harbourline public-keys`, or from GET /v1/public-keys, at a node that you trust
    #[arg(long, value_name = "FILE")]
    keys: PathBuf,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let keys = read_keys(&arguments.keys)?;
    let receipt = read_receipt(&arguments.receipt)?;
    let deadline = receipt.verify(&keys)?;

    let finality = &receipt.finality;
    let (key, party) = (&finality.trade.header.value.key, &finality.party);
    let legs = Vec::from_iter(finality.trade.legs.iter().map(|(_, leg)| leg.value.clone()));
    let hidden_legs = finality.trade.leg_count() - legs.len();
    let text = format!(
        "Verified: trade {} of {} committed at {}, with these legs of {party}.\n{}\n\
         Legs not shown: {hidden_legs}.\n\
         The node of {party} vouches for that moment. The mediator's signature puts it after {}, \
         and no later than {}.",
        key.id,
        key.submitter,
        time(finality.committed_at),
        legs_text(&legs, &Default::default()),
        time(finality.requested_at),
        time(deadline),
    );
    let json = json!({
        "party": party,
        "submitter": key.submitter,
        "trade_id": key.id,
        "root": finality.root.0.to_string(),
        "requested_at": finality.requested_at,
        "committed_at": finality.committed_at,
        "deadline": deadline,
        "legs": Value::from_iter(legs.iter().map(leg_json)),
        "hidden_legs": hidden_legs,
    });
    output.print(text, json).map(|()| ExitCode::SUCCESS)
}

fn time(offset: Offset) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(offset.0))
}

fn read_keys(file: &Path) -> Result<ConsortiumKeys, Failure> {
    let keys = parse(&read(file)?).and_then(|json| {
        let keys = json_api::from_value::<v1::PublicKeys>(json)?;
        let keys = ConsortiumKeys::try_from(keys).ok().filter(|it| !it.eras.is_empty());
        Ok(keys.ok_or("its keys are missing or damaged")?)
    });
    keys.map_err(|why| {
        let file = file.display();
        let message = format!("{file} is not as `public-keys` wrote it: {why}. Export it again.");
        Failure::new("BAD_KEY_FILE", message)
    })
}

/// A file that was cut short or badly saved says nothing about the trade, so it is not called false.
fn read_receipt(file: &Path) -> Result<Receipt, Failure> {
    let json = parse(&read(file)?).map_err(|why| {
        let advice = "Nothing has been verified. Get another copy of the file.";
        Failure::new(
            "RECEIPT_UNREADABLE",
            format!("Cannot read {}: {why}. {advice}", file.display()),
        )
    })?;
    let receipt = json_api::from_value::<v1::Receipt>(json).map_err(|why| {
        Problem::new(Code::InvalidReceipt, format!("The file is not a receipt: {why}"))
    })?;
    Ok(receipt.try_into()?)
}

fn parse(bytes: &[u8]) -> Result<Value, Box<dyn Error>> {
    Ok(input::json::parse(&input::decode(bytes)?)?)
}

fn read(file: &Path) -> Result<Vec<u8>, Failure> {
    std::fs::read(file).map_err(|error| {
        Failure::new(
            "IO_FAILED",
            format!("Cannot read {}: {error}. Check the path.", file.display()),
        )
    })
}
