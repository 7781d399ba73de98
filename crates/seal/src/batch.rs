//! Several instructed trades as one request, which the netting agent assembles and cannot read.
//!
//! The agent takes the place of each trade's coordinator, and is trusted no more than one. A side's node
//! checks its legs, and a parcel proves to an issuer's node that the sender released it for netting.
//! A [`Warrant`] proves to every node that the coordinator has lent the agent its id, and a *consent* proves
//! that the receiver of a leg has instructed it.
//!
//! **Invariant:** a trade commits in a batch only with the very legs that each of its coordinator's
//! sides has released. A coordinator that assembles a trade sees to that itself. Here each side
//! *endorses* the outline of its release to the coordinator's node, which rebuilds the whole tree from those.

use std::collections::BTreeMap;

use base::FlatSet;
use base::version::Feature;
use commit::codec::{Malformed, encode, require};
use commit::{
    BlindBatch, BlindLeaf, Keyring, MAX_BATCH_TRADES, MAX_SIDE_LEAVES, Preamble, Root, SealedPart,
    TradeSecret,
};
use envelope::{Purpose, Tag};
use ledger::{Code, Coordination, Instruction, Leg, MAX_LEGS, Offset, Party, Problem, TradeKey};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::{Blinding, Hash, Salt};

use crate::instructed::no_key;
use crate::parcel::Credits;
use crate::{
    Contribution, Directory, Draft, Funding, Opened, Release, Salted, Sealed, View, Warrant,
    assemble, check_contributions, compact, coordination_terms,
};

const VIEW: Purpose = "harbourline batch view";
const CONSENT: Purpose = "harbourline consent";
const ENDORSEMENT: Purpose = "harbourline endorsement";

/// What one side gives the netting agent. Its parcels open only in a batch.
#[derive(Clone, Serialize, Deserialize)]
pub struct BatchRelease {
    pub contribution: Contribution,
    /// This is the tag of the side's node on all but the parcels, for the coordinator's node.
    pub endorsement: Tag,
    /// These are its tags on the legs that the side receives, one for each member that confirms some.
    pub consents: BTreeMap<MemberId, Tag>,
}

impl BatchRelease {
    pub fn new(
        instruction: &Instruction,
        expires_at: Offset,
        release: Release,
        host: &Keyring,
        directory: &Directory,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, Problem> {
        let terms = (expires_at, Some(release), Funding::Batched);
        let contribution = Contribution::funded(instruction, terms, host, directory, rng)?;
        let coordinator = directory.host(&instruction.key.submitter)?;
        let endorsement = host.tag_for(coordinator, ENDORSEMENT, &digest(&contribution));
        let endorsement = endorsement.map_err(|_| no_key(coordinator))?;
        let mut confirmers = FlatSet::new();
        for leg in instruction.legs.iter().filter(|leg| leg.receiver == instruction.party) {
            confirmers.extend(directory.confirmers(leg)?);
        }
        let consent = |member| {
            let Credits(credits) = Credits::instructed(instruction, member, directory);
            host.tag_for(member, CONSENT, &credits)
                .map(|tag| (member, tag))
                .map_err(|_| no_key(member))
        };
        let consents = confirmers.into_iter().map(consent).collect::<Result<_, _>>()?;
        Ok(Self { contribution, endorsement, consents })
    }

    /// Checks all that the agent's node can, as [`Contribution::check`] does for a coordinator's.
    pub fn check(&self, agent: &Keyring, directory: &Directory) -> Result<(), Malformed> {
        require(self.contribution.release.is_some())?;
        require(self.consents.len() <= Warrant::MAX_CONFIRMERS)?;
        self.contribution.check_as(Funding::IN_BATCH, agent, directory)
    }

    fn outline(&self) -> Self {
        let contribution = Contribution { parcels: BTreeMap::new(), ..self.contribution.clone() };
        Self { contribution, endorsement: self.endorsement, consents: BTreeMap::new() }
    }
}

fn digest(side: &Contribution) -> Hash {
    let Contribution { party, key, expires_at, release, receives, leaves, parcels: _, ties } = side;
    Hash(blake3::hash(&encode(&(party, key, expires_at, release, receives, leaves, ties))).into())
}

/// One trade as the agent has it.
#[derive(Clone)]
pub struct BatchTrade {
    pub coordination: Coordination,
    /// There is one for each side, in any order.
    pub releases: Vec<BatchRelease>,
    pub warrant: Warrant,
}

impl BatchTrade {
    /// Checks that the releases are one from each side, and make a whole trade.
    pub fn check(&self) -> Result<(), Problem> {
        let (Coordination { key, sides }, given) = (&self.coordination, self.contributions());
        let parties = FlatSet::from_iter(given.iter().map(|it| &it.party));
        if given.len() != sides.len()
            || !parties.into_iter().eq(sides)
            || given.iter().any(|it| it.key != *key || it.release.is_none())
        {
            let what = "A trade in a batch has one release from each of its sides";
            return Err(Problem::new(Code::InstructionMismatch, what));
        }
        check_contributions(&given)
    }

