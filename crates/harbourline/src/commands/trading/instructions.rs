//! `harbourline instructions`: where a party's instructions stand, and amending or cancelling one.

use std::process::ExitCode;

use client::{Client, Show};
use ledger::{InstructionStatus, Offset, Party, Problem, TradeId, TradeKey};
use serde_json::{Value, json};

use crate::calls::dates::AmendArgs;
use crate::calls::instructions::{list_text, status_json, status_text};
use crate::calls::{Caller, Connection};
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = "\
An instruction is alleged (another party awaits yours), unmatched, mismatched, pending or in flight,
and in the end settled, failed, cancelled or expired.

Examples:
  harbourline instructions list --as bank-b
  harbourline instructions show t3 --coordinator registrar --as bank-b
  harbourline instructions amend t3 --coordinator registrar --as bank-a --hold
  harbourline instructions cancel t3 --coordinator registrar --as bank-a")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List your open instructions, and those of others that await you
    List {
        /// Also those that have settled, failed, expired or been cancelled
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        caller: Caller,
    },
    /// Show one: your legs, the counterparties', its attempts, and what it is waiting for
    Show(One),
    /// Hold or release one, or give it another priority or deadline
    Amend {
        #[command(flatten)]
        one: One,
        #[command(flatten)]
        amendment: AmendArgs,
    },
    /// Cancel one, unless a trade has got ahead. Its id stays used
    Cancel(One),
}

#[derive(clap::Args)]
struct One {
    /// The id that the instruction names
    id: TradeId,
    /// The coordinator that it names [default: the caller]
    #[arg(long, value_name = "PARTY")]
    coordinator: Option<Party>,
    /// The offset that `instruct` printed. Without it, a replica that is behind may not know the instruction
    #[arg(long, value_name = "OFFSET")]
    min_offset: Option<u64>,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    match arguments.action {
        Action::List { all, caller } => {
            let show = if all { Show::All } else { Show::Open };
            caller.call(async |connection| list(&connection, show, output).await)
        }
        Action::Show(one) => {
            act_on(one, output, async |client, party, key| client.instruction(party, key).await)
        }
        Action::Amend { one, amendment } => act_on(one, output, async |client, party, key| {
            client.amend_instruction(party, key, amendment.amendment()).await
        }),
        Action::Cancel(one) => act_on(one, output, async |client, party, key| {
            client.cancel_instruction(party, key).await
        }),
    }
}

fn act_on(
    One { id, coordinator, min_offset, caller }: One,
    output: Output,
    act: impl AsyncFnOnce(&Client, &Party, &TradeKey) -> Result<InstructionStatus, Problem>,
) -> Result<ExitCode, Failure> {
    caller.call(async |connection| {
        let (client, party) = (&connection.client, connection.party()?);
        let key = TradeKey { submitter: coordinator.unwrap_or_else(|| party.clone()), id };
        client.resume_from(Offset(min_offset.unwrap_or_default()));
        let status = act(client, party, &key).await?;
        output.print(status_text(&status, client).await, status_json(&status))
    })
}

async fn list(connection: &Connection, show: Show, output: Output) -> Result<(), Failure> {
    let listed = connection.client.instructions(connection.party()?, show).await?;
    let footer = format!("Instructions: {}, as of offset {}.", listed.value.len(), listed.offset);
    let text = match listed.value.is_empty() {
        true => footer,
        false => format!("{}\n{footer}", list_text(&listed.value)),
    };
    let instructions = Value::from_iter(listed.value.iter().map(status_json));
    output.print(text, json!({ "offset": listed.offset, "instructions": instructions }))
}
