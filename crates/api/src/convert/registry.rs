//! The members, parties and instruments of the consortium.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::time::Duration;

use base::version::{Feature, Protocol, Version};
use commit::{Member, Retired, Roster};
use envelope::PublicKeys;
use ledger::{InstrumentDetails, InstrumentKind, Offset, Party, Problem};
use seal::{Directory, Extent, Listing, NameQuery, Number, Registry, Summary};
use stream::{Council, GovernorKeys, MemberId};

use super::garbled;
use crate::v1;
use crate::v1::instrument::Kind;

impl v1::GetRegistryResponse {
    pub fn new(registry: &Registry, offset: Offset, this_member: MemberId) -> Self {
        Self::of_parts(&registry.roster, &registry.directory, offset, this_member)
    }

    pub fn of_parts(
        roster: &Roster,
        directory: &Directory,
        offset: Offset,
        this_member: MemberId,
    ) -> Self {
        let member = |id: MemberId, keys: &PublicKeys| v1::Member {
            id: id.0.into(),
            name: roster.members.get(&id).map(|it| it.name.clone()).unwrap_or_default(),
            signing_key: keys.signing.to_vec().into(),
            sealing_key: keys.sealing.to_vec().into(),
            pairing_key: keys.pairing.to_vec().into(),
        };
        let members = roster.members.iter().map(|(id, it)| member(*id, &it.keys));
        let retired = roster.retired.iter().map(|it| v1::RetiredKeys {
            member: Some(member(it.member, &it.keys)),
            last_edition: it.last_edition,
            until: it.until.0,
        });
        let (parties, instruments) = write_directory(directory);
        let council = roster.charter.council.as_ref();
        let governors = council.into_iter().flat_map(|it| &it.governors).map(|(name, seat)| {
            v1::Governor { name: name.clone(), signing_key: seat.key.0.to_vec().into() }
        });
        let suspended = roster.members.keys().filter(|id| roster.is_suspended(**id));
        Self {
            offset: offset.0,
            decision_timeout_ms: roster.decision_timeout.as_millis().try_into().unwrap_or(u32::MAX),
            members: members.collect(),
            parties,
            instruments,
            this_member: this_member.0.into(),
            edition: roster.edition,
            retired_keys: retired.collect(),
            governors: governors.collect(),
            threshold: council.map_or(0, |it| it.threshold as u32),
            suspended_members: suspended.map(|id| id.0.into()).collect(),
            suspended_parties: names_of(&directory.suspended_parties),
            suspended_instruments: names_of(&directory.suspended_instruments),
            directory_size: Some(v1::DirectorySize {
                parties: directory.parties.extent().count,
                instruments: directory.instruments.extent().count,
                longest_party: directory.parties.extent().longest,
                longest_instrument: directory.instruments.extent().longest,
            }),
            format_version: roster.protocol().version().0,
            newest_format_version: Version::newest().0,
            netting_agent: roster.netting_agent.map_or(0, |it| it.0.into()),
            ..Self::default()
        }
    }
}

impl TryFrom<v1::GetRegistryResponse> for Registry {
    type Error = Problem;

    fn try_from(answer: v1::GetRegistryResponse) -> Result<Self, Problem> {
        let decision_timeout = Duration::from_millis(answer.decision_timeout_ms.into());
        let mut roster = Roster { edition: answer.edition, decision_timeout, ..Roster::default() };
        for member in answer.members {
            let keys = keys(&member)?;
            roster.members.insert(member_id(member.id)?, Member { name: member.name, keys });
        }
        for v1::RetiredKeys { member, last_edition, until } in answer.retired_keys {
            let member = member.ok_or_else(|| garbled("member"))?;
            let (keys, member) = (keys(&member)?, member_id(member.id)?);
            roster.retired.push(Retired { member, keys, last_edition, until: Offset(until) });
        }
        for v1::Governor { name, signing_key } in answer.governors {
            let threshold = answer.threshold as usize;
            let council = roster
                .charter
                .council
                .get_or_insert(Council { threshold, governors: BTreeMap::new() });
            let mut seat = GovernorKeys::default();
            seat.key.0 = key(&signing_key)?;
            council.governors.insert(name, seat);
        }
        if answer.netting_agent != 0 {
            roster.netting_agent = Some(member_id(answer.netting_agent)?);
        }
        for id in answer.suspended_members {
            roster.terms.entry(member_id(id)?).or_default().is_suspended = true;
        }
        roster.charter.protocol =
            Protocol::of(Version(answer.format_version)).max(Protocol::OLDEST);
        let mut directory =
            read_directory(answer.parties, answer.instruments, answer.directory_size)?;
        if !roster.protocol().allows(Feature::DirectoryRows) {
            directory.unshare_numbers();
        }
        for party in answer.suspended_parties {
            directory.suspended_parties.insert(party.parse()?, true);
        }
        for instrument in answer.suspended_instruments {
            directory.suspended_instruments.insert(instrument.parse()?, true);
        }
        Ok(Self { roster, directory })
    }
}

