//! The changes that governors can make to the registry, and which of them are refused.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use base::Fingerprint;
use base::version::{Feature, Protocol};
use commit::{Announcement, Lost, Member, Roster};
use envelope::PublicKeys;
use ledger::{Calendar, Code, Instrument, InstrumentKind, Maturity, Party, Problem};
use serde::{Deserialize, Serialize};
use stream::{Council, GovernorKeys, MemberId, MemberPolicy, Quota, Timestamp};

use crate::additions::Lister;
use crate::{Additions, Directory, DirectoryKey, Listing, NewInstrument, Registry};

/// More would make each change dear for every reader to check.
const MAX_GOVERNORS: usize = 255;

/// Each only adds to the registry, or sets what is read once for each submission, at its own timestamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub enum Change {
    Admit {
        name: String,
        keys: PublicKeys,
        certificates: Vec<Fingerprint>,
        parties: Vec<Party>,
        quota: Quota,
    },
    AddParty {
        party: Party,
        host: String,
    },
    AddInstrument {
        instrument: Instrument,
        listing: Listing,
    },
    RotateKeys {
        name: String,
        to: Announcement,
        overlap: Duration,
        /// Keys that were announced for the member before, and that none of its nodes has.
        #[serde(default)]
        lost: Vec<PublicKeys>,
    },
    MoveSequencer {
        replica: u8,
        address: String,
    },
    DecisionTimeout(Duration),
    SetQuota {
        name: String,
        quota: Quota,
    },
    ReleaseArchive {
        name: String,
        is_released: bool,
    },
    WaiveLegs {
        name: String,
        requested_at: Timestamp,
    },
    Suspend {
        subject: Subject,
        is_suspended: bool,
    },
    /// A name that is both removed and added gets other keys.
    SetGovernors {
        add: Vec<Nominee>,
        remove: Vec<String>,
        threshold: usize,
    },
    /// Puts a later protocol in force. No change ever brings an earlier one back.
    Upgrade(Protocol),
    /// Lists the business days. See [`Calendar::followed_by`].
    SetCalendar(Calendar),
    Add(Additions),
    /// Voids every proposal, if one that was made after this change could still count.
    Withdraw {
        after: Fingerprint,
    },
    /// Names the participant that submits batches, in place of any other.
    SetNettingAgent {
        name: String,
    },
    /// From then on the instrument can only be redeemed. No change ever alters it.
    SetMaturity {
        instrument: Instrument,
        maturity: Maturity,
    },
}

/// A part of the registry that a change overwrites. Only a hash of it is in the log.
#[derive(Serialize)]
pub(crate) enum Topic<'a> {
    /// The next member's id, and who is given the directory's key.
    Membership,
    Member(&'a str),
    Suspension(&'a Subject),
    Sequencer(u8),
    Timeout,
    Calendar,
    NettingAgent,
    Party(&'a Party),
    Instrument(&'a Instrument),
}

impl Topic<'_> {
    /// The key hides which party or instrument is meant. The roster's topics do without it, so that they outlast it.
    pub fn tag(&self, key: &DirectoryKey) -> [u8; 8] {
        match self {
            Self::Suspension(_) | Self::Party(_) | Self::Instrument(_) => {
                key.tag(&commit::codec::encode(self))
            }
            _ => *Fingerprint::of("harbourline topic", self)
                .0
                .first_chunk()
                .expect("it has 32 bytes"),
        }
    }
}

/// What can be suspended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub enum Subject {
    Member(String),
    Party(Party),
    Instrument(Instrument),
}

/// Somebody who is to be a governor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nominee {
    pub name: String,
    pub certificate: Fingerprint,
    /// The governor signs with one of these, and is given the directory's key under another.
    pub keys: PublicKeys,
}

impl Nominee {
    pub(crate) fn seat(&self) -> GovernorKeys {
        GovernorKeys { key: Fingerprint(self.keys.signing), certificate: self.certificate }
    }
}

impl Change {
    /// No vote or verdict can be on its way for longer than the longest decision timeout.
    pub const OVERLAPS: RangeInclusive<Duration> =
        *Roster::DECISION_TIMEOUTS.end()..=Duration::from_secs(30 * 24 * 3600);

