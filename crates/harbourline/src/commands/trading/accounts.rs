//! `harbourline accounts`: a party's sub-accounts, and the freezes of owners and issuers.

use std::process::ExitCode;

use futures::TryStreamExt;
use ledger::{AccountScope, AccountSetting, AccountState, AccountStatus, Instrument, Offset};
use serde_json::{Value, json};

use crate::calls::Caller;
use crate::calls::dates::exact_time;
use crate::failure::Failure;
use crate::output::{JsonLists, Output, print_part_or_end, table};

#[derive(clap::Args)]
#[command(after_help = "\
An account is PARTY, which is open from the start, or PARTY/SUB. A frozen one can be credited, and not debited.
With --instrument, the caller acts as its issuer. Only whoever froze an account can open it again.

Examples:
  harbourline accounts open bank-a/c7 --as bank-a
  harbourline accounts freeze bank-a/c7 --as bank-a
  harbourline accounts freeze bank-a/c7 --instrument XS0001 --as registrar
  harbourline accounts list --as bank-a")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Open a new sub-account, or lift your own freeze or closure
    Open {
        #[command(flatten)]
        target: Target,
        /// The offset of the listing on which you decided. Any later freeze then stays [default: now]
        #[arg(long, value_name = "OFFSET")]
        as_of: Option<u64>,
    },
    /// After a resumed log, open all accounts and instruments that only it has frozen. Make your lost freezes again first
    ///
    /// With a participant's profile and no --as, it does so for every party that the token acts for.
    Reopen(Caller),
    /// Stop all debits. It answers once those that were under way are decided
    Freeze(Target),
    /// Stop all debits and credits of an account that is empty
    Close(Target),
    /// Show your accounts, with their states and their issuers' freezes
    List {
        /// Show the accounts in which you have frozen an instrument that you issue
        #[arg(long)]
        as_issuer: bool,
        #[command(flatten)]
        reader: Reader,
    },
    /// Show every change of those states, oldest first
    History(Reader),
}

#[derive(clap::Args)]
struct Target {
    /// PARTY or PARTY/SUB. An issuer opens '*' to lift what a resumed log has frozen of one instrument
    account: String,
    /// As its issuer, set only what the account holds of this
    #[arg(long)]
    instrument: Option<Instrument>,
    #[command(flatten)]
    caller: Caller,
}

#[derive(clap::Args)]
struct Reader {
    /// Wait until the node has read at least this far
    #[arg(long, value_name = "OFFSET", default_value_t = 0, hide_default_value = true)]
    min_offset: u64,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    match arguments.action {
        Action::Open { target, as_of } => set(target, AccountState::Open, as_of, output),
        Action::Reopen(caller) => reopen(caller, output),
        Action::Freeze(target) => set(target, AccountState::Frozen, None, output),
        Action::Close(target) => set(target, AccountState::Closed, None, output),
        Action::List { as_issuer, reader } => list(reader, as_issuer, output),
        Action::History(reader) => history(reader, output),
    }
}

fn set(
    target: Target,
    state: AccountState,
    as_of: Option<u64>,
    output: Output,
) -> Result<ExitCode, Failure> {
    let scope = AccountScope::parse(&target.account, target.instrument)?;
    target.caller.call(async |connection| {
        let setting = AccountSetting { party: connection.party()?.clone(), scope, state };
        let offset = match as_of {
            Some(as_of) => connection.client.set_account_as_of(Offset(as_of), &setting).await?,
            None => connection.client.set_account(&setting).await?,
        };
        let done = match state {
            AccountState::Open => "Opened",
            AccountState::Frozen => "Frozen",
            AccountState::Closed => "Closed",
        };
        output.print(format!("{done}, from offset {offset}."), json!({ "offset": offset }))
    })
}

