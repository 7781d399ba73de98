//! A trade that nobody has as a whole.
//!
//! Each sender's node hashes its own legs, and encrypts them for their confirmers under the key
//! that it shares with each. The coordinator gets the hashes and those *parcels*. It can arrange
//! them in a tree, but can neither read nor forge one, so a parcel also proves to the issuer's node
//! that the sender agreed.

use std::collections::{BTreeMap, BTreeSet};

use base::FlatSet;
use bytes::Bytes;
use commit::codec::{Malformed, encode, require};
use commit::{BlindLeaf, Confirmers, Keyring};
use envelope::Purpose;
use ledger::{
    Code, Coordination, Instruction, Leg, MAX_LEGS, MAX_MEMO_BYTES, Offset, Party, Problem,
    TradeKey,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::Hash;

use crate::parcel::{Credits, Funding, Parcel, Validity};
use crate::sides::{Link, are_connected};
use crate::view::{Authority, CommandHash, Contents, Header, PlacedParcel, Salted, Unpacked};
use crate::{Directory, Draft, SideLeaves, SidesDigest};

const LINK: Purpose = "harbourline link";

/// More than a leg takes in a parcel with its salt, and than the rest of a parcel takes once encrypted.
const MAX_LEG_BYTES: usize = MAX_MEMO_BYTES + 512;
const MAX_WRAPPING_BYTES: usize = 512;

/// A side that waits contributes afresh to each attempt. A confirmer takes its parcels for no attempt
/// but the first after `as_of`, so a coordinator cannot use them again to lock funds or to probe them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Release {
    /// How far the side's node had read.
    pub as_of: Offset,
    /// Of the roster under whose keys the parcels are.
    pub edition: u64,
}

/// What the coordinator learns of one side's instruction.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contribution {
    pub party: Party,
    pub key: TradeKey,
    pub expires_at: Offset,
    /// If the instruction waits.
    pub release: Option<Release>,
    /// How many legs the party expects to receive.
    pub receives: u8,
    /// The legs that it sends.
    pub leaves: Vec<BlindLeaf>,
    /// For each confirmer, the legs that it confirms, in the order of `leaves`.
    pub parcels: BTreeMap<MemberId, Bytes>,
    pub ties: Ties,
}

/// What holds one side and the rest of its trade together.
#[derive(Clone, Serialize, Deserialize)]
pub enum Ties {
    /// Its legs alone. There is one link for each counterparty.
    Legs(FlatSet<Link>),
    /// It names the sides.
    Sides {
        digest: SidesDigest,
        count: usize,
        /// The confirmers of its legs, which see its name there.
        known_to: Confirmers,
    },
}

impl Ties {
    fn of(
        instruction: &Instruction,
        known_to: Confirmers,
        host: &Keyring,
        directory: &Directory,
    ) -> Result<Self, Problem> {
        let Instruction { party, key, sides, .. } = instruction;
        if let Some((sides, digest)) = sides.as_ref().zip(SidesDigest::of(instruction)) {
            return Ok(Self::Sides { digest, count: sides.parties.len(), known_to });
        }
        let link = |other: &Party| {
            let pair = blake3::hash(&encode(&(key, party.min(other), party.max(other))));
            let member = directory.host(other)?;
            let hash = host.shared_hash(member, LINK, &Hash(pair.into()));
            Ok(*hash.map_err(|_| no_key(member))?.first_chunk().expect("it has 16 bytes"))
        };
        instruction.counterparties().into_iter().map(link).collect::<Result<_, _>>().map(Self::Legs)
    }
}

pub(crate) fn no_key(member: MemberId) -> Problem {
    Problem::new(Code::InvalidRequest, format!("The registry has no key for {member}"))
}