    /// The registry as the change would leave it, but for what its offset decides, or why it cannot be made.
    pub fn applied_to(&self, registry: &Registry) -> Result<Registry, Problem> {
        let mut registry = registry.clone();
        let Registry { roster, directory } = &mut registry;
        match self {
            Self::Admit { name, keys, certificates, parties, quota } => {
                let member = admit(roster, name, keys, *quota)?;
                if !certificates.is_empty()
                    && roster.certificates.entry(member).or_insert(certificates.clone())
                        != certificates
                {
                    return Err(refused(format!("{name} has other certificates")));
                }
                parties.iter().try_for_each(|party| add_party(directory, party, member))?;
            }
            Self::AddParty { party, host } => add_party(directory, party, named(roster, host)?)?,
            Self::AddInstrument { instrument, listing } => {
                let new = NewInstrument::plain(instrument.clone(), listing.clone());
                Lister::new(&mut registry, false).add_instrument(&new)?;
            }
            Self::Add(additions) => additions.apply(&mut registry).map_err(|(_, why)| why)?,
            Self::Withdraw { after } => {
                if roster.charter.changes_since(*after).is_some() {
                    roster.charter.recent.clear();
                }
            }
            Self::RotateKeys { name, to, lost, .. } => {
                rotate(roster, named(roster, name)?, to, lost)?
            }
            Self::MoveSequencer { replica, address } => {
                roster.moved_sequencers.insert(*replica, address.clone());
            }
            Self::DecisionTimeout(timeout) => roster.decision_timeout = *timeout,
            Self::SetQuota { name, quota } => terms(roster, name)?.quota = *quota,
            Self::ReleaseArchive { name, is_released } => {
                terms(roster, name)?.is_archive_released = *is_released;
            }
            Self::WaiveLegs { name, requested_at } => {
                terms(roster, name)?.waived_request = Some(*requested_at);
            }
            Self::Suspend { subject: Subject::Member(name), is_suspended } => {
                terms(roster, name)?.is_suspended = *is_suspended;
            }
            Self::Suspend { subject: Subject::Party(party), is_suspended } => {
                directory.host(party)?;
                directory.suspended_parties.insert(party.clone(), *is_suspended);
            }
            Self::Suspend { subject: Subject::Instrument(instrument), is_suspended } => {
                directory.issuer(instrument)?;
                directory.suspended_instruments.insert(instrument.clone(), *is_suspended);
            }
            Self::SetGovernors { add, remove, threshold } => {
                let council = roster.charter.council.take();
                roster.charter.council = Some(seat(council, add, remove, *threshold)?);
            }
            Self::SetCalendar(_) if !roster.protocol().allows(Feature::Controls) => {
                return Err(refused("A ledger can have a calendar only after `govern upgrade`"));
            }
            Self::SetCalendar(calendar) => {
                // The last day that has closed, and the date that has begun.
                calendar.check_size(2)?;
                directory.calendar = calendar.clone().into();
            }
            Self::SetNettingAgent { .. } if !roster.protocol().allows(Feature::Netting) => {
                return Err(refused(
                    "A ledger can have a netting agent only after `govern upgrade`",
                ));
            }
            Self::SetNettingAgent { name } => {
                let agent = named(roster, name)?;
                if agent < MemberId::FIRST_PARTICIPANT {
                    return Err(refused("Only a participant can be the netting agent"));
                }
                roster.netting_agent = Some(agent);
            }
            Self::SetMaturity { .. } if !roster.protocol().allows(Feature::LiveRules) => {
                return Err(refused(
                    "An instrument can have a maturity only after `govern upgrade`",
                ));
            }
            Self::SetMaturity { instrument, maturity } => {
                set_maturity(directory, instrument, maturity)?
            }
            Self::Upgrade(protocol) => {
                protocol.version().check("The upgrade").map_err(crate::version_problem)?;
                for (name, quota) in upgraded_quotas(roster, *protocol) {
                    terms(roster, &name)?.quota = quota;
                }
                roster.charter.protocol = roster.protocol().max(*protocol);
            }
        }
        Ok(registry)
    }

    /// For how long the keys that it retires still count.
    pub fn overlap(&self) -> Duration {
        let Self::RotateKeys { overlap, .. } = self else { return Duration::ZERO };
        (*overlap).clamp(*Self::OVERLAPS.start(), *Self::OVERLAPS.end())
    }

