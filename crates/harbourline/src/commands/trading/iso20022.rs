//! `harbourline iso20022`: a gateway for a bank's settlement system.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use iso20022::{Gateway, GatewayError, Https};
use ledger::{Bic, Code, Party, Problem};

use crate::calls::{Caller, watch_token};
use crate::failure::Failure;
use crate::logging::Logging;

#[derive(clap::Args)]
#[command(after_help = "\
It takes sese.023, sese.020 and sese.030 from FOLDER/inbox, and puts answers, confirmations and statements into
FOLDER/outbox. It runs until it is stopped, and loses no message whenever that is. See docs/integrate/iso20022.md.

Examples:
  harbourline iso20022 gateway --as bank-a
  harbourline iso20022 gateway --as bank-a --listen 0.0.0.0:8443 --certificate cert.pem --key key.pem")]
pub struct Arguments {
    /// Where the inbox, the outbox and the gateway's state are. It is made if it is missing
    folder: PathBuf,
    /// Serve all of the node's parties that the token may read, each with a folder in the outbox
    #[arg(long)]
    all: bool,
    /// The ledger's BIC as a depository. Messages come from it, and any other Dpstry is rejected
    #[arg(long)]
    bic: Option<Bic>,
    /// What messages call a party's main account, if not by the party's name. It may be repeated
    #[arg(long, value_name = "[PARTY=]ID")]
    account: Vec<String>,
    /// Match on CmonId and TradDt too. Each must then be the same on both sides, or absent on both
    #[arg(long = "match")]
    matches_particulars: bool,
    /// For how long after its settlement date an instruction stays open
    #[arg(long, default_value = "60d", value_parser = humantime::parse_duration, value_name = "SPAN")]
    keep_open: Duration,
    /// For how long a file that is not whole may stay unchanged before it is refused
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration, value_name = "SPAN")]
    wait_for_writer: Duration,
    /// If the node has pruned history that was not reported, or the ledger has given up some that was, say so in the outbox and go on
    #[arg(long)]
    accept_gaps: bool,
    /// Take files of many messages, and write files of up to so many. It is far quicker than a file for each
    #[arg(long, value_name = "COUNT")]
    messages_per_file: Option<std::num::NonZeroU16>,
    /// Also serve HTTPS here, to callers with a token of the node
    #[arg(long, value_name = "HOST:PORT", requires_all = ["certificate", "key"])]
    listen: Option<String>,
    /// The PEM file of the certificate chain for HTTPS
    #[arg(long, value_name = "FILE", requires = "listen")]
    certificate: Option<PathBuf>,
    /// The PEM file of its key
    #[arg(long, value_name = "FILE", requires = "listen")]
    key: Option<PathBuf>,
    #[command(flatten)]
    logging: Logging,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments) -> Result<ExitCode, Failure> {
    let Arguments {
        folder, all, bic, keep_open, listen, certificate, key, logging, caller, ..
    } = arguments;
    logging.start();
    let profile_file = caller.profile_file()?;
    caller.call(async |connection| {
        let party = if all { None } else { Some(connection.party()?.clone()) };
        tokio::spawn(watch_token(profile_file.clone(), "gateway"));
        let files = certificate.zip(key);
        let gateway = Gateway {
            accounts: accounts(&arguments.account, party.as_ref())?,
            https: listen.zip(files).map(|(listen, (certificate, key))| Https { listen, certificate, key }),
            matches_particulars: arguments.matches_particulars,
            patience: arguments.wait_for_writer,
            accepts_gaps: arguments.accept_gaps,
            messages_per_file: arguments.messages_per_file,
            folder: folder.clone(),
            profile_file,
            party,
            bic,
            keep_open,
        };
        let Err(error) = gateway.run().await;
        Err(match error {
            GatewayError::Node(problem @ Problem { code: Code::HistoryPruned | Code::OffsetAbandoned, .. }) => {
                let what = match problem.code {
                    Code::HistoryPruned => "The node has pruned history that the gateway has not reported",
                    _ => "The ledger has given up history that the gateway has reported",
                };
                let advice = "Give --accept-gaps to say so in the outbox and go on, and reconcile from a statement";
                Failure::new(problem.code.as_str(), format!("{what}. {advice}."))
            }
            GatewayError::Node(problem) => problem.into(),
            GatewayError::Setup(it) => Failure::new(it.code, it.message).retryable(it.retryable),
            why => Failure::new(
                "DATA_DIR_UNUSABLE",
                format!("The gateway cannot use {}: {why}. Correct that, and start it again.", folder.display()),
            ),
        })
    })
}

fn accounts(given: &[String], own: Option<&Party>) -> Result<BTreeMap<Party, String>, Problem> {
    let mut accounts = BTreeMap::new();
    for text in given {
        let (party, id) = text.split_once('=').unwrap_or((own.map_or("", Party::as_str), text));
        let is_free =
            (1..=34).contains(&id.chars().count()) && accounts.values().all(|it| it != id);
        if !is_free || accounts.insert(party.parse()?, id.to_owned()).is_some() {
            let rule = "Each --account gives one party an id of its own, of 1 to 34 characters";
            return Err(Problem::new(Code::InvalidRequest, rule));
        }
    }
    Ok(accounts)
}
