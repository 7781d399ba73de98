//! Finality receipts, and the keys that verify them.

use std::time::Duration;

use base::version::{self, Version};
use commit::codec::{decode, encode};
use ledger::{Code, Offset, Problem, TradeKey};
use prost::bytes::Bytes;
use seal::{
    Authority, BatchPlace, ConsortiumKeys, Era, Excerpt, Finality, Header, Receipt, Salted,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tree::Blinding;

use super::registry::{key, member_id, read_directory, write_directory};
use crate::v1;

fn version_of(is_netted: bool) -> Version {
    if is_netted { Version::OF_NETTED_RECEIPTS } else { Version::OF_RECEIPTS }
}

impl From<Receipt> for v1::Receipt {
    fn from(Receipt { finality, host_signature }: Receipt) -> Self {
        let Finality { party, trade, root, requested_at, committed_at, mediator_signature } =
            finality;
        let hidden = trade.blinding.hidden(|leaf| trade.shows(leaf)).map(|(span, hash)| {
            let (first_place, last_place) = (span.start as u32, span.end.saturating_sub(1) as u32);
            v1::HiddenLegs { first_place, last_place, hash: bytes(&hash) }
        });
        let legs = trade.legs.iter().map(|(place, leg)| v1::OpenLeg {
            place: (*place).into(),
            leg: Some(leg.value.clone().into()),
            salt: bytes(&leg.salt),
        });
        let header = &trade.header.value;
        Self {
            party: party.to_string(),
            submitter: header.key.submitter.to_string(),
            trade_id: header.key.id.to_string(),
            instructed: header.authority == Authority::Instructions,
            expires_at: header.expires_at.0,
            requested_at: requested_at.0,
            committed_at: committed_at.0,
            leg_count: trade.leg_count() as u32,
            legs: legs.collect(),
            hidden: hidden.collect(),
            header_salt: bytes(&trade.header.salt),
            secret: bytes(&trade.secret),
            root: bytes(&root),
            mediator_signature: bytes(&mediator_signature),
            host_signature: bytes(&host_signature),
            version: version_of(trade.batch.is_some()).0,
            sides_hash: trade.sides.as_ref().map(bytes).unwrap_or_default(),
            batch: trade.batch.as_ref().map(write_path),
        }
    }
}

impl TryFrom<v1::Receipt> for Receipt {
    type Error = Problem;

    /// It must be just what would be written for the result, so that nothing in it goes unchecked.
    fn try_from(mut message: v1::Receipt) -> Result<Self, Problem> {
        // Something with neither a version nor a root was never a receipt.
        if message.version > 0 || !message.root.is_empty() {
            let found = (message.version > 0).then_some(Version(message.version));
            version::check_within(
                Version::OF_RECEIPTS..=version_of(message.batch.is_some()),
                found,
                "The receipt",
            )
            .map_err(seal::version_problem)?;
        }
        // A ledger of format 5 gives every receipt the same version.
        message.version = version_of(message.batch.is_some()).0;
        let receipt = read(&message).filter(|it| v1::Receipt::from(it.clone()) == message);
        receipt.ok_or_else(|| Problem::new(Code::InvalidReceipt, "The receipt is not well formed"))
    }
}

fn read(message: &v1::Receipt) -> Option<Receipt> {
    let (submitter, id) = (message.submitter.parse().ok()?, message.trade_id.parse().ok()?);
    let header = Header {
        key: TradeKey { submitter, id },
        expires_at: Offset(message.expires_at),
        authority: if message.instructed { Authority::Instructions } else { Authority::Mandates },
    };
    let legs = message.legs.iter().map(|open| {
        let leg = Salted { salt: value(&open.salt)?, value: open.leg.clone()?.try_into().ok()? };
        Some((open.place.try_into().ok()?, leg))
    });
    let hidden = message.hidden.iter().map(|it| value(&it.hash)).collect::<Option<_>>()?;
    let leaf_count = u8::try_from(message.leg_count).ok()?.checked_add(1)?;
    let finality = Finality {
        party: message.party.parse().ok()?,
        trade: Excerpt {
            header: Salted { salt: value(&message.header_salt)?, value: header },
            legs: legs.collect::<Option<_>>()?,
            blinding: Blinding::from_hashes(leaf_count, hidden),
            sides: value(&message.sides_hash),
            secret: value(&message.secret)?,
            batch: message.batch.as_ref().and_then(read_path),
        },
        root: value(&message.root)?,
        requested_at: Offset(message.requested_at),
        committed_at: Offset(message.committed_at),
        mediator_signature: value(&message.mediator_signature)?,
    };
    Some(Receipt { finality, host_signature: value(&message.host_signature)? })
}

fn write_path(BatchPlace { index, legs_before, blinding, secret }: &BatchPlace) -> v1::BatchPath {
    let hidden = blinding.hidden(|leaf| leaf == usize::from(*index));
    v1::BatchPath {
        index: (*index).into(),
        trade_count: blinding.leaf_count() as u32,
        legs_before: (*legs_before).into(),
        hidden: hidden.map(|(_, hash)| bytes(&hash)).collect(),
        secret: bytes(secret),
    }
}

fn read_path(path: &v1::BatchPath) -> Option<BatchPlace> {
    let hidden = path.hidden.iter().map(|hash| value(hash)).collect::<Option<_>>()?;
    Some(BatchPlace {
        index: path.index.try_into().ok()?,
        legs_before: path.legs_before.try_into().ok()?,
        blinding: Blinding::from_hashes(path.trade_count.try_into().ok()?, hidden),
        secret: value(&path.secret)?,
    })
}

/// A hash, a salt or a signature encodes as its plain bytes.
fn bytes(value: &impl Serialize) -> Bytes {
    encode(value).into()
}

fn value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok()
}