    pub fn contributions(&self) -> Vec<Contribution> {
        self.releases.iter().map(|it| it.contribution.clone()).collect()
    }

    /// The earliest of the releases' expiries is the trade's.
    pub fn expires_at(&self) -> Offset {
        self.releases.iter().map(|it| it.contribution.expires_at).min().unwrap_or_default()
    }

    fn leaves(&self) -> impl Iterator<Item = &BlindLeaf> {
        self.releases.iter().flat_map(|it| &it.contribution.leaves)
    }
}

/// A batch before encryption: what the mediator will see, and what each participant will.
#[derive(Clone)]
pub struct BatchDraft {
    pub blind: BlindBatch,
    pub views: BTreeMap<MemberId, BatchView>,
}

/// One participant's trades of a batch, and hashes in place of the rest.
#[derive(Clone, Serialize, Deserialize)]
pub struct BatchView {
    pub salt: Salt,
    pub trades: Vec<PlacedView>,
    pub blinding: Blinding,
    /// The agent's own view names every trade, so that its twins know which releases are used up.
    pub listed: Vec<TradeKey>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PlacedView {
    /// This is the trade's place in the batch, from 0.
    pub index: u8,
    pub legs_before: u8,
    pub view: View,
    pub warrant: Warrant,
    /// There is one for each party that receives a leg of the view.
    pub consents: BTreeMap<Party, Tag>,
    /// The coordinator's node gets each side's release, without its parcels.
    pub outlines: Vec<BatchRelease>,
}

impl BatchDraft {
    pub fn assemble(
        trades: &[BatchTrade],
        agent: MemberId,
        directory: &Directory,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, Problem> {
        if !(1..=MAX_BATCH_TRADES).contains(&trades.len())
            || trades.iter().flat_map(BatchTrade::leaves).count() > MAX_LEGS
            || trades.iter().flat_map(|it| &it.releases).count() > MAX_SIDE_LEAVES
        {
            let what = "A batch has from 1 to 32 trades, and at most 64 legs";
            return Err(Problem::new(Code::TooLarge, what));
        }
        trades.iter().try_for_each(BatchTrade::check)?;
        Self::assemble_unchecked(trades, agent, directory, rng)
    }

    /// It does the same for trades that may not be whole, as a hostile agent is free to.
    pub fn assemble_unchecked(
        trades: &[BatchTrade],
        agent: MemberId,
        directory: &Directory,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, Problem> {
        let (mut trees, mut views) = (Vec::new(), Vec::new());
        for trade in trades {
            let (sides, expires_at) = (trade.contributions(), trade.expires_at());
            let Draft { tree, views: of_trade, .. } =
                assemble(&trade.coordination, &sides, expires_at, directory, rng)?;
            trees.push(tree);
            views.push(of_trade);
        }
        let blind = BlindBatch { agent, salt: rng.random(), trees };
        let mut shown = BTreeMap::from([(agent, Vec::new())]);
        for (index, ((legs_before, tree), views)) in (0..).zip(blind.numbered().zip(views)) {
            for (member, view) in views {
                let coordinates = tree.leaves[0].confirmers.contains(&member);
                let BatchTrade { releases, warrant, .. } = &trades[usize::from(index)];
                let consents = releases.iter().filter_map(|it| {
                    Some((it.contribution.party.clone(), *it.consents.get(&member)?))
                });
                let releases = releases.iter().filter(|_| coordinates);
                let outlines = releases.map(BatchRelease::outline).collect();
                let placed = PlacedView {
                    index,
                    legs_before,
                    view: View { terms: None, ..view },
                    warrant: warrant.narrow_to(member),
                    consents: consents.collect(),
                    outlines,
                };
                shown.entry(member).or_default().push(placed);
            }
        }
        let hashes = blind.hashes();
        let view = |(member, own): (MemberId, Vec<PlacedView>)| {
            let is_shown = |index| own.iter().any(|it| usize::from(it.index) == index);
            let blinding = Blinding::new(&hashes, is_shown);
            let listed = trades.iter().filter(|_| member == agent);
            let listed = listed.map(|it| it.coordination.key.clone()).collect();
            (member, BatchView { salt: blind.salt, trades: own, blinding, listed })
        };
        Ok(Self { views: shown.into_iter().map(view).collect(), blind })
    }

    /// Encrypts under the key that the agent shares with each recipient.
    pub fn encrypt(&self, agent: &Keyring, directory: &Directory) -> Result<Sealed, Problem> {
        let blind = (MemberId::MEDIATOR, BlindBatch::PURPOSE, encode(&self.blind));
        let views =
            self.views.iter().map(|(to, view)| (*to, VIEW, compact::write(view, directory)));
        let parts = [blind].into_iter().chain(views).map(|(member, purpose, plaintext)| {
            let part = agent.encrypt_for(member, purpose, &plaintext);
            Ok((member, part.map_err(|_| no_key(member))?.into()))
        });
        Ok(Sealed::new(
            Some(Preamble::OF_BATCH),
            parts.collect::<Result<_, Problem>>()?,
            agent.roster(),
        ))
    }
}

/// A view of a batch that holds together. As for [`Opened`], the rest is for the caller to judge.
pub struct OpenedBatch {
    pub root: Root,
    pub secret: TradeSecret,
    /// A trade has [terms](Opened::terms) only at its coordinator's node. They name the sides that endorsed it.
    pub trades: Vec<(Opened, BatchPlace)>,
    pub listed: Vec<TradeKey>,
}

/// Where a trade is in its batch, and the path from its root to the batch's.
#[derive(Clone, Serialize, Deserialize)]
pub struct BatchPlace {
    pub index: u8,
    pub legs_before: u8,
    /// It hides every other trade.
    pub blinding: Blinding,
    /// This is the batch's secret, which opens the verdict.
    pub secret: TradeSecret,
}

impl BatchPlace {
    /// Returns `None` unless the path holds together.
    pub fn root(&self, trade: Root) -> Option<Root> {
        let top = self.blinding.top(&[(self.index.into(), trade.in_batch(self.legs_before))])?;
        (usize::from(self.legs_before) < MAX_LEGS).then(|| Root::of_batch(top, &self.secret))
    }
}

impl BatchView {
    /// Returns the view as the agent wrote it. Nothing in it has been checked.
    pub fn decrypt(
        part: SealedPart,
        reader: &Keyring,
        directory: &Directory,
    ) -> Result<Self, Malformed> {
        compact::read(&part.decrypt(VIEW, reader)?, directory)
    }

    /// Opens each trade as a request of its own would be opened, and rebuilds the batch's root.
    pub fn open(self, reader: &Keyring, directory: &Directory) -> Result<OpenedBatch, Malformed> {
        let Self { salt, trades, blinding, listed } = self;
        let counts = [trades.len(), blinding.leaf_count(), listed.len()];
        require(counts.iter().all(|count| *count <= MAX_BATCH_TRADES))?;
        let keys = FlatSet::from_iter(trades.iter().map(|it| &it.view.header.value.key));
        require(keys.len() == trades.len())?;
        drop(keys);

        let (mut opened, mut shown, mut legs_so_far) = (Vec::new(), Vec::new(), 0);
        for PlacedView { index, legs_before, view, warrant, consents, outlines } in trades {
            warrant.check(&view.header.value.key, reader, directory)?;
            require(legs_so_far <= usize::from(legs_before))?;
            legs_so_far = usize::from(legs_before) + view.blinding.leaf_count().saturating_sub(1);
            require(legs_so_far <= MAX_LEGS)?;
            let mut trade =
                View { terms: None, ..view }.open(Funding::IN_BATCH, reader, directory)?;
            require(trade.released_as_of.is_some())?;
            check_consents(&trade, &consents, reader, directory)?;
            trade.released_as_of = trade.released_as_of.min(Some(warrant.as_of));
            if directory.is_hosted_by(&trade.header.key.submitter, reader.me()) {
                check_endorsements(&mut trade, outlines, reader, directory)?;
            }
            shown.push((usize::from(index), trade.root.in_batch(legs_before)));
            opened.push((trade, index, legs_before));
        }
        let counts_each_trade = reader.protocol().allows(Feature::BulkIssuesInBatches);
        for trades in opened.chunks(if counts_each_trade { 1 } else { MAX_BATCH_TRADES }) {
            let legs = Vec::from_iter(trades.iter().flat_map(|(trade, ..)| &trade.legs));
            Leg::check_size(legs.into_iter().map(|(_, leg)| leg)).map_err(|_| Malformed)?;
        }

        let secret = TradeSecret::of_batch(&salt);
        let root = Root::of_batch(blinding.top(&shown).ok_or(Malformed)?, &secret);
        let placed = opened.into_iter().map(|(trade, index, legs_before)| {
            let blinding = blinding.narrow(&shown, |it| it == usize::from(index))?;
            Some((trade, BatchPlace { index, legs_before, blinding, secret }))
        });
        Ok(OpenedBatch {
            root,
            secret,
            trades: placed.collect::<Option<_>>().ok_or(Malformed)?,
            listed,
        })
    }
}

fn check_consents(
    trade: &Opened,
    consents: &BTreeMap<Party, Tag>,
    reader: &Keyring,
    directory: &Directory,
) -> Result<(), Malformed> {
    let legs = || trade.legs.iter().map(|(_, leg)| leg);
    FlatSet::from_iter(legs().map(|leg| &leg.receiver)).into_iter().try_for_each(|receiver| {
        let Credits(credits) = Credits::of(receiver, &trade.header.key, legs());
        let host = directory.host(receiver).map_err(|_| Malformed)?;
        reader.check_tag(host, CONSENT, &credits, consents.get(receiver).ok_or(Malformed)?)
    })
}

/// The coordinator's node checks that the tree has the endorsed leaves and no others. It then takes the
/// trade's terms from the endorsers, and holds the trade to the times of their releases.
fn check_endorsements(
    trade: &mut Opened,
    outlines: Vec<BatchRelease>,
    reader: &Keyring,
    directory: &Directory,
) -> Result<(), Malformed> {
    require(outlines.len() <= ledger::MAX_SIDES)?;
    let sides = outlines.iter().map(|it| it.contribution.party.clone()).collect();
    let coordination = Coordination { key: trade.header.key.clone(), sides };
    let whole = BatchTrade { coordination, releases: outlines, warrant: Warrant::default() };
    whole.check().map_err(|_| Malformed)?;
    for BatchRelease { contribution: side, endorsement, .. } in &whole.releases {
        let host = directory.host(&side.party).map_err(|_| Malformed)?;
        reader.check_tag(host, ENDORSEMENT, &digest(side), endorsement)?;
        trade.released_as_of = trade.released_as_of.min(side.validity().released_as_of);
    }
    let header = Salted { salt: trade.tree_proof.header_salt, value: &trade.header };
    let header = header.blind([reader.me()].into());
    let hashes = Vec::from_iter([&header].into_iter().chain(whole.leaves()).map(BlindLeaf::hash));
    require(Root::new(tree::top(&hashes), trade.tree_proof.sides, &trade.secret) == trade.root)?;
    trade.expires_at = trade.expires_at.min(whole.expires_at());
    trade.terms = Some(coordination_terms(&whole.coordination));
    Ok(())
}