    /// The changes that make up this one, each of which is one entry of the log.
    pub fn pieces(&self) -> Vec<Self> {
        match self {
            Self::Add(additions) => additions.pieces().map(Self::Add).collect(),
            _ => vec![self.clone()],
        }
    }

    /// Of two proposals with one topic, the first to be made voids the other. An addition of many names has
    /// none: see [`crate::Publication::overwrites`].
    pub(crate) fn topic(&self, protocol: Protocol) -> Option<Topic<'_>> {
        Some(match self {
            Self::Add(rows) if protocol.allows(Feature::StaleSignatures) => {
                match (&rows.parties[..], &rows.instruments[..]) {
                    ([only], []) => Topic::Party(&only.name),
                    ([], [only]) => Topic::Instrument(&only.name),
                    _ => return None,
                }
            }
            Self::AddParty { .. } | Self::AddInstrument { .. } | Self::Add(_) => return None,
            Self::Upgrade(_) | Self::SetGovernors { .. } | Self::Withdraw { .. } => return None,
            Self::Admit { .. } => Topic::Membership,
            Self::RotateKeys { name, .. }
            | Self::SetQuota { name, .. }
            | Self::ReleaseArchive { name, .. }
            | Self::WaiveLegs { name, .. }
            | Self::Suspend { subject: Subject::Member(name), .. } => Topic::Member(name),
            Self::Suspend { subject, .. } => Topic::Suspension(subject),
            Self::MoveSequencer { replica, .. } => Topic::Sequencer(*replica),
            Self::DecisionTimeout(_) => Topic::Timeout,
            Self::SetCalendar(_) => Topic::Calendar,
            Self::SetNettingAgent { .. } => Topic::NettingAgent,
            Self::SetMaturity { instrument, .. } => Topic::Instrument(instrument),
        })
    }

    /// Whether it changes something on which every draft rests: who signs, the format, or who has the directory's key.
    pub(crate) fn voids_all(&self) -> bool {
        matches!(
            self,
            Self::RotateKeys { .. }
                | Self::SetGovernors { .. }
                | Self::Upgrade(_)
                | Self::Withdraw { .. }
        )
    }

    pub(crate) fn nominees(&self) -> &[Nominee] {
        if let Self::SetGovernors { add, .. } = self { add } else { &[] }
    }
}

/// Refuses a council that could never approve anything, or in which one key has two votes.
pub(crate) fn seat(
    council: Option<Council>,
    add: &[Nominee],
    remove: &[String],
    threshold: usize,
) -> Result<Council, Problem> {
    let mut governors = council.map(|it| it.governors).unwrap_or_default();
    governors.retain(|name, _| !remove.contains(name));
    for nominee @ Nominee { name, keys, .. } in add {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_".contains(letter);
        if name.is_empty() || name.len() > 64 || !name.chars().all(is_plain) {
            return Err(refused("A governor's name has up to 64 letters, digits, `-` and `_`"));
        }
        let seat = nominee.seat();
        if *governors.entry(name.clone()).or_insert(seat) != seat {
            return Err(refused(format!("There is already a governor {name}, with other keys")));
        }
        if !keys.are_usable() || !keys.verifier().is_usable() {
            return Err(refused(format!("The keys of {name} are not usable")));
        }
    }
    let count = governors.len();
    if BTreeSet::from_iter(governors.values().map(|seat| seat.key)).len() < count {
        return Err(refused("Two governors would have one key"));
    }
    if !(1..=count).contains(&threshold) || count > MAX_GOVERNORS {
        return Err(refused(format!(
            "There cannot be {count} governors of whom {threshold} must sign"
        )));
    }
    Ok(Council { threshold, governors })
}

/// The participants to which putting `protocol` in force gives other quotas, and those quotas.
pub fn upgraded_quotas(roster: &Roster, protocol: Protocol) -> Vec<(String, Quota)> {
    if !protocol.allows(Feature::LiveRules) {
        return Vec::new();
    }
    // A resumed log puts a format in force and changes no quota, so a burst may still be too small after that.
    let is_in_force = roster.protocol().allows(Feature::LiveRules);
    let changed = roster.members.range(MemberId::FIRST_PARTICIPANT..).filter_map(|(id, member)| {
        let quota = roster.terms_of(*id).quota;
        (quota.upgraded() != quota && !(is_in_force && quota.holds_overdraft()))
            .then(|| (member.name.clone(), quota.upgraded()))
    });
    changed.collect()
}

