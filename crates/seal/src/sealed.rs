//! Step 1 of the commit: from a trade to one ciphertext for each recipient.

use std::collections::BTreeMap;

use base::version::Version;
use bytes::Bytes;
use commit::codec::{decode, encode};
use commit::{BlindLeaf, BlindTree, LeafSet, Roster};
use envelope::{Channels, Seed};
use ledger::{Code, NameWidths, Offset, Party, Problem, Trade};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::Blinding;

use crate::view::{self, Authority, CommandHash, Contents, Header, Salted, View};
use crate::{Directory, Registry, SideLeaves};

/// A client's own secret, which its node never has. With it, the node can tell a retry that was
/// sealed afresh from other terms under the same id, yet cannot test a guess at the legs that it
/// does not see.
pub type SealingKey = Seed;

/// One party's key, from the key that a participant's own applications have for all of its parties.
pub fn sealing_key_of(party: &Party, participants: &SealingKey) -> SealingKey {
    participants.child("harbourline party's sealing key", party.as_str())
}

/// Seals a trade that its submitter hands in whole, under mandates.
pub fn seal(
    trade: &Trade,
    expires_at: Offset,
    registry: &Registry,
    key: &SealingKey,
    channels: &Channels,
    rng: &mut impl CryptoRng,
) -> Result<Sealed, Problem> {
    let draft = Draft::of_trade(trade, expires_at, &registry.directory, key, rng)?;
    let sealed = draft.encrypt(&registry.roster, channels, rng)?;
    Ok(Sealed { directory_size: registry.directory.size(), ..sealed })
}

/// A request before encryption: what the mediator will see, and what each participant will.
#[derive(Clone)]
pub struct Draft {
    pub tree: BlindTree,
    pub views: BTreeMap<MemberId, View>,
    widths: NameWidths,
}

impl Draft {
    pub fn of_trade(
        trade: &Trade,
        expires_at: Offset,
        directory: &Directory,
        key: &SealingKey,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, Problem> {
        trade.check()?;
        let host = directory.host(&trade.key.submitter)?;
        let legs: Vec<_> = trade.legs.iter().map(|leg| Salted::new(leg.clone(), rng)).collect();
        let leaves = legs
            .iter()
            .map(|leg| Ok(leg.blind(directory.confirmers(&leg.value)?)))
            .collect::<Result<Vec<_>, Problem>>()?;

        // If the host sees every leg there is nothing to hide, and a plain retry must match too.
        let encoded = encode(&(&trade.key, &trade.legs));
        let terms = CommandHash(if leaves.iter().all(|leaf| leaf.confirmers.contains(&host)) {
            blake3::derive_key("harbourline open terms", &encoded)
        } else {
            key.key("harbourline hidden terms").fingerprint(&encoded)
        });

        let header = Header { key: trade.key.clone(), expires_at, authority: Authority::Mandates };
        Ok(Self::new(
            header,
            (host, directory.name_widths()),
            leaves,
            None,
            terms,
            rng,
            |_, shown| {
                let placed =
                    (1..).zip(&legs).filter(|(index, _)| shown.contains(usize::from(*index)));
                Contents::Legs(placed.map(|(index, leg)| (index, leg.clone())).collect())
            },
        ))
    }

    /// Puts the header in front of the legs' leaves, and gives each confirmer its view.
    pub(crate) fn new(
        header: Header,
        (host, widths): (MemberId, NameWidths),
        mut leaves: Vec<BlindLeaf>,
        sides: Option<&SideLeaves>,
        terms: CommandHash,
        rng: &mut impl CryptoRng,
        contents: impl Fn(MemberId, LeafSet) -> Contents,
    ) -> Self {
        let header = Salted::new(header, rng);
        leaves.insert(0, header.blind([host].into()));
        let side_leaves = sides.map(|sides| sides.leaves.clone()).unwrap_or_default();
        let tree = BlindTree { leaves, sides: side_leaves };
        let hashes = tree.hashes();
        let view = |member| {
            let shown = tree.leaves_of(member);
            View {
                header: header.clone(),
                contents: contents(member, shown),
                blinding: Blinding::new(&hashes, |index| shown.contains(index)),
                sides: sides.map(|sides| sides.view_for(member)),
                terms: (member == host).then_some(terms),
            }
        };
        let views = tree.confirmers().into_iter().map(|member| (member, view(member))).collect();
        Self { tree, views, widths }
    }

    pub fn encrypt(
        &self,
        roster: &Roster,
        channels: &Channels,
        rng: &mut impl CryptoRng,
    ) -> Result<Sealed, Problem> {
        let no_key = |member| {
            Problem::new(
                Code::InvalidRequest,
                format!("The registry has no usable key for {member}"),
            )
        };
        let mediator = roster.keys(MemberId::MEDIATOR);
        let tree = mediator.and_then(|keys| self.tree.seal(keys, channels, rng).ok());
        let tree = tree.ok_or_else(|| no_key(MemberId::MEDIATOR))?;
        let mut parts = BTreeMap::from([(MemberId::MEDIATOR, tree.into())]);
        for (member, view) in &self.views {
            let (keys, padded) = (roster.keys(*member), self.widths.pad(|| encode(view)));
            let part = keys.and_then(|keys| channels.seal(keys, view::PURPOSE, &padded, rng).ok());
            parts.insert(*member, part.ok_or_else(|| no_key(*member))?.into());
        }
        let key_ids = parts.keys().filter_map(|member| Some((*member, key_id(roster, *member)?)));
        Ok(Sealed {
            edition: roster.edition,
            key_ids: KeyIds(key_ids.collect()),
            directory_size: 0,
            parts,
        })
    }
}

/// A request that lacks only the tags of the submitter's host.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sealed {
    /// Of the roster whose keys it was sealed for.
    pub edition: u64,
    pub key_ids: KeyIds,
    /// The [size](Directory::size) of the directory, if a client sealed it.
    pub directory_size: usize,
    pub parts: BTreeMap<MemberId, Bytes>,
}

/// Which keys each part was sealed for. The edition cannot tell, since after the log has been resumed
/// it is used again for another roster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KeyIds(Vec<(MemberId, [u8; 8])>);

impl KeyIds {
    pub fn are_current(&self, roster: &Roster) -> bool {
        self.0.iter().all(|(member, id)| key_id(roster, *member) == Some(*id))
    }
}

fn key_id(roster: &Roster, member: MemberId) -> Option<[u8; 8]> {
    roster.keys(member)?.sealing.first_chunk().copied()
}

impl Sealed {
    pub fn encode(&self) -> Vec<u8> {
        Version::OF_SEALED_TRADES.marked(&encode(self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Problem> {
        let not_sealed = || {
            Problem::new(
                Code::InvalidRequest,
                "These bytes are not a trade that the library sealed",
            )
        };
        let (Some(version), rest) = Version::split(bytes) else { return Err(not_sealed()) };
        version.check("The sealed trade").map_err(crate::version_problem)?;
        decode(rest).map_err(|_| not_sealed())
    }
}