impl From<&NameQuery> for v1::GetRegistryRequest {
    fn from(NameQuery { parties, instruments, isins, bics }: &NameQuery) -> Self {
        Self {
            parties: parties.iter().map(ToString::to_string).collect(),
            instruments: instruments.iter().map(ToString::to_string).collect(),
            isins: isins.iter().map(ToString::to_string).collect(),
            bics: bics.iter().map(ToString::to_string).collect(),
            only_named: true,
            ..Self::default()
        }
    }
}

impl v1::GetRegistryRequest {
    /// `None` if it asks for all names, or for a page of them.
    pub fn query(&self) -> Result<Option<NameQuery>, Problem> {
        fn all<T: FromStr<Err = Problem>>(texts: &[String]) -> Result<Vec<T>, Problem> {
            texts.iter().map(|it| it.parse()).collect()
        }
        let Self { parties, instruments, isins, bics, .. } = self;
        match parties.len() + instruments.len() + isins.len() + bics.len() {
            0 if !self.only_named => Ok(None),
            0..=NameQuery::MAX_NAMES => Ok(Some(NameQuery {
                parties: all(parties)?,
                instruments: all(instruments)?,
                isins: all(isins)?,
                bics: all(bics)?,
            })),
            _ => {
                Err(Problem::new(ledger::Code::TooLarge, "One call looks up at most 10,000 names"))
            }
        }
    }
}

fn text_of(value: Option<impl ToString>) -> String {
    value.map(|it| it.to_string()).unwrap_or_default()
}

fn unless_empty<T: FromStr>(text: &str) -> Result<Option<T>, T::Err> {
    (!text.is_empty()).then(|| text.parse()).transpose()
}

fn names_of(suspended: &BTreeMap<impl ToString, bool>) -> Vec<String> {
    suspended.iter().filter(|(_, is_so)| **is_so).map(|(name, _)| name.to_string()).collect()
}

/// The names that it holds in memory, in alphabetical order.
pub(super) fn write_directory(directory: &Directory) -> (Vec<v1::Party>, Vec<v1::Instrument>) {
    let parties =
        directory.parties.held_from(Number(0)).map(|(Number(number), name, host)| v1::Party {
            name: name.to_string(),
            host: host.0.into(),
            number,
            bic: text_of(directory.details.bics.get(name)),
            is_issuer: directory.details.issuers.contains(name),
        });
    let instruments = directory.instruments.held_from(Number(0));
    let instruments = instruments.map(|(Number(number), name, listing)| {
        let (kind, is_equity) = match listing.kind {
            InstrumentKind::Cash => (Kind::Cash, false),
            InstrumentKind::Bond => (Kind::Bond, false),
            InstrumentKind::Fund => (Kind::Fund, false),
            InstrumentKind::Equity => (Kind::Fund, true),
        };
        let details = directory.details.instruments.get(name).cloned().unwrap_or_default();
        let (decimals, isin) = (details.decimals.map(|it| it.get().into()), text_of(details.isin));
        let maturity = directory.details.maturities.get(name).map(v1::Maturity::from);
        let (name, issuer) = (name.to_string(), listing.issuer.to_string());
        v1::Instrument {
            name,
            kind: kind.into(),
            issuer,
            number,
            decimals,
            isin,
            is_equity,
            maturity,
        }
    });
    let (mut parties, mut instruments) = (Vec::from_iter(parties), Vec::from_iter(instruments));
    parties.sort_by(|a, b| a.name.cmp(&b.name));
    instruments.sort_by(|a, b| a.name.cmp(&b.name));
    (parties, instruments)
}