impl From<ConsortiumKeys> for v1::PublicKeys {
    fn from(keys: ConsortiumKeys) -> Self {
        let eras = keys.eras.into_iter().map(|(begins_at, era)| v1::Era {
            begins_at: begins_at.0,
            decision_timeout_ms: era.decision_timeout.as_millis().try_into().unwrap_or(u32::MAX),
            signing_keys: (era.signing_keys.iter())
                .map(|(member, key)| v1::SigningKey { member: member.0.into(), key: bytes(key) })
                .collect(),
        });
        let (parties, instruments) = write_directory(&keys.directory);
        let parties =
            parties.into_iter().map(|v1::Party { name, host, .. }| v1::HostedParty { name, host });
        let instruments =
            (instruments.into_iter()).map(|v1::Instrument { name, kind, issuer, .. }| {
                v1::IssuedInstrument { name, kind, issuer }
            });
        let abandoned = keys.abandoned.iter().map(|it| v1::AbandonedRange {
            after: it.after.0,
            before: it.before.0,
            doubted_through: it.doubted_through.0,
        });
        Self {
            eras: eras.collect(),
            parties: parties.collect(),
            instruments: instruments.collect(),
            abandoned: abandoned.collect(),
        }
    }
}

impl TryFrom<v1::PublicKeys> for ConsortiumKeys {
    type Error = Problem;

    fn try_from(message: v1::PublicKeys) -> Result<Self, Problem> {
        let eras = message.eras.into_iter().map(|era| {
            let keys = era.signing_keys.iter().map(|it| Ok((member_id(it.member)?, key(&it.key)?)));
            let signing_keys = keys.collect::<Result<_, Problem>>()?;
            let decision_timeout = Duration::from_millis(era.decision_timeout_ms.into());
            Ok((Offset(era.begins_at), Era { decision_timeout, signing_keys }))
        });
        let parties = (message.parties.into_iter())
            .map(|v1::HostedParty { name, host }| v1::Party { name, host, ..Default::default() });
        let instruments =
            message.instruments.into_iter().map(|v1::IssuedInstrument { name, kind, issuer }| {
                v1::Instrument { name, kind, issuer, ..Default::default() }
            });
        let directory = read_directory(parties.collect(), instruments.collect(), None)?;
        let abandoned = message.abandoned.iter().map(|it| stream::Abandoned {
            doubted_through: Offset(it.doubted_through),
            ..stream::Abandoned::between(Offset(it.after), Offset(it.before))
        });
        Ok(Self {
            eras: eras.collect::<Result<_, Problem>>()?,
            directory,
            abandoned: abandoned.collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 626.
    #[test]
    fn the_public_keys_say_which_offsets_are_in_doubt() {
        let abandoned = vec![v1::AbandonedRange { after: 1, before: 2, doubted_through: 9 }];
        let message = v1::PublicKeys { abandoned, ..Default::default() };
        let keys = ConsortiumKeys::try_from(message.clone()).unwrap();
        assert!(keys.abandoned[0].doubts(Offset(9)));
        assert_eq!(v1::PublicKeys::from(keys), message);
    }
}
