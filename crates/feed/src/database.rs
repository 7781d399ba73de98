//! One connection to PostgreSQL, on which every transaction is a compare-and-set of the party's offset.

use std::error::Error as _;
use std::path::Path;
use std::time::Duration;

use ledger::{Balance, Offset, Party};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::FeedError;
use crate::rows::Rows;

/// The number in `schema.sql`.
const SCHEMA_VERSION: i32 = 1;
/// After this long without an answer, a connection is given up.
const PATIENCE: Duration = Duration::from_secs(10);
/// The tables that grow with the party's history.
const HISTORY: [&str; 6] =
    ["trades", "legs", "receipts", "instruction_changes", "movements", "gaps"];

pub struct DatabaseConfig {
    connection: Config,
    tls: MakeRustlsConnect,
}

impl DatabaseConfig {
    /// `address` is a URL or a list of keywords, as for `psql`. With an `authority`, the connection
    /// must be TLS to a server that it has certified. Without one, the connection is not encrypted.
    pub fn new(address: &str, authority: Option<&Path>) -> Result<Self, FeedError> {
        // The address may hold a password, so no message repeats it.
        let mut connection: Config = address
            .parse()
            .map_err(|_| FeedError::Refused("its address cannot be understood".into()))?;
        let mut roots = RootCertStore::empty();
        if let Some(file) = authority {
            let certificates = CertificateDer::pem_file_iter(file).into_iter().flatten();
            roots.add_parsable_certificates(certificates.flatten());
            if roots.is_empty() {
                let why = format!("no certificate can be read from {}", file.display());
                return Err(FeedError::Refused(why));
            }
        } else if connection.get_ssl_mode() == SslMode::Require {
            let why = "its address asks for TLS, which needs --database-authority";
            return Err(FeedError::Refused(why.into()));
        }
        connection.ssl_mode(if roots.is_empty() { SslMode::Disable } else { SslMode::Require });
        let tls = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { connection, tls: MakeRustlsConnect::new(tls) })
    }
}

/// The same address with its hosts rotated, and the feed's own settings. The library can only add hosts, so the rest is copied.
fn beginning_with(address: &Config, first_host: usize) -> Config {
    fn rotated<T>(list: &[T], by: usize) -> impl Iterator<Item = &T> {
        list.iter().cycle().skip(by % list.len().max(1)).take(list.len())
    }
    let mut next = Config::new();
    for host in rotated(address.get_hosts(), first_host) {
        match host {
            Host::Tcp(name) => next.host(name),
            Host::Unix(path) => next.host_path(path),
        };
    }
    rotated(address.get_hostaddrs(), first_host).for_each(|it| _ = next.hostaddr(*it));
    rotated(address.get_ports(), first_host).for_each(|it| _ = next.port(*it));
    address.get_user().map(|it| next.user(it));
    address.get_password().map(|it| next.password(it));
    address.get_dbname().map(|it| next.dbname(it));
    address.get_options().map(|it| next.options(it));
    address.get_keepalives_interval().map(|it| next.keepalives_interval(it));
    address.get_keepalives_retries().map(|it| next.keepalives_retries(it));
    next.ssl_mode(address.get_ssl_mode())
        .ssl_negotiation(address.get_ssl_negotiation())
        .channel_binding(address.get_channel_binding())
        .target_session_attrs(address.get_target_session_attrs())
        .load_balance_hosts(address.get_load_balance_hosts())
        .keepalives(address.get_keepalives())
        .application_name("harbourline feed")
        .connect_timeout(PATIENCE)
        .tcp_user_timeout(PATIENCE)
        .keepalives_idle(PATIENCE);
    next
}

pub struct Database {
    client: Client,
    /// Dropping it closes the socket, even while a query is unanswered.
    _connection: JoinSet<Result<(), tokio_postgres::Error>>,
    party: String,
    offset: Offset,
}

