//! Who is who. Only the governance key changes it, and only through the log.
//!
//! The log keeps every change for ever, so a change holds only what is new (delta encoding). Every
//! reader receives all of them, from the first. Those of the directory are under one
//! [`DirectoryKey`], which a participant is given as it is admitted.

use std::collections::BTreeMap;

use bytes::Bytes;
use commit::codec::{Malformed, decode, encode, require};
use commit::{Confirmers, Keyring, Message, Roster, changed};
use envelope::{Channels, CryptoError, PublicKeys, Purpose, SecretKeys, Signature, SymmetricKey};
use ledger::{Code, Instrument, InstrumentKind, Leg, Party, Problem};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use stream::{Class, MemberId, Submission, Timestamp};

use crate::Indexed;

const SIGNATURE: Purpose = "harbourline directory";
const KEY: Purpose = "harbourline directory key";
/// Keeps one change to the directory far below the size of the largest submission.
const ENTRIES_PER_CHANGE: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Registry {
    pub roster: Roster,
    pub directory: Directory,
}

/// The half of the registry that only participants see.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// Each party's host.
    pub parties: Indexed<Party, MemberId>,
    pub instruments: Indexed<Instrument, Listing>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub kind: InstrumentKind,
    pub issuer: Party,
}

/// What the directory's changes are encrypted under. Governance derives it, and it never changes.
#[derive(Serialize, Deserialize)]
pub struct DirectoryKey([u8; 32]);

impl DirectoryKey {
    pub(crate) fn of(governance: &SecretKeys) -> Self {
        Self(governance.own_key(KEY).fingerprint(&[]))
    }

    /// From a participant's part of the change to the roster that admits it.
    pub fn open(part: &[u8], reader: &Keyring) -> Result<Self, Malformed> {
        decode(&reader.open(|keys| keys.open(KEY, part))?)
    }

    fn cipher(&self) -> SymmetricKey {
        SymmetricKey::derive(KEY, &self.0)
    }
}

impl Registry {
    /// The submissions that make this the registry. The first in a log are these.
    pub fn publish(
        &self,
        governance: &SecretKeys,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Submission>, CryptoError> {
        let roster = self.publish_roster(&Roster::default(), governance, rng)?;
        let directory = self.directory.publish_since(&Directory::default(), governance);
        Ok([roster].into_iter().chain(directory).collect())
    }

    pub(crate) fn publish_roster(
        &self,
        earlier: &Roster,
        governance: &SecretKeys,
        rng: &mut impl CryptoRng,
    ) -> Result<Submission, CryptoError> {
        let (key, channels) = (encode(&DirectoryKey::of(governance)), Channels::default());
        let participants = self.roster.members.range(MemberId::FIRST_PARTICIPANT..);
        let mut parts = participants
            .filter(|(id, _)| !earlier.members.contains_key(id))
            .map(|(id, member)| Ok((*id, channels.seal(&member.keys, KEY, &key, rng)?.into())))
            .collect::<Result<Vec<_>, _>>()?;
        let mut submission = self.roster.publish_since(earlier, governance);
        parts.append(&mut submission.parts);
        Ok(Submission { parts, ..submission })
    }
}

impl Directory {
    /// The submissions that take a reader from `earlier` to this. Parties go before instruments, so
    /// that nobody meets an instrument without its issuer.
    pub(crate) fn publish_since(&self, earlier: &Self, governance: &SecretKeys) -> Vec<Submission> {
        let parties: Vec<_> = changed(&self.parties, &earlier.parties);
        let instruments: Vec<_> = changed(&self.instruments, &earlier.instruments);
        let (mut parties, mut instruments) = (parties.into_iter(), instruments.into_iter());
        let deltas = std::iter::from_fn(|| {
            let parties = Indexed::from_iter(parties.by_ref().take(ENTRIES_PER_CHANGE));
            let room = ENTRIES_PER_CHANGE - parties.len();
            let delta = Self { parties, instruments: instruments.by_ref().take(room).collect() };
            (delta.size() > 0).then_some(delta)
        });
        let cipher = DirectoryKey::of(governance).cipher();
        let submissions = deltas.map(|delta| {
            let ciphertext = Bytes::from(cipher.encrypt(&[], &encode(&delta)));
            let signature = governance.sign(SIGNATURE, &ciphertext);
            Submission {
                class: Class::Registry,
                expires_at: Timestamp::MAX,
                once: None,
                common: encode(&Message::Directory { ciphertext, signature }).into(),
                parts: Vec::new(),
            }
        });
        submissions.collect()
    }

    /// Whether governance sent and signed this change. It takes no key to tell.
    pub fn authenticate(
        sender: MemberId,
        ciphertext: &[u8],
        signature: &Signature,
        governance: &PublicKeys,
    ) -> Result<(), Malformed> {
        require(sender == MemberId::GOVERNANCE)?;
        Ok(governance.verifier().verify(SIGNATURE, ciphertext, signature)?)
    }

    /// Makes an authentic change, but only if it alters no answer that the directory has given. So a
    /// trade's stakeholders and their hosts are the same at its commit as at its request.
    pub fn amend(&mut self, ciphertext: &[u8], key: &DirectoryKey) -> Result<(), Malformed> {
        let mut delta: Self = decode(&key.cipher().decrypt(&[], ciphertext)?)?;
        require(agree(&self.parties, &delta.parties))?;
        require(agree(&self.instruments, &delta.instruments))?;
        self.parties.extend(std::mem::take(&mut *delta.parties));
        self.instruments.extend(std::mem::take(&mut *delta.instruments));
        Ok(())
    }

    /// A directory only grows, so of two, the larger is the later.
    pub fn size(&self) -> usize {
        self.parties.len() + self.instruments.len()
    }

    pub fn host(&self, party: &Party) -> Result<MemberId, Problem> {
        let unknown = || Problem::new(Code::UnknownParty, format!("There is no party {party}"));
        self.parties.get(party).copied().ok_or_else(unknown)
    }

    pub fn is_hosted_by(&self, party: &Party, member: MemberId) -> bool {
        self.parties.get(party) == Some(&member)
    }

    pub fn issuer(&self, instrument: &Instrument) -> Result<&Party, Problem> {
        let unknown = || {
            Problem::new(Code::UnknownInstrument, format!("There is no instrument {instrument}"))
        };
        self.instruments.get(instrument).map(|listing| &listing.issuer).ok_or_else(unknown)
    }

    /// Its sender, its receiver, and its instrument's issuer.
    pub fn stakeholders<'a>(&'a self, leg: &'a Leg) -> impl Iterator<Item = &'a Party> {
        [&leg.sender, &leg.receiver].into_iter().chain(self.issuer(&leg.instrument).ok())
    }

    pub fn is_stakeholder(&self, party: &Party, leg: &Leg) -> bool {
        self.stakeholders(leg).any(|it| it == party)
    }

    /// The hosts of a leg's stakeholders. Only a valid leg has any.
    pub fn confirmers(&self, leg: &Leg) -> Result<Confirmers, Problem> {
        let issuer = self.issuer(&leg.instrument)?;
        let hosts = [self.host(&leg.sender)?, self.host(&leg.receiver)?, self.host(issuer)?];
        leg.check(issuer)?;
        Ok(hosts.into())
    }
}

fn agree<K: Ord, V: PartialEq>(known: &BTreeMap<K, V>, new: &BTreeMap<K, V>) -> bool {
    new.iter().all(|(key, value)| known.get(key).is_none_or(|known| known == value))
}