fn reopen(caller: Caller, output: Output) -> Result<ExitCode, Failure> {
    caller.call(async |connection| {
        let parties = match connection.party() {
            Ok(party) => vec![party.clone()],
            Err(_) => connection.client.parties_acted_for().await?,
        };
        let offset = connection.client.reopen(&parties).await?;
        let whose = match &parties[..] {
            [party] => party.to_string(),
            all => format!("{} parties", all.len()),
        };
        let text = format!("The accounts and instruments of {whose} are open from offset {offset}, but for what has been frozen or closed.");
        output.print(text, json!({ "offset": offset, "parties": parties }))
    })
}

fn list(reader: Reader, as_issuer: bool, output: Output) -> Result<ExitCode, Failure> {
    reader.caller.call(async |connection| {
        let (client, party) = (&connection.client, connection.party()?);
        client.resume_from(Offset(reader.min_offset));
        let (mut pages, awaiting) = match as_issuer {
            true => (client.accounts_frozen_by(party), client.instruments_frozen_by_resumption(party).await?),
            false => (client.accounts(party), Vec::new()),
        };
        // An opening must have seen every page, so the first one's offset is the one to name.
        let (mut json, mut first_offset) = (JsonLists::new(["accounts"]), None);
        while let Some(page) = pages.try_next().await? {
            first_offset.get_or_insert(page.offset);
            print_part_or_end(match output {
                Output::Json => json.add(0, page.value.iter().map(status_json)),
                Output::Text => table_of(&page.value),
            })?;
        }
        let offset = first_offset.unwrap_or_default();
        print_part_or_end(match output {
            Output::Json => {
                json.end_with(&json!({ "offset": offset, "instruments_frozen_by_resumption": awaiting })) + "\n"
            }
            Output::Text if awaiting.is_empty() => format!("As of offset {offset}.\n"),
            Output::Text => format!(
                "The resumed log has frozen all holdings of {}. Freeze again what you intend to, and then run `accounts reopen`.\nAs of offset {offset}.\n",
                names(&awaiting)
            ),
        })
    })
}

fn names(instruments: &[Instrument]) -> String {
    Vec::from_iter(instruments.iter().map(Instrument::as_str)).join(" ")
}

fn status_json(it: &AccountStatus) -> Value {
    json!({
        "account": it.account, "state": it.state.as_str(), "frozen_instruments": it.frozen_instruments,
        "frozen_by_resumption": it.is_frozen_by_resumption,
    })
}

fn table_of(accounts: &[AccountStatus]) -> String {
    let mut rows = table(["account", "state", "frozen by issuers"]);
    for it in accounts {
        let state = if it.is_frozen_by_resumption {
            "frozen until it is reopened"
        } else {
            it.state.as_str()
        };
        rows.add_row([it.account.to_string(), state.into(), names(&it.frozen_instruments)]);
    }
    format!("{rows}\n")
}

fn history(reader: Reader, output: Output) -> Result<ExitCode, Failure> {
    reader.caller.call(async |connection| {
        let (client, party) = (&connection.client, connection.party()?);
        client.resume_from(Offset(reader.min_offset));
        let (mut json, mut page) = (JsonLists::new(["changes"]), client.account_changes(party, Offset::ZERO).await?);
        while let Some(last) = page.value.last().map(|it| it.offset) {
            print_part_or_end(match output {
                Output::Json => json.add(0, page.value.iter().map(|it| {
                    json!({ "offset": it.offset, "account": it.account, "state": it.state.as_str(), "instrument": it.instrument })
                })),
                Output::Text => {
                    let mut rows = table(["time", "account", "state", "by the issuer of"]);
                    for it in &page.value {
                        let (time, instrument) = (exact_time(it.offset).to_string(), names(it.instrument.as_slice()));
                        rows.add_row([time, it.account.to_string(), it.state.as_str().into(), instrument]);
                    }
                    format!("{rows}\n")
                }
            })?;
            page = client.account_changes(party, last).await?;
        }
        print_part_or_end(match output {
            Output::Json => json.end_with(&json!({ "offset": page.offset })) + "\n",
            Output::Text => format!("As of offset {}.\n", page.offset),
        })
    })
}