impl Database {
    /// Creates the tables if they are not there. `founded` tells this ledger from any other.
    ///
    /// Of several hosts in the address, one that is frozen would keep the later ones from being
    /// tried. So each timeout is to move the `first_host` on by one.
    pub async fn open(
        config: &DatabaseConfig,
        first_host: usize,
        party: &Party,
        founded: Offset,
    ) -> Result<Self, FeedError> {
        let address = beginning_with(&config.connection, first_host);
        let (mut client, connection) = address.connect(config.tls.clone()).await?;
        let connection = JoinSet::from_iter([connection]);
        // A feed whose machine has vanished must not keep the next one waiting for its locks.
        let settings =
            "SET search_path = harbourline; SET idle_in_transaction_session_timeout = '10s'";
        client.batch_execute(settings).await?;

        let transaction = client.transaction().await?;
        prepare_tables(&transaction).await?;
        let (party, founded) = (party.to_string(), column(founded));
        let first = "INSERT INTO progress VALUES ($1, $2, 0) ON CONFLICT DO NOTHING";
        transaction.execute(first, &[&party, &founded]).await?;
        let progress = "SELECT ledger_founded, ledger_offset FROM progress WHERE party = $1";
        let progress = transaction.query_one(progress, &[&party]).await?;
        if progress.try_get::<_, i64>(0)? != founded {
            let why = format!("it holds the history of {party} on another ledger");
            return Err(FeedError::Refused(why));
        }
        let offset = Offset(progress.try_get::<_, i64>(1)?.cast_unsigned());
        transaction.commit().await?;
        Ok(Self { client, _connection: connection, party, offset })
    }

    pub fn offset(&self) -> Offset {
        self.offset
    }

    /// `rows` are all that happened after [`Self::offset`], up to `through`.
    pub async fn append(&mut self, rows: Rows, through: Offset) -> Result<(), FeedError> {
        let after = self.offset;
        self.move_to(through, async |transaction, party| {
            for (table, mut rows) in rows.by_table() {
                rows.iter_mut().for_each(|row| row["party"] = party.into());
                let insert = format!(
                    "INSERT INTO {table} SELECT * FROM json_populate_recordset(NULL::{table}, $1)"
                );
                transaction.execute(&insert, &[&Value::from(rows)]).await?;
            }
            add_to_balances(transaction, party, after, 1).await
        })
        .await
    }

    /// Records a gap, and one movement for each balance that differs from these at its end.
    pub async fn skip_to(
        &mut self,
        offset: Offset,
        balances: impl Iterator<Item = Balance>,
    ) -> Result<(), FeedError> {
        let (after, balances) = (self.offset, Value::from_iter(balances.map(|it| json!(it))));
        self.move_to(offset, async |transaction, party| {
            let gap = "INSERT INTO gaps VALUES ($1, $2, $3)";
            transaction.execute(gap, &[&party, &column(after), &column(offset)]).await?;
            let differences = "
                INSERT INTO movements
                SELECT $1, $2, owner, instrument,
                    coalesce(new.amount, 0) - coalesce(old.amount, 0),
                    coalesce(new.amount_in_lots, 0) - coalesce(old.amount_in_lots, 0)
                FROM json_populate_recordset(NULL::balances, $3) AS new
                FULL JOIN (SELECT * FROM balances WHERE party = $1) AS old USING (owner, instrument)
                WHERE (new.amount, new.amount_in_lots) IS DISTINCT FROM (old.amount, old.amount_in_lots)";
            transaction.execute(differences, &[&party, &column(offset), &balances]).await?;
            add_to_balances(transaction, party, after, 1).await
        })
        .await
    }

    /// Takes back all that came after `offset`, and keeps a copy of it in `abandoned`.
    pub async fn undo_after(&mut self, offset: Offset) -> Result<(), FeedError> {
        // A gap is one movement, so the tables cannot stand at an offset within it.
        let whole =
            "SELECT least(min(after_offset), $2) FROM gaps WHERE party = $1 AND ledger_offset > $2";
        let offset = column(offset.min(self.offset));
        let whole = self.client.query_one(whole, &[&self.party, &offset]).await?;
        let offset = Offset(whole.try_get::<_, i64>(0)?.cast_unsigned());
        self.move_to(offset, async |transaction, party| {
            add_to_balances(transaction, party, offset, -1).await?;
            for table in HISTORY {
                let undo = format!(
                    "WITH gone AS (DELETE FROM {table} WHERE party = $1 AND ledger_offset > $2 RETURNING *)
                     INSERT INTO abandoned SELECT party, '{table}', to_jsonb(gone) FROM gone"
                );
                transaction.execute(&undo, &[&party, &column(offset)]).await?;
            }
            Ok(())
        })
        .await
    }