fn admit(
    roster: &mut Roster,
    name: &str,
    keys: &PublicKeys,
    quota: Quota,
) -> Result<MemberId, Problem> {
    if let Some(member) = roster.named(name) {
        if !roster.keys_ever(member).any(|ever| ever == keys) {
            return Err(refused(format!("There is already a member {name}, with other keys")));
        }
        return Ok(member);
    }
    check_new(roster, keys)?;
    let member = roster.next_member();
    if member == MemberId::SEQUENCER {
        return Err(refused("There is no room for another member"));
    }
    roster.members.insert(member, Member { name: name.to_owned(), keys: *keys });
    if quota != Quota::UNNAMED {
        terms(roster, name)?.quota = quota;
    }
    Ok(member)
}

fn terms<'a>(roster: &'a mut Roster, name: &str) -> Result<&'a mut MemberPolicy, Problem> {
    let member = named(roster, name)?;
    if member < MemberId::FIRST_PARTICIPANT {
        return Err(refused(
            "Only a participant has a quota, holds the archive, confirms legs, or can be suspended",
        ));
    }
    Ok(roster.terms.entry(member).or_default())
}

pub(crate) fn add_party(
    directory: &mut Directory,
    party: &Party,
    host: MemberId,
) -> Result<(), Problem> {
    if host < MemberId::FIRST_PARTICIPANT {
        return Err(refused("Only a participant hosts parties"));
    }
    directory.parties.insert(party.clone(), host);
    if !directory.is_hosted_by(party, host) {
        return Err(refused(format!("{party} has another host, which stores its contracts")));
    }
    Ok(())
}

/// Cash has none, so whatever an event pays in can always be moved.
fn set_maturity(
    directory: &mut Directory,
    instrument: &Instrument,
    maturity: &Maturity,
) -> Result<(), Problem> {
    let is_cash = |name| {
        directory.issuer(name)?;
        Ok::<_, Problem>(
            directory.instruments.get(name).is_some_and(|it| it.kind == InstrumentKind::Cash),
        )
    };
    if is_cash(instrument)? {
        return Err(refused(format!("{instrument} is cash, which does not mature")));
    }
    if !is_cash(&maturity.currency)? {
        return Err(refused(format!("The currency, {}, is not listed as cash", maturity.currency)));
    }
    match directory.details.maturities.entry(instrument.clone()).or_insert(maturity.clone()) {
        listed if listed == maturity => Ok(()),
        Maturity { at, currency, price } => Err(refused(format!(
            "{instrument} matures at offset {at} for {price} of {currency}, and that cannot be changed"
        ))),
    }
}

fn rotate(
    roster: &mut Roster,
    member: MemberId,
    to: &Announcement,
    lost: &[PublicKeys],
) -> Result<(), Problem> {
    if roster.keys(member) == Some(&to.keys) {
        return Ok(());
    }
    check_new(roster, &to.keys)?;
    for keys in lost {
        // The first keys open the directory, and are in what must come out the same for ever.
        if !roster.keys_ever(member).skip(1).any(|it| it == keys) {
            return Err(refused("Only keys that a rotation gave this member can be given up"));
        }
        if !roster.is_lost(keys) {
            roster.lost.push(Lost { keys: *keys, heir: to.keys });
        }
    }
    roster.members.get_mut(&member).expect("it was found by its name").keys = to.keys;
    roster.passes.insert(member, to.pass);
    Ok(())
}

/// Keys that nobody can seal for would leave their member without the directory, and without its views.
fn check_new(roster: &Roster, keys: &PublicKeys) -> Result<(), Problem> {
    if roster.members.keys().flat_map(|member| roster.keys_ever(*member)).any(|it| it == keys) {
        return Err(refused("Those keys have been announced before"));
    }
    if keys.are_usable() { Ok(()) } else { Err(refused("Those keys are not usable")) }
}

pub(crate) fn named(roster: &Roster, name: &str) -> Result<MemberId, Problem> {
    roster.named(name).ok_or_else(|| refused(format!("There is no member {name}")))
}

pub(crate) fn refused(why: impl std::fmt::Display) -> Problem {
    Problem::new(Code::InvalidRequest, why)
}