impl Contribution {
    pub fn new(
        instruction: &Instruction,
        expires_at: Offset,
        release: Option<Release>,
        host: &Keyring,
        directory: &Directory,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, Problem> {
        Self::funded(instruction, (expires_at, release, Funding::Gross), host, directory, rng)
    }

    pub fn funded(
        instruction: &Instruction,
        (expires_at, release, funding): (Offset, Option<Release>, Funding),
        host: &Keyring,
        directory: &Directory,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, Problem> {
        instruction.check()?;
        let Instruction { party, key, legs, .. } = instruction;
        let (mut sent, mut receives) = (Vec::<(Salted<Leg>, Confirmers)>::new(), 0);
        let mut known_to = Confirmers::new();
        for leg in legs {
            let confirmers = directory.confirmers(leg)?;
            known_to.extend(&confirmers);
            receives += u8::from(leg.receiver == *party);
            if leg.sender == *party {
                sent.push((Salted::new(leg.clone(), rng), confirmers));
            }
        }

        let validity = Validity { expires_at, released_as_of: release.map(|it| it.as_of) };
        let mut parcels = BTreeMap::new();
        for member in sent.iter().flat_map(|(_, confirmers)| confirmers).collect::<FlatSet<_>>() {
            let confirmed = sent.iter().filter(|(_, confirmers)| confirmers.contains(member));
            let legs = Vec::from_iter(confirmed.map(|(leg, _)| leg));
            let ciphertext =
                Parcel::encrypt(&legs, (instruction, validity), funding, *member, host, directory);
            parcels.insert(*member, ciphertext.map_err(|_| no_key(*member))?.into());
        }
        let leaves = sent.into_iter().map(|(leg, confirmers)| leg.blind(confirmers)).collect();
        let ties = Ties::of(instruction, known_to, host, directory)?;
        let (party, key) = (party.clone(), key.clone());
        Ok(Self { party, key, expires_at, release, receives, leaves, parcels, ties })
    }

    /// All that the coordinator's node can check. No parcel is larger than its legs can be, and the one
    /// for that node says what the contribution says. So the node can send the attempt that it makes of
    /// these, and counts it as one when it comes back.
    pub fn check(&self, coordinator: &Keyring, directory: &Directory) -> Result<(), Malformed> {
        self.check_as(Funding::ALONE, coordinator, directory)
    }

    pub(crate) fn check_as(
        &self,
        fundings: &[Funding],
        coordinator: &Keyring,
        directory: &Directory,
    ) -> Result<(), Malformed> {
        let author = directory.host(&self.party).map_err(|_| Malformed)?;
        let is_participant = |member: &MemberId| {
            *member >= MemberId::FIRST_PARTICIPANT
                && coordinator.roster().members.contains_key(member)
        };
        require(self.leaves.len() <= MAX_LEGS)?;
        require(match &self.ties {
            Ties::Legs(links) => links.len() <= MAX_LEGS,
            Ties::Sides { known_to, .. } => known_to.len() <= 3 * MAX_LEGS,
        })?;
        for BlindLeaf { confirmers, .. } in &self.leaves {
            require(confirmers.len() <= 3 && confirmers.contains(&author))?;
            require(confirmers.iter().all(|member| self.parcels.contains_key(member)))?;
        }
        for (member, ciphertext) in &self.parcels {
            let legs = self.leaves_of(*member).count();
            require(legs > 0 && is_participant(member))?;
            require(ciphertext.len() <= MAX_WRAPPING_BYTES + legs * MAX_LEG_BYTES)?;
        }

        let parcel = self.open(fundings, author, coordinator, directory)?;
        let Some(Parcel { sender, validity, legs, .. }) = parcel else { return Ok(()) };
        require(sender == self.party && validity == self.validity())?;
        require(legs.len() == self.leaves_of(coordinator.me()).count())?;
        Leg::check_size(legs.iter().map(|leg| &leg.value)).map_err(|_| Malformed)?;
        legs.iter().zip(self.leaves_of(coordinator.me())).try_for_each(|(leg, leaf)| {
            let confirmers = directory.confirmers(&leg.value).map_err(|_| Malformed)?;
            require(leg.blind(confirmers) == *leaf)
        })
    }

    /// Its parcel for the `reader`, if it has one.
    fn open(
        &self,
        fundings: &[Funding],
        author: MemberId,
        reader: &Keyring,
        directory: &Directory,
    ) -> Result<Option<Parcel>, Malformed> {
        let claimed = (&self.key, self.validity());
        let open = |it: &Bytes| Parcel::open(it, claimed, fundings, author, reader, directory);
        self.parcels.get(&reader.me()).map(open).transpose()
    }

    pub fn validity(&self) -> Validity {
        Validity { expires_at: self.expires_at, released_as_of: self.release.map(|it| it.as_of) }
    }

    fn leaves_of(&self, member: MemberId) -> impl Iterator<Item = &BlindLeaf> {
        self.leaves.iter().filter(move |leaf| leaf.confirmers.contains(&member))
    }
}

/// What a retry of a coordination must repeat.
pub fn coordination_terms(coordination: &Coordination) -> CommandHash {
    CommandHash(blake3::derive_key("harbourline coordination terms", &encode(coordination)))
}

/// Whether one contribution of each side that the coordinator names makes a whole trade. This spares
/// the id of a trade that the sides' nodes would reject, and stops one that nothing holds together.
pub fn check_contributions(contributions: &[Contribution]) -> Result<(), Problem> {
    check_counts(contributions)?;
    let (mut linked, mut named) = (Vec::new(), Vec::new());
    for side in contributions {
        match &side.ties {
            Ties::Legs(links) => linked.push(links),
            Ties::Sides { digest, count, .. } => named.push((digest, *count)),
        }
    }
    // Each side's list includes that side, so a common list of the right length is the coordinator's.
    let broken = match named.first() {
        None if are_connected(linked.clone()) => return Ok(()),
        None => "The sides fall into groups that share no leg, so each of them must give `sides`",
        Some(_) if !linked.is_empty() => "Only some of the sides have given `sides`",
        Some(first) if named.iter().any(|other| other != first) => {
            "The sides have given different `sides`, or different secrets"
        }
        Some((_, count)) if *count != named.len() => {
            "The sides name more sides than the coordinator"
        }
        Some(_) => return Ok(()),
    };
    Err(mismatch(broken))
}

/// Whether the coordinator's node can open its view of an attempt made of these, with its `own` side's among them.
/// Each of the others has passed its [check](Contribution::check). But its keys may have lapsed since, and together
/// they may issue too much.
pub fn check_view_opens(
    contributions: &[Contribution],
    own: Option<&Instruction>,
    coordinator: &Keyring,
    directory: &Directory,
) -> Result<(), Malformed> {
    let mut parcels = Vec::new();
    for side in contributions.iter().filter(|it| own.is_none_or(|own| own.party != it.party)) {
        let author = directory.host(&side.party).map_err(|_| Malformed)?;
        parcels.extend(side.open(Funding::ALONE, author, coordinator, directory)?);
    }
    let sent = own.into_iter().flat_map(|own| own.legs.iter().filter(|it| it.sender == own.party));
    let legs = parcels.iter().flat_map(|it| &it.legs).map(|it| &it.value).chain(sent);
    Leg::check_size(Vec::from_iter(legs).into_iter()).map_err(|_| Malformed)
}

/// The code's usual advice, to take a new id, would pay twice if these instructions settled after all.
pub fn mismatch(what: &str) -> Problem {
    let message = format!(
        "{what}. No trade was made, and the instructions can still settle. Coordinate again with \
         the right sides, or have every side cancel its instruction before it takes a new id."
    );
    Problem { message, ..Code::InstructionMismatch.into() }
}

/// A side that waits for a leg which nobody sends might be no recipient, and so could not object.
fn check_counts(contributions: &[Contribution]) -> Result<(), Problem> {
    let sends: usize = contributions.iter().map(|side| side.leaves.len()).sum();
    let receives: usize = contributions.iter().map(|side| usize::from(side.receives)).sum();
    if sends == 0 || sends != receives {
        return Err(mismatch(&format!("The sides send {sends} legs, and expect {receives}")));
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
    let (mut agreed, mut sides) = (None, BTreeMap::new());
    for side in contributions {
        if let Ties::Sides { digest, known_to, .. } = &side.ties {
            agreed = Some(*digest);
            sides.insert(side.party.clone(), known_to.clone());
        }
    }
    let sides = agreed.map(|digest| SideLeaves::new(sides, Salted::new(digest, rng), directory));
    let sides = sides.transpose()?;
    assemble_with(sides.as_ref(), coordination, contributions, expires_at, directory, rng)
}

/// The same with side leaves of the caller's choice, as a hostile coordinator is free to make it.
pub fn assemble_with(
    sides: Option<&SideLeaves>,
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
        let (author, validity) = (directory.host(&side.party)?, side.validity());
        let placed: Vec<_> = side.leaves.iter().zip(&mut next_index).collect();
        for (member, ciphertext) in &side.parcels {
            let confirmed = placed.iter().filter(|(leaf, _)| leaf.confirmers.contains(member));
            let indexes = confirmed.map(|(_, index)| *index).collect();
            let parcel = PlacedParcel { author, validity, ciphertext: ciphertext.clone(), indexes };
            parcels.entry(*member).or_default().push(parcel);
        }
    }

    let (key, waits) = (coordination.key.clone(), contributions[0].release.is_some());
    let host = directory.host(&key.submitter)?;
    let header = Header { key, expires_at, authority: Authority::Instructions };
    Ok(Draft::new(
        header,
        host,
        leaves,
        sides,
        coordination_terms(coordination),
        rng,
        |member, _| Contents::Parcels {
            parcels: parcels.get(&member).cloned().unwrap_or_default(),
            waits,
        },
    ))
}

/// Opens a view's parcels. Each leg is proven to come from its sender's host and to be meant for this trade.
pub(crate) fn open_parcels(
    parcels: &[PlacedParcel],
    (waits, fundings): (bool, &[Funding]),
    header: &Header,
    reader: &Keyring,
    directory: &Directory,
) -> Result<Unpacked, Malformed> {
    let (mut legs, mut expires_at) = (Vec::new(), header.expires_at);
    let (mut senders, mut released_as_of) = (BTreeSet::new(), waits.then_some(Offset::MAX));
    let mut expected = Vec::new();
    require(parcels.iter().map(|it| it.indexes.len()).sum::<usize>() <= MAX_LEGS)?;
    for PlacedParcel { author, validity, ciphertext, indexes } in parcels {
        let claimed = (&header.key, *validity);
        let parcel = Parcel::open(ciphertext, claimed, fundings, *author, reader, directory)?;
        require(parcel.validity.released_as_of.is_some() == waits)?;
        require(parcel.legs.len() == indexes.len())?;
        expected.extend(parcel.credits.map(|it| (parcel.sender.clone(), it)));
        // Or a coordinator could have one instruction paid twice within one trade.
        require(senders.insert(parcel.sender))?;
        expires_at = expires_at.min(parcel.validity.expires_at);
        released_as_of = released_as_of.min(parcel.validity.released_as_of);
        legs.extend(indexes.iter().copied().zip(parcel.legs));
    }
    // A sender that is given other credits than it has instructed is funded gross.
    expected.retain(|(sender, credits)| {
        *credits == Credits::of(sender, &header.key, legs.iter().map(|(_, leg)| &leg.value))
    });
    let net_senders = expected.into_iter().map(|(sender, _)| sender).collect();
    Ok(Unpacked { legs, validity: Validity { expires_at, released_as_of }, net_senders })
}