    async fn move_to(
        &mut self,
        offset: Offset,
        write: impl AsyncFnOnce(&Transaction, &str) -> Result<(), FeedError>,
    ) -> Result<(), FeedError> {
        let transaction = self.client.transaction().await?;
        let set = "UPDATE progress SET ledger_offset = $3 WHERE party = $1 AND ledger_offset = $2";
        let (from, to) = (column(self.offset), column(offset));
        if transaction.execute(set, &[&self.party, &from, &to]).await? == 0 {
            return Err(FeedError::Interrupted("another feed writes this party's rows".into()));
        }
        write(&transaction, &self.party).await?;
        transaction.commit().await?;
        self.offset = offset;
        Ok(())
    }
}

async fn prepare_tables(transaction: &Transaction<'_>) -> Result<(), FeedError> {
    // The lock keeps two feeds from creating the tables at once.
    transaction.batch_execute("SELECT pg_advisory_xact_lock(hashtext('harbourline feed'))").await?;
    let facts = "SELECT current_setting('server_encoding'), EXISTS (
        SELECT FROM pg_tables WHERE schemaname = 'harbourline' AND tablename = 'version')";
    let facts = transaction.query_one(facts, &[]).await?;
    // In any other encoding, a counterparty could stop the feed with one letter of a memo.
    if facts.try_get::<_, &str>(0)? != "UTF8" {
        return Err(FeedError::Refused("its encoding is not UTF8".into()));
    }
    if !facts.try_get::<_, bool>(1)? {
        transaction.batch_execute(include_str!("schema.sql")).await?;
    }
    match transaction.query_one("SELECT version FROM version", &[]).await?.try_get(0)? {
        SCHEMA_VERSION => Ok(()),
        other => Err(FeedError::Refused(format!(
            "its tables are of version {other}, and this build writes version {SCHEMA_VERSION}"
        ))),
    }
}

/// Adds the movements after an offset to the balances, or with a `sign` of -1 takes them off.
async fn add_to_balances(
    transaction: &Transaction<'_>,
    party: &str,
    after: Offset,
    sign: i32,
) -> Result<(), FeedError> {
    let add = "
        INSERT INTO balances AS old
        SELECT party, owner, instrument, $3::integer * sum(amount), $3::integer * sum(amount_in_lots)
        FROM movements WHERE party = $1 AND ledger_offset > $2 GROUP BY party, owner, instrument
        ON CONFLICT (party, owner, instrument) DO UPDATE SET
            amount = old.amount + excluded.amount,
            amount_in_lots = old.amount_in_lots + excluded.amount_in_lots";
    transaction.execute(add, &[&party, &column(after), &sign]).await?;
    Ok(())
}

/// An offset counts microseconds, so it fits.
fn column(offset: Offset) -> i64 {
    offset.0.cast_signed()
}

/// Whatever a restart, a failover or more room can cure is an interruption.
impl From<tokio_postgres::Error> for FeedError {
    fn from(error: tokio_postgres::Error) -> Self {
        // The server's detail is left out, since it can quote a row and so a memo.
        if let Some(error) = error.as_db_error() {
            let (class, why) = (error.code().code().get(..2), error.message().to_owned());
            let can_pass = matches!(class, Some("08" | "25" | "40" | "53" | "55" | "57" | "58"))
                || *error.code() == SqlState::INTERNAL_ERROR;
            return if can_pass { Self::Interrupted(why) } else { Self::Refused(why) };
        }
        let cause = error.source();
        let why = cause.map_or(error.to_string(), |cause| format!("{error}: {cause}"));
        let io = cause.and_then(|cause| cause.downcast_ref::<std::io::Error>());
        let is_distrust = io.and_then(|io| io.get_ref()).is_some_and(|it| it.is::<rustls::Error>());
        match error.is_closed() || io.is_some() && !is_distrust {
            true => Self::Interrupted(why),
            false => Self::Refused(why),
        }
    }
}
