//! Which servers the feed may write to, and how it connects to one.

use std::fmt;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio_postgres::config::{ChannelBinding, SslMode};
use tokio_postgres::{Client, Config};

use crate::FeedError::{Refused, Unfit};
use crate::conninfo::ConnInfo;
use crate::tls::Tls;
use crate::{FeedError, passfile};

const DEFAULT_PORT: u16 = 5432;
const DEFAULT_SOCKET_FOLDER: &str = "/var/run/postgresql";
/// Unless a setting says otherwise, a connection is given up after this long without an answer.
const PATIENCE_S: u64 = 10;

pub struct DatabaseConfig {
    hosts: Vec<Host>,
    /// It has what is the same for every host.
    common: Config,
    tls: Tls,
    passfile: Option<PathBuf>,
    connect_timeout: Duration,
}

#[derive(Clone)]
pub(crate) struct Host {
    /// A name that begins with a slash is the folder of a Unix socket.
    name: String,
    ip: Option<IpAddr>,
    port: u16,
}

pub(crate) struct Connection {
    pub client: Client,
    /// Dropping it closes the socket, even while a query is unanswered.
    _task: JoinSet<Result<(), tokio_postgres::Error>>,
}

impl DatabaseConfig {
    /// `address` is a URL or a list of keywords, as for `psql`, and the `PG*` variables give what it
    /// leaves out. With an `authority`, the connection must be TLS to a server that it has certified.
    pub fn new(address: &str, authority: Option<&Path>) -> Result<Self, FeedError> {
        let environment = |name: &str| std::env::var_os(name).map(|it| it.to_string_lossy().into());
        let settings = ConnInfo::read(address, &environment)?;
        Self::from_settings(settings, authority, std::env::home_dir().as_deref())
    }

    fn from_settings(
        mut settings: ConnInfo,
        authority: Option<&Path>,
        home: Option<&Path>,
    ) -> Result<Self, FeedError> {
        let passfile = settings.text("passfile").map(PathBuf::from);
        let this = Self {
            hosts: take_hosts(&mut settings)?,
            common: take_common(&mut settings)?,
            tls: Tls::take_from(&mut settings, authority, home)?,
            passfile: passfile.or(home.map(|it| it.join(".pgpass"))),
            connect_timeout: match settings.number("connect_timeout")?.unwrap_or(PATIENCE_S) {
                0 => Duration::MAX,
                seconds => Duration::from_secs(seconds),
            },
        };
        settings.finish()?;
        this.tls.connector(None).map(|_| this)
    }

    pub(crate) fn hosts(&self) -> &[Host] {
        &self.hosts
    }

    /// `server` is one that [`Host::resolve`] has returned.
    pub(crate) async fn connect(&self, server: &Host) -> Result<Connection, FeedError> {
        let (first, second) = self.tls.attempts(server.ip);
        match (self.attempt(server, first).await, second) {
            (Err(first @ (Refused(_) | Unfit(_))), Some(second)) => {
                self.attempt(server, second).await.map_err(|error| match (first, error) {
                    (first, error) if first.to_string() == error.to_string() => error,
                    (Unfit(why), Unfit(again)) => Unfit(format!("{why}, and then {again}")),
                    (why, Refused(again) | Unfit(again)) => {
                        Refused(format!("{why}, and then {again}"))
                    }
                    (_, error) => error,
                })
            }
            (result, _) => result,
        }
    }

    async fn attempt(&self, server: &Host, mode: SslMode) -> Result<Connection, FeedError> {
        let mut config = self.common.clone();
        config
            .host(&server.name)
            .port(server.port)
            .ssl_mode(mode)
            .ssl_negotiation(self.tls.negotiation);
        server.ip.map(|it| config.hostaddr(it));
        if let (None, Some(file)) = (config.get_password(), &self.passfile) {
            let host =
                if server.name == DEFAULT_SOCKET_FOLDER { "localhost" } else { &server.name };
            let user = config.get_user().unwrap_or_default();
            let wanted =
                [host, &server.port.to_string(), config.get_dbname().unwrap_or(user), user];
            passfile::password(file, wanted)?.map(|it| config.password(it));
        }
        let connecting = config.connect(self.tls.connector(server.ip)?);
        let late = |_| {
            FeedError::Interrupted(format!("it has not answered for {:?}", self.connect_timeout))
        };
        let (client, task) =
            tokio::time::timeout(self.connect_timeout, connecting).await.map_err(late)??;
        Ok(Connection { client, _task: JoinSet::from_iter([task]) })
    }
}

fn take_hosts(settings: &mut ConnInfo) -> Result<Vec<Host>, FeedError> {
    let names = settings.list::<String>("host", "names")?;
    let ips = settings.list::<IpAddr>("hostaddr", "IP addresses")?;
    let ports = settings.list::<u16>("port", "ports")?;
    let count = names.len().max(ips.len()).max(1);
    let fits = |length| length == 0 || length == count;
    if !(fits(names.len()) && fits(ips.len()) && (fits(ports.len()) || ports.len() == 1)) {
        return Err(FeedError::Refused(
            "its `host`, `hostaddr` and `port` list different numbers of servers".into(),
        ));
    }
    if names.iter().flatten().any(|it| it.starts_with('@')) {
        return Err(FeedError::Refused(
            "its `host` is an abstract socket, which the feed does not support".into(),
        ));
    }
    let mut hosts = Vec::from_iter((0..count).map(|index| {
        let ip = ips.get(index).copied().flatten();
        let name = names.get(index).cloned().flatten().or(ip.map(|it| it.to_string()));
        let port = ports.get(index).or(ports.first()).copied().flatten();
        Host {
            name: name.unwrap_or(DEFAULT_SOCKET_FOLDER.into()),
            ip,
            port: port.unwrap_or(DEFAULT_PORT),
        }
    }));
    if settings.choice("load_balance_hosts", &[("disable", false), ("random", true)])? == Some(true)
    {
        hosts.shuffle(&mut rand::rng());
    }
    // The feed passes over any server to which it cannot write.
    settings.allow_only("target_session_attrs", &["any", "read-write", "primary"])?;
    Ok(hosts)
}

