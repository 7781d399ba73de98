//! A trade that nobody has as a whole.
//!
//! Each sender's node hashes its own legs, and encrypts them for their confirmers under the key
//! that it shares with each. The coordinator gets the hashes and those *parcels*. It can arrange
//! them in a tree, but can neither read nor forge one, so a parcel also proves to the issuer's node
//! that the sender agreed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use commit::codec::{Malformed, decode_bounded, encode, require};
use commit::{BlindLeaf, Confirmers, Keyring};
use envelope::Purpose;
use ledger::{Code, Coordination, Instruction, Leg, MAX_LEGS, Offset, Party, Problem, TradeKey};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use stream::MemberId;

use crate::view::{Authority, Contents, Header, PlacedParcel, Salted, TermsHash};
use crate::{Directory, Draft};

const PURPOSE: Purpose = "harbourline parcel";

/// The legs that one party sends and one participant confirms.
#[derive(Serialize, Deserialize)]
struct Parcel {
    sender: Party,
    key: TradeKey,
    expires_at: Offset,
    legs: Vec<Salted<Leg>>,
}

/// What the coordinator learns of one side's instruction.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contribution {
    pub party: Party,
    pub key: TradeKey,
    pub expires_at: Offset,
    /// How many legs the party expects to receive.
    pub receives: u8,
    /// The legs that it sends.
    pub leaves: Vec<BlindLeaf>,
    /// For each confirmer, the legs that it confirms, in the order of `leaves`.
    pub parcels: BTreeMap<MemberId, Bytes>,
}

impl Contribution {
    pub fn new(
        instruction: &Instruction,
        expires_at: Offset,
        host: &Keyring,
        directory: &Directory,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, Problem> {
        instruction.check()?;
        let Instruction { party, key, legs } = instruction;
        let (mut sent, mut receives) = (Vec::<(Salted<Leg>, Confirmers)>::new(), 0);
        for leg in legs {
            let confirmers = directory.confirmers(leg)?;
            receives += u8::from(leg.receiver == *party);
            if leg.sender == *party {
                sent.push((Salted::new(leg.clone(), rng), confirmers));
            }
        }

        let mut parcels = BTreeMap::new();
        for member in sent.iter().flat_map(|(_, confirmers)| confirmers).collect::<BTreeSet<_>>() {
            let confirmed = sent.iter().filter(|(_, confirmers)| confirmers.contains(member));
            let legs = confirmed.map(|(leg, _)| leg.clone()).collect();
            let parcel = Parcel { sender: party.clone(), key: key.clone(), expires_at, legs };
            let ciphertext =
                host.encrypt_for(*member, PURPOSE, &encode(&parcel)).map_err(|_| {
                    Problem::new(
                        Code::InvalidRequest,
                        format!("The registry has no key for {member}"),
                    )
                })?;
            parcels.insert(*member, ciphertext.into());
        }
        let leaves = sent.into_iter().map(|(leg, confirmers)| leg.blind(confirmers)).collect();
        Ok(Self { party: party.clone(), key: key.clone(), expires_at, receives, leaves, parcels })
    }

    /// All that a coordinator can check, and enough to bound the work of assembling it.
    pub fn is_plausible(&self) -> bool {
        self.leaves.len() <= MAX_LEGS
            && self.leaves.iter().all(|leaf| (1..=3).contains(&leaf.confirmers.len()))
            && self.parcels.len() <= 3 * self.leaves.len()
    }
}

/// What a retry of a coordination must repeat.
pub fn coordination_terms(coordination: &Coordination) -> TermsHash {
    TermsHash(blake3::derive_key("harbourline coordination terms", &encode(coordination)))
}

/// A side that waits for a leg which nobody sends might be no recipient, and so could not object.
pub fn check_counts(contributions: &[Contribution]) -> Result<(), Problem> {
    let sends: usize = contributions.iter().map(|side| side.leaves.len()).sum();
    let receives: usize = contributions.iter().map(|side| usize::from(side.receives)).sum();
    if sends == 0 || sends != receives {
        let counts = format!("The sides send {sends} legs, and expect {receives}");
        return Err(Problem::new(Code::InstructionMismatch, counts));
    }
    if sends > MAX_LEGS {
        return Err(Problem::new(Code::TooLarge, "A trade has at most 64 legs"));
    }
    Ok(())
}

/// Builds the request from one contribution of each side.
pub fn assemble(
    coordination: &Coordination,
    contributions: &[Contribution],
    expires_at: Offset,
    directory: &Directory,
    rng: &mut impl CryptoRng,
) -> Result<Draft, Problem> {
    check_counts(contributions)?;
    let leaves: Vec<_> = contributions.iter().flat_map(|side| &side.leaves).cloned().collect();
    let mut parcels = BTreeMap::<MemberId, Vec<PlacedParcel>>::new();
    let mut next_index = 1u8..;
    for side in contributions {
        let author = directory.host(&side.party)?;
        let placed: Vec<_> = side.leaves.iter().zip(&mut next_index).collect();
        for (member, ciphertext) in &side.parcels {
            let confirmed = placed.iter().filter(|(leaf, _)| leaf.confirmers.contains(member));
            let indexes = confirmed.map(|(_, index)| *index).collect();
            let parcel = PlacedParcel { author, ciphertext: ciphertext.clone(), indexes };
            parcels.entry(*member).or_default().push(parcel);
        }
    }

    let key = coordination.key.clone();
    let host = directory.host(&key.submitter)?;
    let header = Header { key, expires_at, authority: Authority::Instructions };
    Ok(Draft::new(header, host, leaves, coordination_terms(coordination), rng, |member, _| {
        Contents::Parcels(parcels.get(&member).cloned().unwrap_or_default())
    }))
}

type PlacedLegs = Vec<(u8, Salted<Leg>)>;

/// The legs in a view's parcels, each proven to come from its sender's host and to be meant for
/// this trade, and the time until which all of that holds.
pub(crate) fn open_parcels(
    parcels: &[PlacedParcel],
    header: &Header,
    reader: &Keyring,
    directory: &Directory,
) -> Result<(PlacedLegs, Offset), Malformed> {
    let (mut legs, mut expires_at) = (Vec::new(), header.expires_at);
    let mut senders = BTreeSet::new();
    for placed in parcels {
        let parcel: Parcel =
            decode_bounded(&reader.decrypt_from(placed.author, PURPOSE, &placed.ciphertext)?)?;
        require(directory.is_hosted_by(&parcel.sender, placed.author))?;
        require(parcel.key == header.key)?;
        require(parcel.legs.iter().all(|leg| leg.value.sender == parcel.sender))?;
        require(parcel.legs.len() == placed.indexes.len())?;
        // Or a coordinator could have one instruction paid twice within one trade.
        require(senders.insert(parcel.sender))?;
        expires_at = expires_at.min(parcel.expires_at);
        legs.extend(placed.indexes.iter().copied().zip(parcel.legs));
    }
    Ok((legs, expires_at))
}
