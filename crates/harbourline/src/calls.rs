//! What the commands that call a participant's API have in common.

pub mod dates;
pub mod instructions;
pub mod legs;
pub mod offers;
pub mod order;
pub mod quantities;
pub mod render;
pub mod zones;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use client::{Accounts, Client, Holdings, Profile, ReadAt, UpdateBatch};
use futures::{Stream, TryStreamExt, stream};
use ledger::{AccountName, Amount, Code, Instrument, Offset, Party, Problem};

use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::process::block_on;

/// These are about the node as a whole, and end by themselves: it is restarting, or has no leader or no room.
pub const PASSING: [Code; 4] =
    [Code::Unavailable, Code::NotReady, Code::Overloaded, Code::QuotaExceeded];
pub const ASK_AGAIN: Duration = Duration::from_millis(100);

/// Who is calling, and which node.
#[derive(clap::Args)]
#[command(next_help_heading = "Who is calling")]
pub struct Caller {
    /// The party to speak for. Without --profile, its profile is DIR/clients/PARTY.toml, or else its host's
    #[arg(long = "as", env = "HARBOURLINE_AS", value_name = "PARTY")]
    party: Option<Party>,
    #[command(flatten)]
    cluster: ClusterDir,
    /// A client profile: the node's addresses, a token and a sealing key
    #[arg(long, env = "HARBOURLINE_PROFILE", value_name = "FILE")]
    profile: Option<PathBuf>,
    /// The ticket that `govern resume-log` has printed, in place of the profile's. Every change on a resumed log needs it
    #[arg(long, env = "HARBOURLINE_TICKET")]
    ticket: Option<ledger::Ticket>,
    /// How long to wait for an answer, such as 500ms or 2m
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration, value_name = "SPAN")]
    timeout: Duration,
    #[arg(from_global)]
    json: bool,
}

pub struct Connection {
    pub client: Client,
    pub timeout: Duration,
    party: Option<Party>,
}

impl Connection {
    /// All of the party's stream from `after` on, until a batch has reached `through`.
    pub fn batches(
        &self,
        party: &Party,
        after: Offset,
        through: Offset,
    ) -> impl Stream<Item = Result<UpdateBatch, Problem>> + use<> {
        let (start, timeout) = ((self.client.follow_everything(party, after), after), self.timeout);
        stream::try_unfold(start, move |(mut batches, reached)| async move {
            if through <= reached {
                return Ok(None);
            }
            let next = tokio::time::timeout(timeout, batches.try_next()).await;
            let stopped = || Problem::new(Code::Unavailable, "The updates stopped coming");
            let batch = next.map_err(|_| stopped())??.ok_or_else(stopped)?;
            let reached = batch.offset;
            Ok(Some((batch, (batches, reached))))
        })
    }

    /// Repeats a read while it meets a problem that [passes](PASSING), for up to the timeout.
    pub async fn patiently<T, E: Into<Failure>>(
        &self,
        mut read: impl AsyncFnMut() -> Result<T, E>,
    ) -> Result<T, Failure> {
        let began = Instant::now();
        loop {
            match read().await.map_err(Into::into) {
                Err(failure) if failure.has_one_of(&PASSING) && began.elapsed() < self.timeout => {
                    tokio::time::sleep(ASK_AGAIN).await;
                }
                answer => return answer,
            }
        }
    }

    pub fn party(&self) -> Result<&Party, Problem> {
        let missing = "The profile names no party, so the command needs --as PARTY";
        self.party.as_ref().ok_or_else(|| Problem::new(Code::InvalidRequest, missing))
    }
}

impl Caller {
    pub fn call(
        self,
        command: impl AsyncFnOnce(Connection) -> Result<(), Failure>,
    ) -> Result<ExitCode, Failure> {
        let profile = self.load_profile()?;
        // A script may take all of standard error for JSON.
        if let Some(warning) = token_warning(&profile).filter(|_| !self.json) {
            eprintln!("warning[{TOKEN_EXPIRING}]: {warning}");
        }
        block_on(async {
            let client = Client::connect(&profile).await?.with_timeout(self.timeout);
            let party = self.party.or(profile.party);
            command(Connection { client, timeout: self.timeout, party }).await?;
            Ok(ExitCode::SUCCESS)
        })
    }

    pub fn load_profile(&self) -> Result<Profile, Failure> {
        let profile = Profile::load(self.profile_file()?)?;
        Ok(Profile { ticket: self.ticket.or(profile.ticket), ..profile })
    }