fn take_common(settings: &mut ConnInfo) -> Result<Config, FeedError> {
    let mut config = Config::new();
    settings.text("user").or_else(|| whoami::username().ok()).map(|it| config.user(it));
    settings.text("password").map(|it| config.password(it));
    settings.text("dbname").map(|it| config.dbname(it));
    settings.text("options").map(|it| config.options(it));
    let name = settings.text("application_name").or(settings.text("fallback_application_name"));
    config.application_name(name.as_deref().unwrap_or("harbourline feed"));
    let bindings = [
        ("disable", ChannelBinding::Disable),
        ("prefer", ChannelBinding::Prefer),
        ("require", ChannelBinding::Require),
    ];
    settings.choice("channel_binding", &bindings)?.map(|it| config.channel_binding(it));
    settings.allow_only("client_encoding", &["UTF8", "UTF-8", "auto"])?;
    settings.allow_only("gssencmode", &["disable", "prefer"])?;
    settings.allow_only("gssdelegation", &["0"])?;

    config.keepalives(settings.number("keepalives")? != Some(0_u32));
    // For each of these, zero leaves the choice to the operating system or the library.
    let mut positive = |keyword, usual: u64| {
        let number = settings.number::<u32>(keyword)?.map_or(usual, u64::from);
        Ok::<_, FeedError>((number > 0).then_some(number))
    };
    positive("keepalives_idle", PATIENCE_S)?
        .map(|it| config.keepalives_idle(Duration::from_secs(it)));
    positive("keepalives_interval", 0)?
        .map(|it| config.keepalives_interval(Duration::from_secs(it)));
    positive("keepalives_count", 0)?.map(|it| config.keepalives_retries(it as u32));
    positive("tcp_user_timeout", 1000 * PATIENCE_S)?
        .map(|it| config.tcp_user_timeout(Duration::from_millis(it)));
    Ok(config)
}

impl Host {
    /// Returns a server for each address of the name, since only some of them may be fit for use.
    pub async fn resolve(&self) -> Result<Vec<Self>, FeedError> {
        if self.ip.is_some() || self.name.starts_with('/') {
            return Ok(vec![self.clone()]);
        }
        let found = tokio::net::lookup_host((self.name.as_str(), self.port)).await;
        let found = found.map_err(|error| FeedError::Interrupted(error.to_string()))?;
        Ok(found.map(|it| Self { ip: Some(it.ip()), ..self.clone() }).collect())
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.name, self.port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn config(address: &str, variable: (&str, &str)) -> Result<DatabaseConfig, FeedError> {
        let environment = |name: &str| (name == variable.0).then(|| variable.1.to_owned());
        DatabaseConfig::from_settings(ConnInfo::read(address, &environment)?, None, None)
    }

    #[test]
    fn only_a_setting_lets_trades_leave_the_machine_in_the_clear() {
        let attempts =
            |address, ip: &str| config(address, ("", "")).unwrap().tls.attempts(ip.parse().ok());
        for ip in ["192.0.2.1", "2001:db8::1", "::ffff:192.0.2.1"] {
            assert_eq!(attempts("host=localhost", ip), (SslMode::Require, None));
            assert_eq!(attempts("requiressl=0", ip), (SslMode::Require, None));
            assert_eq!(attempts("sslmode=disable", ip), (SslMode::Disable, None));
        }
        for ip in ["127.0.0.1", "::1"] {
            assert_eq!(attempts("", ip), (SslMode::Prefer, Some(SslMode::Disable)));
            assert_eq!(attempts("requiressl=1", ip), (SslMode::Require, None));
        }
    }

    #[test]
    fn a_setting_that_cannot_be_honoured_is_refused_by_name_wherever_it_is_given() {
        for (keyword, variable, value) in [
            ("service", "PGSERVICE", "books"),
            ("gssencmode", "PGGSSENCMODE", "require"),
            ("require_auth", "PGREQUIREAUTH", "scram-sha-256"),
            ("requirepeer", "PGREQUIREPEER", "postgres"),
            ("sslcrldir", "PGSSLCRLDIR", "lists"),
            ("sslmode", "PGSSLMODE", "verify_full"),
            ("target_session_attrs", "PGTARGETSESSIONATTRS", "standby"),
            ("client_encoding", "PGCLIENTENCODING", "LATIN1"),
            ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", "TLSv1.1"),
            ("port", "PGPORT", "postgres"),
        ] {
            let refusal = |address: &str, set| config(address, set).err().unwrap().to_string();
            for start in ["", "postgresql://db/books?"] {
                assert!(refusal(&format!("{start}{keyword}={value}"), ("", "")).contains(keyword));
            }
            assert!(refusal("", (variable, value)).contains(variable));
        }
    }
}
