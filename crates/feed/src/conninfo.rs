//! Reads libpq's settings from a list of keywords or a URL, and from the `PG*` variables.
//!
//! **Invariant.** No setting is passed over. Whoever honours one takes it out of the [`ConnInfo`],
//! and [`ConnInfo::finish`] refuses by name whatever is left. The client library has a parser too,
//! but that knows only some of the settings, and none of the variables.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::str::FromStr;

use crate::FeedError;

/// Each of these stands in for a keyword that the address does not have.
const VARIABLES: [(&str, &str); 36] = [
    ("PGAPPNAME", "application_name"),
    ("PGCHANNELBINDING", "channel_binding"),
    ("PGCLIENTENCODING", "client_encoding"),
    ("PGCONNECT_TIMEOUT", "connect_timeout"),
    ("PGDATABASE", "dbname"),
    ("PGGSSDELEGATION", "gssdelegation"),
    ("PGGSSENCMODE", "gssencmode"),
    ("PGGSSLIB", "gsslib"),
    ("PGHOST", "host"),
    ("PGHOSTADDR", "hostaddr"),
    ("PGKRBSRVNAME", "krbsrvname"),
    ("PGLOADBALANCEHOSTS", "load_balance_hosts"),
    ("PGMAXPROTOCOLVERSION", "max_protocol_version"),
    ("PGMINPROTOCOLVERSION", "min_protocol_version"),
    ("PGOPTIONS", "options"),
    ("PGPASSFILE", "passfile"),
    ("PGPASSWORD", "password"),
    ("PGPORT", "port"),
    ("PGREQUIREAUTH", "require_auth"),
    ("PGREQUIREPEER", "requirepeer"),
    ("PGREQUIRESSL", "requiressl"),
    ("PGSERVICE", "service"),
    ("PGSSLCERT", "sslcert"),
    ("PGSSLCERTMODE", "sslcertmode"),
    ("PGSSLCOMPRESSION", "sslcompression"),
    ("PGSSLCRL", "sslcrl"),
    ("PGSSLCRLDIR", "sslcrldir"),
    ("PGSSLKEY", "sslkey"),
    ("PGSSLMAXPROTOCOLVERSION", "ssl_max_protocol_version"),
    ("PGSSLMINPROTOCOLVERSION", "ssl_min_protocol_version"),
    ("PGSSLMODE", "sslmode"),
    ("PGSSLNEGOTIATION", "sslnegotiation"),
    ("PGSSLROOTCERT", "sslrootcert"),
    ("PGSSLSNI", "sslsni"),
    ("PGTARGETSESSIONATTRS", "target_session_attrs"),
    ("PGUSER", "user"),
];

/// A value may be a password, so no error repeats one.
#[derive(Default)]
pub struct ConnInfo(BTreeMap<String, Setting>);

struct Setting {
    value: String,
    /// It is `None` for a setting from the address.
    variable: Option<&'static str>,
}

impl ConnInfo {
    pub fn read(
        address: &str,
        environment: &impl Fn(&str) -> Option<String>,
    ) -> Result<Self, FeedError> {
        let mut this = Self::default();
        let url = ["postgresql://", "postgres://"].iter().find_map(|it| address.strip_prefix(it));
        let read = match url {
            Some(url) => this.read_url(url),
            None => this.read_keywords(address),
        };
        read.map_err(|why| FeedError::Refused(format!("in its address, {why}")))?;
        for (variable, keyword) in VARIABLES {
            if let Some(value) = environment(variable) {
                this.0.entry(keyword.into()).or_insert(Setting { value, variable: Some(variable) });
            }
        }
        // An empty value stands for the default. An empty `sslmode` in the address is kept, and so
        // refused, since it would hide the variable's demand for TLS.
        this.0.retain(|keyword, setting| {
            !setting.value.is_empty() || keyword == "sslmode" && setting.variable.is_none()
        });
        Ok(this)
    }

