//! Who is who. Only the governance key changes it, and only through the log.

use bytes::Bytes;
use commit::codec::{Malformed, decode, encode, require};
use commit::{Confirmers, Message, Roster};
use envelope::{Channels, CryptoError, PublicKeys, Purpose, SecretKeys, Seed, Signature};
use ledger::{Code, Instrument, InstrumentKind, Leg, Party, Problem};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use stream::{Class, Delivery, MemberId, Submission, Timestamp};

use crate::Indexed;

const SIGNATURE: Purpose = "harbourline directory";
const KEY: Purpose = "harbourline directory key";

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

impl Registry {
    /// The submissions that make this the registry. The first in a log are these.
    pub fn publish(
        &self,
        governance: &SecretKeys,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Submission>, CryptoError> {
        Ok(vec![self.roster.publish(governance), self.publish_directory(governance, rng)?])
    }

    /// Governance reads it too, since it makes the next from this one.
    pub(crate) fn publish_directory(
        &self,
        governance: &SecretKeys,
        rng: &mut impl CryptoRng,
    ) -> Result<Submission, CryptoError> {
        let seed = Seed::random(rng);
        let ciphertext = Bytes::from(seed.key(KEY).encrypt(&[], &encode(&self.directory)));
        let signature = governance.sign(SIGNATURE, &ciphertext);
        let participants = self.roster.members.range(MemberId::FIRST_PARTICIPANT..);
        let channels = Channels::default();
        let readers = participants.map(|(id, member)| (*id, member.keys));
        let parts = [(MemberId::GOVERNANCE, governance.public())]
            .into_iter()
            .chain(readers)
            .map(|(id, keys)| Ok((id, channels.seal(&keys, KEY, &encode(&seed), rng)?.into())))
            .collect::<Result<_, _>>()?;
        Ok(Submission {
            class: Class::Registry,
            expires_at: Timestamp::MAX,
            once: None,
            common: encode(&Message::Directory { ciphertext, signature }).into(),
            parts,
        })
    }
}

impl Directory {
    pub fn open(
        delivery: &Delivery,
        ciphertext: &[u8],
        signature: &Signature,
        governance: &PublicKeys,
        reader: &SecretKeys,
    ) -> Result<Self, Malformed> {
        require(delivery.sender == MemberId::GOVERNANCE)?;
        governance.verifier().verify(SIGNATURE, ciphertext, signature)?;
        let seed: Seed = decode(&reader.open(KEY, &delivery.part)?)?;
        decode(&seed.key(KEY).decrypt(&[], ciphertext)?)
    }

    /// Whether a reader that has `earlier` takes this: only if it changes no answer that `earlier`
    /// gave. So a trade's stakeholders and their hosts are the same at its commit as at its request,
    /// and an old directory cannot be brought back.
    pub fn follows(&self, earlier: &Self) -> bool {
        earlier.parties.iter().all(|(party, host)| self.parties.get(party) == Some(host))
            && earlier.instruments.iter().all(|(name, it)| self.instruments.get(name) == Some(it))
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