    pub fn profile_file(&self) -> Result<PathBuf, Failure> {
        let party = match (&self.profile, &self.party) {
            (Some(file), _) => return Ok(file.clone()),
            (None, Some(party)) => party,
            (None, None) => {
                let missing = "Say who is calling, with --as PARTY or --profile FILE";
                return Err(Problem::new(Code::InvalidRequest, missing).into());
            }
        };
        let file = self.cluster.dir.join("clients").join(format!("{party}.toml"));
        if file.exists() {
            return Ok(file);
        }
        let cluster = self.cluster.load()?;
        let Some(host) = cluster.host_of(party.as_str()) else {
            let unknown =
                format!("The cluster in {} has no party {party}", self.cluster.dir.display());
            return Err(Problem::new(Code::UnknownParty, unknown).into());
        };
        // Parties that were added from a file have no profiles of their own.
        Ok(Some(cluster.participant_profile(&host.name)).filter(|it| it.exists()).unwrap_or(file))
    }
}

pub const TOKEN_EXPIRING: &str = "TOKEN_EXPIRING";

pub fn token_warning(profile: &Profile) -> Option<String> {
    let now = SystemTime::now();
    let expiry = api::token::near_expiry(&profile.token, now)?;
    let (verb, time) =
        (if expiry <= now { "expired" } else { "expires" }, humantime::format_rfc3339(expiry));
    Some(format!("the profile's token {verb} at {time}; put a new one in it"))
}

/// Warns in the log of a command that runs for long, once its token is about to expire.
pub async fn watch_token(profile_file: PathBuf, command: &str) {
    loop {
        tokio::time::sleep(Duration::from_secs(3600)).await;
        if let Some(what) = Profile::load(&profile_file).ok().as_ref().and_then(token_warning) {
            tracing::warn!(code = TOKEN_EXPIRING, what, "the {command} will stop");
        }
    }
}

/// Which holdings to read, and as of when.
#[derive(clap::Args)]
pub struct Selection {
    /// Only this instrument
    instrument: Option<Instrument>,
    /// Everybody's holdings of what the party issues, rather than its own
    #[arg(long)]
    as_issuer: bool,
    #[command(flatten)]
    accounts: AccountChoice,
    /// As of exactly this offset, past or future
    #[arg(long, value_name = "OFFSET", conflicts_with = "min_offset")]
    at: Option<u64>,
    /// Wait until the node has read at least this far
    #[arg(long, value_name = "OFFSET")]
    min_offset: Option<u64>,
}

/// Which of the party's own accounts to read.
#[derive(clap::Args)]
pub struct AccountChoice {
    /// This sub-account, as PARTY/SUB, in place of the main account
    #[arg(long, conflicts_with = "all_accounts")]
    account: Option<String>,
    /// The main account and every sub-account
    #[arg(long)]
    all_accounts: bool,
}

impl AccountChoice {
    pub fn of(&self, party: &Party) -> Result<Accounts, Problem> {
        Ok(match &self.account {
            Some(name) => Accounts::Only(AccountName::parse_for(party, "--account", name)?),
            None if self.all_accounts => Accounts::All,
            None => Accounts::Main,
        })
    }
}

impl Selection {
    pub async fn of_caller(self, connection: &Connection) -> Result<Holdings, Problem> {
        let party = connection.party()?;
        if self.as_issuer && self.instrument.is_none() {
            let registry =
                connection.client.look_up(&client::NameQuery::of_parties([party.clone()])).await?;
            if !registry.directory.details.issuers.contains(party) {
                return Err(Problem::new(Code::NotIssuer, format!("{party} issues nothing")));
            }
        }
        let at = match (self.at, self.min_offset) {
            (Some(offset), _) => ReadAt::Exactly(Offset(offset)),
            (None, Some(offset)) => ReadAt::AtLeast(Offset(offset)),
            (None, None) => ReadAt::Latest,
        };
        let (accounts, Self { instrument, as_issuer, .. }) = (self.accounts.of(party)?, self);
        Ok(Holdings { party: party.clone(), instrument, as_issuer, accounts, at })
    }
}

/// A whole number, in which `_` may group the digits.
pub fn amount(text: &str) -> Result<Amount, Problem> {
    let units = text.replace('_', "").parse().map_err(|_| {
        Problem::new(Code::InvalidAmount, "The amount is not a whole number, or is too large")
    });
    Amount::new(units?)
}

pub fn memo(text: &str) -> Result<ledger::Memo, Problem> {
    text.to_owned().try_into()
}