    fn read_keywords(&mut self, mut text: &str) -> Result<(), &'static str> {
        while !text.trim().is_empty() {
            let is_word = |it: &str| it.trim().chars().all(|it| it.is_alphanumeric() || it == '_');
            let pair = text.split_once('=').filter(|it| is_word(it.0));
            let (keyword, rest) = pair.ok_or("something is not of the form KEYWORD=VALUE")?;
            let quoted = rest.trim_start().strip_prefix('\'');
            let (mut letters, mut value) =
                (quoted.unwrap_or(rest.trim_start()).chars(), String::new());
            loop {
                match (letters.next(), quoted) {
                    (Some('\\'), _) => value.extend(letters.next()),
                    (None, Some(_)) => return Err("a quote is not closed"),
                    (None, None) | (Some('\''), Some(_)) => break,
                    (Some(letter), None) if letter.is_whitespace() => break,
                    (Some(letter), _) => value.push(letter),
                }
            }
            self.set(keyword.trim(), value);
            text = letters.as_str();
        }
        Ok(())
    }

    /// No general parser takes this form, since it may have several hosts:
    /// `[user[:password]@][host][:port][,...][/dbname][?keyword=value[&...]]`.
    fn read_url(&mut self, url: &str) -> Result<(), &'static str> {
        let decode = |text: &str| {
            let decoded = percent_encoding::percent_decode_str(text).decode_utf8();
            decoded.map(String::from).map_err(|_| "an escape with % is not UTF-8")
        };
        let (login, rest) =
            url.split_once('@').filter(|it| !it.0.contains('/')).unwrap_or(("", url));
        let (user, password) = login.split_once(':').unwrap_or((login, ""));
        let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (servers, dbname) = rest.split_once('/').unwrap_or((rest, ""));
        if rest.contains('@') {
            return Err("an @ or a / in a name or a password must be written as %40 or %2F");
        }
        for pair in query.split('&').filter(|it| !it.is_empty()) {
            match pair.split_once('=').ok_or("a parameter is not of the form KEYWORD=VALUE")? {
                // This is JDBC's spelling, which libpq takes too.
                ("ssl", "true") => self.set("sslmode", "require".into()),
                (keyword, value) => self.set(&decode(keyword)?, decode(value)?),
            }
        }
        let servers = servers.split(',').map(|server| {
            let parts = server.rsplit_once(':').filter(|_| !server.ends_with(']'));
            let (host, port) = parts.unwrap_or((server, ""));
            (host.trim_matches(['[', ']']), port)
        });
        let (hosts, ports): (Vec<_>, Vec<_>) = servers.unzip();
        let (host, port) = (hosts.join(","), ports.join(","));
        let parts = [
            ("user", user),
            ("password", password),
            ("dbname", dbname),
            ("host", &host),
            ("port", &port),
        ];
        for (keyword, text) in parts.into_iter().filter(|it| !it.1.is_empty()) {
            self.0
                .entry(keyword.into())
                .or_insert(Setting { value: decode(text)?, variable: None });
        }
        Ok(())
    }

    /// A later value replaces an earlier one, except that each further host or port joins its list.
    fn set(&mut self, keyword: &str, value: String) {
        match self.0.get_mut(keyword) {
            Some(list) if ["host", "hostaddr", "port"].contains(&keyword) => {
                list.value += &format!(",{value}");
            }
            _ => drop(self.0.insert(keyword.into(), Setting { value, variable: None })),
        }
    }

    /// Forgets a setting if it came from a variable, for when the user has given one that overrides it.
    pub fn override_variable(&mut self, keyword: &str) {
        self.0.retain(|it, setting| it != keyword || setting.variable.is_none());
    }

    pub fn text(&mut self, keyword: &str) -> Option<String> {
        self.0.remove(keyword).map(|setting| setting.value)
    }

    pub fn number<T: FromStr>(&mut self, keyword: &str) -> Result<Option<T>, FeedError> {
        self.take(keyword, "a whole number", |text| text.trim().parse().ok())
    }

    /// An empty item, which stands for the default, is `None`.
    pub fn list<T: FromStr>(
        &mut self,
        keyword: &str,
        items: &str,
    ) -> Result<Vec<Option<T>>, FeedError> {
        let item = |text: &str| (!text.is_empty()).then(|| text.parse()).transpose().ok();
        let parse = |text: &str| text.split(',').map(str::trim).map(item).collect();
        Ok(self.take(keyword, format!("a list of {items}"), parse)?.unwrap_or_default())
    }

    pub fn choice<T: Copy>(
        &mut self,
        keyword: &str,
        choices: &[(&str, T)],
    ) -> Result<Option<T>, FeedError> {
        let names = Vec::from_iter(choices.iter().map(|it| it.0)).join(" or ");
        let find = |text: &str| choices.iter().find(|it| it.0.eq_ignore_ascii_case(text));
        Ok(self.take(keyword, names, find)?.map(|it| it.1))
    }

    /// Takes a setting only with one of these values, each of which asks for what the feed does anyway.
    pub fn allow_only(&mut self, keyword: &str, values: &[&str]) -> Result<(), FeedError> {
        self.choice(keyword, &Vec::from_iter(values.iter().map(|it| (*it, ())))).map(drop)
    }

    fn take<T>(
        &mut self,
        keyword: &str,
        expected: impl Display,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>, FeedError> {
        let Some(setting) = self.0.remove(keyword) else { return Ok(None) };
        let refusal = || setting.refusal(keyword, &format!("must be {expected}"));
        parse(&setting.value).map(Some).ok_or_else(refusal)
    }

    pub fn finish(mut self) -> Result<(), FeedError> {
        let Some((keyword, setting)) = self.0.pop_first() else { return Ok(()) };
        Err(setting.refusal(&keyword, "is not one that the feed supports"))
    }
}

