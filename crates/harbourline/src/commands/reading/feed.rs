//! `harbourline feed`: a party's history and balances, kept in PostgreSQL.

use std::path::PathBuf;
use std::process::ExitCode;

use feed::{DatabaseConfig, Feed, FeedError};
use ledger::Code;

use crate::calls::{Caller, watch_token};
use crate::failure::Failure;
use crate::logging::Logging;

#[derive(clap::Args)]
#[command(after_help = "\
It creates its tables in the schema `harbourline`, and runs until it is stopped. It outlasts restarts of
the node and the database, and goes on where it left off, so that every row is written exactly once.

Examples:
  harbourline feed --all --profile clients/participants/custodian.toml --database postgresql://feed@localhost/books
  harbourline feed --as bank-a --database postgresql://feed@localhost/books")]
pub struct Arguments {
    /// The database, as a URL or as keywords such as "host=db user=feed dbname=books". As for psql,
    /// PGHOST and the like give what it leaves out
    #[arg(long, env = "HARBOURLINE_DATABASE", hide_env_values = true, value_name = "ADDRESS")]
    database: String,
    /// Require TLS, to a database that one of the certificates in this PEM file has certified
    #[arg(long, value_name = "FILE")]
    database_authority: Option<PathBuf>,
    /// Feed all of the node's parties that the token may read, on one stream
    #[arg(long)]
    all: bool,
    /// If the node has pruned history that the database lacks, record the gap and go on
    #[arg(long)]
    accept_gaps: bool,
    #[command(flatten)]
    logging: Logging,
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments) -> Result<ExitCode, Failure> {
    let Arguments { database, database_authority, all, accept_gaps, logging, caller } = arguments;
    logging.start();
    let database =
        DatabaseConfig::new(&database, database_authority.as_deref()).map_err(failure)?;
    let profile_file = caller.profile_file()?;
    caller.call(async |connection| {
        let party = if all { None } else { Some(connection.party()?.clone()) };
        tokio::spawn(watch_token(profile_file.clone(), "feed"));
        let feed = Feed { profile_file, party, database, accepts_gaps: accept_gaps };
        let Err(error) = feed.run().await;
        Err(failure(error))
    })
}

fn failure(error: FeedError) -> Failure {
    match error {
        FeedError::Node(problem) if problem.code == Code::HistoryPruned => Failure::new(
            problem.code.as_str(),
            "The node has pruned history that the database lacks. Use a replica that keeps more, \
             or give --accept-gaps to go on from the node's balances.",
        ),
        FeedError::Node(problem) => problem.into(),
        FeedError::Interrupted(why) | FeedError::Unfit(why) | FeedError::Refused(why) => {
            Failure::new(
                "BAD_DATABASE",
                format!("The feed cannot use the database: {why}. Correct that, or name another."),
            )
        }
    }
}