/// Without a `size`, the names are all that there are, and have no numbers.
pub(super) fn read_directory(
    parties: Vec<v1::Party>,
    instruments: Vec<v1::Instrument>,
    size: Option<v1::DirectorySize>,
) -> Result<Directory, Problem> {
    let whole = size.unwrap_or_default();
    let summary = Summary {
        parties: Extent { count: whole.parties, longest: whole.longest_party },
        instruments: Extent { count: whole.instruments, longest: whole.longest_instrument },
        ..Summary::default()
    };
    let mut directory = Directory::over(summary, None, None);
    let number = |given, place| Number(if size.is_some() { given } else { place });
    for (place, party) in (0..).zip(parties) {
        let (name, host): (Party, _) = (party.name.parse()?, member_id(party.host)?);
        directory.details.bics.extend(unless_empty(&party.bic)?.map(|it| (name.clone(), it)));
        directory.details.issuers.extend(party.is_issuer.then(|| name.clone()));
        directory.parties.hold(number(party.number, place), name, host);
    }
    for (place, instrument) in (0..).zip(instruments) {
        let kind = match Kind::try_from(instrument.kind).map_err(|_| garbled("kind"))? {
            Kind::Cash => InstrumentKind::Cash,
            Kind::Bond => InstrumentKind::Bond,
            Kind::Fund if instrument.is_equity => InstrumentKind::Equity,
            Kind::Fund => InstrumentKind::Fund,
        };
        let listing = Listing { kind, issuer: instrument.issuer.parse()? };
        let decimals = instrument.decimals.map(|it| u8::try_from(it).unwrap_or(u8::MAX).try_into());
        let details = InstrumentDetails {
            decimals: decimals.transpose()?,
            isin: unless_empty(&instrument.isin)?,
        };
        if let Some(maturity) = instrument.maturity {
            directory.details.maturities.insert(instrument.name.parse()?, maturity.try_into()?);
        }
        if details != InstrumentDetails::default() {
            directory.details.instruments.insert(instrument.name.parse()?, details);
        }
        directory.instruments.hold(
            number(instrument.number, place),
            instrument.name.parse()?,
            listing,
        );
    }
    Ok(directory)
}

pub(super) fn member_id(id: u32) -> Result<MemberId, Problem> {
    id.try_into().map(MemberId).map_err(|_| garbled("member id"))
}

pub(super) fn key(bytes: &[u8]) -> Result<[u8; 32], Problem> {
    bytes.try_into().map_err(|_| garbled("key"))
}

fn keys(member: &v1::Member) -> Result<PublicKeys, Problem> {
    Ok(PublicKeys {
        signing: key(&member.signing_key)?,
        sealing: key(&member.sealing_key)?,
        pairing: key(&member.pairing_key)?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_registry_survives_the_trip() {
        let mut registry = Registry::default();
        let keys = PublicKeys { signing: [1; 32], sealing: [2; 32], pairing: [3; 32] };
        registry.roster.members.insert(MemberId(2), Member { name: "p001".into(), keys });
        let (keys, until) = (PublicKeys { signing: [4; 32], ..keys }, Offset(9));
        registry.roster.retired.push(Retired { member: MemberId(2), keys, last_edition: 3, until });
        registry.roster.edition = 5;
        registry.directory.parties.insert("bank-a".parse().unwrap(), MemberId(2));
        for kind in ["cash", "bond", "fund", "equity"].map(|it| it.parse().unwrap()) {
            let listing = Listing { kind, issuer: "bank-a".parse().unwrap() };
            registry.directory.instruments.insert(format!("{kind:?}").parse().unwrap(), listing);
        }
        let answer = v1::GetRegistryResponse::new(&registry, Offset(7), MemberId(2));
        // A client refuses the whole registry if it has a kind that the client does not know.
        assert!(answer.instruments.iter().all(|it| it.kind <= 2));
        assert_eq!(answer.try_into(), Ok(registry));
    }
}