impl Setting {
    fn refusal(&self, keyword: &str, why: &str) -> FeedError {
        let source = self.variable.map(|it| format!(", from {it},")).unwrap_or_default();
        FeedError::Refused(format!("the setting `{keyword}`{source} {why}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(address: &str) -> Result<String, FeedError> {
        let environment = |name: &str| (name == "PGUSER").then(|| "other".to_owned());
        let settings = ConnInfo::read(address, &environment)?.0.into_iter();
        Ok(Vec::from_iter(settings.map(|(key, it)| format!("{key}={}", it.value))).join("|"))
    }

    #[test]
    fn keywords_and_urls_say_the_same_and_come_before_the_environment() {
        for address in [
            r"host=a,::1 port = 1, user=me password='p \'@?' dbname=x dbname=my\ books sslmode=require",
            "postgres://me:p%20'%40?@a:1,[::1]/my%20books?ssl=true",
            "postgresql://b:2/x?host=a&host=::1&port=1,&user=me&password=p%20'@?&dbname=my%20books&sslmode=require",
        ] {
            let expected =
                "dbname=my books|host=a,::1|password=p '@?|port=1,|sslmode=require|user=me";
            assert_eq!(read(address).unwrap(), expected, "{address}");
        }
        assert_eq!(read("postgresql://%2Frun%2Fpg").unwrap(), "host=/run/pg|user=other");
        assert_eq!(read("").unwrap(), "user=other");
    }

    #[test]
    fn a_broken_address_is_refused_without_being_quoted() {
        for address in [
            "password='canary",
            "password=a canary host=b",
            "mysql://me:canary@db",
            "jdbc:postgresql://me:canary@db/books?ssl=true",
            "postgresql://me:a@canary@db",
            "postgresql://me:a/canary@db",
            "postgresql://db?canary",
        ] {
            assert!(!read(address).unwrap_err().to_string().contains("canary"), "{address}");
        }
    }
}
