//! Where a node listens, and where others reach it.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::str::FromStr;

use serde::de::value::MapAccessDeserializer;
use serde::de::{self, MapAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// `host:port`, where the host is a name, an IPv4 address or an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    host: String,
    port: u16,
}

impl Address {
    /// Without brackets.
    pub fn host(&self) -> &str {
        &self.host
    }

    /// `None` if the host is a name.
    pub fn ip(&self) -> Option<IpAddr> {
        self.host.parse().ok()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self { host: address.ip().to_string(), port: address.port() }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let malformed = || format!("`{text}` is not HOST:PORT with a port from 1 to 65535");
        let (host, port) = text.rsplit_once(':').ok_or_else(malformed)?;
        let port = port.parse().ok().filter(|port| *port != 0).ok_or_else(malformed)?;
        let host = match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            Some(inner) => inner.parse::<Ipv6Addr>().map_err(|_| malformed())?.to_string(),
            None if host.split('.').all(is_label) => host.to_ascii_lowercase(),
            None => return Err(malformed()),
        };
        Ok(Self { host, port })
    }
}

fn is_label(label: &str) -> bool {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    (1..=63).contains(&label.len()) && label.bytes().all(allowed)
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.host.contains(':') {
            write!(f, "[{}]:{}", self.host, self.port)
        } else {
            write!(f, "{}:{}", self.host, self.port)
        }
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

/// Written `"host:port"`, or `{ advertised = "host:port", listen = "0.0.0.0:port" }` where the two
/// differ, as they do behind a load balancer or in a container. A node that has a machine needs
/// only the port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub advertised: Address,
    pub listen: Address,
}

impl Endpoint {
    /// On the same hosts.
    pub fn at_port(&self, port: u16) -> Self {
        let at_port = |address: &Address| Address { port, ..address.clone() };
        Self { advertised: at_port(&self.advertised), listen: at_port(&self.listen) }
    }

    /// Where this goes when another endpoint of its node moves. `None` if that leaves a host that this did not share.
    pub(crate) fn moved_with(&self, from: &Self, to: &Self) -> Option<Self> {
        let follow = |own: &Address, from: &Address, to: &Address| {
            (own.host == from.host).then(|| Address { port: own.port, ..to.clone() })
        };
        if from.advertised.host == to.advertised.host {
            return Some(self.clone());
        }
        let listens_anywhere = self.listen.ip().is_some_and(|it| it.is_unspecified());
        Some(Self {
            advertised: follow(&self.advertised, &from.advertised, &to.advertised)?,
            listen: follow(&self.listen, &from.listen, &to.listen)
                .or(listens_anywhere.then(|| self.listen.clone()))?,
        })
    }

    /// A port that has yet to be given its machine's address.
    pub(crate) fn bare(port: NonZero<u16>) -> Self {
        Address::from(SocketAddr::from((Ipv4Addr::UNSPECIFIED, port.get()))).into()
    }

    pub(crate) fn bare_port(&self) -> Option<u16> {
        NonZero::new(self.listen.port).filter(|port| *self == Self::bare(*port)).map(NonZero::get)
    }
}

impl Serialize for Endpoint {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if let Some(port) = self.bare_port() {
            return serializer.serialize_u16(port);
        }
        let mut table = serializer.serialize_struct("Endpoint", 2)?;
        table.serialize_field("advertised", &self.advertised)?;
        table.serialize_field("listen", &self.listen)?;
        table.end()
    }
}

impl From<Address> for Endpoint {
    fn from(address: Address) -> Self {
        Self { advertised: address.clone(), listen: address }
    }
}

// By hand, because an untagged enum would hide what is wrong with the address.
impl<'de> Deserialize<'de> for Endpoint {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(EitherForm)
    }
}

struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = Endpoint;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a port, \"HOST:PORT\", or a table with `advertised` and `listen`")
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Endpoint, E> {
        let port = u16::try_from(number).ok().and_then(NonZero::new);
        port.map(Endpoint::bare).ok_or_else(|| E::custom("a port is from 1 to 65535"))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Endpoint, E> {
        text.parse::<Address>().map(Endpoint::from).map_err(E::custom)
    }

    fn visit_map<M: MapAccess<'de>>(self, map: M) -> Result<Endpoint, M::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Table {
            advertised: Address,
            listen: Address,
        }
        let Table { advertised, listen } = Table::deserialize(MapAccessDeserializer::new(map))?;
        Ok(Endpoint { advertised, listen })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_both_kinds_of_ip_address_read_back_as_written() {
        for text in ["ledger.bank-a.example:443", "10.0.0.7:7000", "[2001:db8::1]:7000"] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn an_address_needs_a_host_and_a_fixed_port() {
        for text in ["host", ":80", "host:0", "host:65536", "::1:80", "https://host:1", "a..b:1"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
