//! `harbourline updates`: the outcomes of a party's trades, in offset order.

use std::process::ExitCode;

use client::{Client, UpdateBatch};
use futures::TryStreamExt;
use ledger::{Code, Offset, Problem};
use serde_json::{Value, json};

use crate::calls::instructions::{allegement_json, allegement_text, change_json, change_text};
use crate::calls::quantities::Quantities;
use crate::calls::{Caller, offers, render};
use crate::failure::Failure;
use crate::output::{JsonLists, Output, print_part_or_end};

#[derive(clap::Args)]
#[command(after_help = "\
It also shows the instructions of others that await the party.
With --json, each line holds some updates and the offset to resume from.

Examples:
  harbourline updates --as bank-a
  harbourline updates --as bank-a --instructions --follow
  harbourline updates --as bank-a --after 1798880000000000 --follow --json")]
pub struct Arguments {
    /// Start after this offset
    #[arg(long, default_value_t = 0, value_name = "OFFSET")]
    after: u64,
    /// Keep going, through restarts of the node, rather than stop at the present
    #[arg(long)]
    follow: bool,
    /// Also show each change of state of the party's own instructions
    #[arg(long)]
    instructions: bool,
    /// Also show each change of the party's offers, and of those that await it
    #[arg(long)]
    offers: bool,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let Arguments { after, follow, instructions, offers, caller } = arguments;
    caller.call(async |connection| {
        let present = connection.client.offset().await?;
        let mut batches = match (instructions, offers) {
            (true, true) => connection.client.follow_everything(connection.party()?, Offset(after)),
            (false, true) => connection.client.follow_offers(connection.party()?, Offset(after)),
            (true, false) => {
                connection.client.follow_instructions(connection.party()?, Offset(after))
            }
            (false, false) => {
                connection.client.follow_with_allegements(connection.party()?, Offset(after))
            }
        };
        let client = &connection.client;
        if follow {
            while let Some(batch) = batches.try_next().await? {
                if !batch.updates.is_empty()
                    || !batch.allegements.is_empty()
                    || !batch.instructions.is_empty()
                    || !batch.offers.is_empty()
                {
                    let text = text_of(&batch, client, output).await;
                    let mut json = json_without_updates(&batch);
                    json["updates"] = batch.updates.iter().map(render::update_json).collect();
                    output.print_or_end(text, json)?;
                }
            }
            return Ok(());
        }
        let mut all = UpdateBatch {
            updates: Vec::new(),
            allegements: Vec::new(),
            instructions: Vec::new(),
            offers: Vec::new(),
            account_changes: Vec::new(),
            offset: present.min(Offset(after)),
        };
        // The updates are printed as they come, since a history may not fit in memory.
        let (mut json, mut count) = (JsonLists::new(["updates"]), 0);
        // An `after` in the future is put to the node too, which waits for it or refuses it.
        while all.offset < present.max(Offset(after)) {
            let Ok(batch) = tokio::time::timeout(connection.timeout, batches.try_next()).await
            else {
                return Err(Problem::new(Code::Unavailable, "The updates stopped coming").into());
            };
            let Some(batch) = batch? else { break };
            print_part_or_end(match output {
                Output::Text => text_of(&batch, client, output).await,
                Output::Json => json.add(0, batch.updates.iter().map(render::update_json)),
            })?;
            if output == Output::Json {
                all.allegements.extend(batch.allegements);
                all.instructions.extend(batch.instructions);
                all.offers.extend(batch.offers);
            }
            (all.offset, count) = (batch.offset, count + batch.updates.len());
        }
        print_part_or_end(match output {
            Output::Text => format!("Updates: {count}, up to offset {}.\n", all.offset),
            Output::Json => json.end_with(&json_without_updates(&all)) + "\n",
        })
    })
}

/// It is empty for scripts, which so wait for no look-up.
async fn text_of(batch: &UpdateBatch, client: &Client, output: Output) -> String {
    if output == Output::Json {
        return String::new();
    }
    let legs =
        batch.updates.iter().map(|it| &it.legs).chain(batch.allegements.iter().map(|it| &it.legs));
    let instruments = legs.flatten().map(|leg| &leg.instrument);
    // Governance may have changed the decimals since the last batch.
    let quantities =
        &Quantities::of(client, instruments.chain(offers::instruments(&batch.offers))).await;
    let outcomes = batch.updates.iter().map(|it| (it.offset, render::update_text(it, quantities)));
    let alleged = batch.allegements.iter().map(|it| (it.offset, allegement_text(it, quantities)));
    let changes = batch.instructions.iter().map(|it| (it.offset, change_text(it)));
    let offered = batch.offers.iter().map(|it| (it.offset, offers::change_text(it, quantities)));
    let mut news = Vec::from_iter(outcomes.chain(alleged).chain(changes).chain(offered));
    news.sort_by_key(|(offset, _)| *offset);
    news.into_iter().map(|(_, text)| text + "\n").collect()
}

fn json_without_updates(batch: &UpdateBatch) -> Value {
    let allegements = Value::from_iter(batch.allegements.iter().map(allegement_json));
    let instructions = Value::from_iter(batch.instructions.iter().map(change_json));
    let offers = Value::from_iter(batch.offers.iter().map(offers::offer_json));
    json!({ "offset": batch.offset, "allegements": allegements, "instructions": instructions, "offers": offers })
}
