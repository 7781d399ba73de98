//! Step 1 of the commit: from a trade to one ciphertext for each recipient.

use std::collections::BTreeMap;

use base::version::{Feature, Frozen, Protocol, Version};
use bytes::Bytes;
use commit::codec::{decode, encode};
use commit::{BlindLeaf, BlindTree, Keyring, LeafSet, Preamble, Root, Roster, SealedPart};
use envelope::{Channels, Purpose, Seed};
use ledger::{Code, Offset, Party, Problem, Trade};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use stream::MemberId;
use tree::Blinding;

use crate::legacy::v4;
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
    draft.encrypt(registry, channels, rng)
}

/// A request before encryption: what the mediator will see, and what each participant will.
#[derive(Clone)]
pub struct Draft {
    pub tree: BlindTree,
    pub views: BTreeMap<MemberId, View>,
    /// Every view has this header.
    pub header: Salted<Header>,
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
        Ok(Self::new(header, host, leaves, None, terms, rng, |_, shown| {
            let placed = (1..).zip(&legs).filter(|(index, _)| shown.contains(usize::from(*index)));
            Contents::Legs(placed.map(|(index, leg)| (index, leg.clone())).collect())
        }))
    }

    /// Lets what each sender receives in this trade pay for what it sends.
    pub fn fund_net(&mut self, protocol: Protocol) -> Result<(), Problem> {
        if !protocol.allows(Feature::Netting) {
            let what =
                "Net funding needs format 5, to which governance has not upgraded the ledger";
            return Err(Problem::new(Code::InvalidRequest, what));
        }
        for view in self.views.values_mut() {
            if let Contents::Legs(legs) = &mut view.contents {
                view.contents = Contents::NetLegs(std::mem::take(legs));
            }
        }
        Ok(())
    }

    /// Puts the header in front of the legs' leaves, and gives each confirmer its view.
    pub(crate) fn new(
        header: Header,
        host: MemberId,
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
        Self { tree, views, header }
    }

    /// Encrypts as a client, which has no keys that the recipients know.
    pub fn encrypt(
        &self,
        Registry { roster, directory }: &Registry,
        channels: &Channels,
        rng: &mut impl CryptoRng,
    ) -> Result<Sealed, Problem> {
        let sealed = if roster.protocol().allows(Feature::CompactMessages) {
            let (multicast, mut encapsulation) = (channels.multicast(rng), None);
            let header = &self.header.encrypt(directory);
            let parts = self.compact_parts(directory, |member, purpose, plaintext| {
                let (shared, part) =
                    multicast.seal(roster.keys(member)?, purpose, header, plaintext).ok()?;
                encapsulation = Some(shared);
                Some(part)
            })?;
            Sealed::new(Some(Preamble { encapsulation, header }), parts, roster)
        } else {
            v4::encrypt(self, roster, directory, channels, rng)?
        };
        Ok(Sealed { directory_size: directory.size(), root: Some(self.tree.root()), ..sealed })
    }

    /// Encrypts as the node that will send the request, under the key that it shares with each recipient.
    pub fn encrypt_as_host(
        &self,
        host: &Keyring,
        directory: &Directory,
        rng: &mut impl CryptoRng,
    ) -> Result<Sealed, Problem> {
        if !host.protocol().allows(Feature::CompactMessages) {
            return v4::encrypt(self, host.roster(), directory, host.channels(), rng);
        }
        let parts = self.compact_parts(directory, |member, purpose, plaintext| {
            host.encrypt_for(member, purpose, plaintext).ok()
        })?;
        let header = &self.header.encrypt(directory);
        Ok(Sealed::new(Some(Preamble { encapsulation: None, header }), parts, host.roster()))
    }

    fn compact_parts(
        &self,
        directory: &Directory,
        encrypt: impl FnMut(MemberId, Purpose, &[u8]) -> Option<Vec<u8>>,
    ) -> Result<Parts, Problem> {
        self.parts(|view| (view::PURPOSE, view.encode(directory)), encrypt)
    }

    /// Returns the mediator's part and each view's. `encrypt` fails if it has no key for the member.
    pub(crate) fn parts(
        &self,
        write: impl Fn(&View) -> (Purpose, Vec<u8>),
        mut encrypt: impl FnMut(MemberId, Purpose, &[u8]) -> Option<Vec<u8>>,
    ) -> Result<Parts, Problem> {
        let tree = (MemberId::MEDIATOR, (BlindTree::PURPOSE, encode(&self.tree)));
        let views = self.views.iter().map(|(member, view)| (*member, write(view)));
        let parts = [tree].into_iter().chain(views).map(|(member, (purpose, plaintext))| {
            let part = encrypt(member, purpose, &plaintext).ok_or_else(|| {
                let what = format!("The registry has no usable key for {member}");
                Problem::new(Code::InvalidRequest, what)
            });
            Ok((member, part?.into()))
        });
        parts.collect()
    }
}

type Parts = BTreeMap<MemberId, Bytes>;

/// A request that lacks only the tags of the submitter's host.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sealed {
    /// Of the roster whose keys it was sealed for.
    pub edition: u64,
    pub key_ids: KeyIds,
    /// The [size](Directory::size) of the directory, if a client sealed it.
    pub directory_size: usize,
    pub parts: Parts,
    /// The request's [`Preamble`], as it is encoded. It is empty in the form of format 4.
    pub preamble: Bytes,
    /// A client gives this, so that its node notices if their directories number the names differently.
    pub root: Option<Root>,
    /// What the node said of resumptions when a client read the directory. One may renumber the names in legs
    /// which its node cannot see. It is written after all else, where a node of format 5 passes over it.
    #[serde(skip)]
    pub resumptions: Option<u32>,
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
    pub(crate) fn new(preamble: Option<Preamble>, parts: Parts, roster: &Roster) -> Self {
        let key_ids = parts.keys().filter_map(|member| Some((*member, key_id(roster, *member)?)));
        Self {
            edition: roster.edition,
            key_ids: KeyIds(key_ids.collect()),
            preamble: preamble.map(|it| encode(&it).into()).unwrap_or_default(),
            parts,
            ..Self::default()
        }
    }

    /// The common bytes of its request.
    pub fn common(&self) -> Bytes {
        Preamble::common(&self.preamble)
    }

    /// The part of the node that is to send it.
    pub fn own_part(&self, host: MemberId) -> Option<SealedPart<'_>> {
        let ciphertext = self.parts.get(&host)?;
        Some(SealedPart { sender: host, preamble: &self.preamble, ciphertext })
    }

    /// Whether a node with this registry knows all that the sealer knew, and has the same keys for everybody.
    pub fn is_current(&self, roster: &Roster, directory: &Directory) -> bool {
        self.edition == roster.edition
            && self.key_ids.are_current(roster)
            && self.directory_size <= directory.size()
            && (self.preamble.is_empty() || roster.protocol().allows(Feature::CompactMessages))
    }

    pub fn encode(&self) -> Vec<u8> {
        let version =
            if self.preamble.is_empty() { v4::Sealed::LAST } else { Version::OF_SEALED_TRADES };
        let mut bytes = v4::Sealed::encode(version, self);
        bytes
            .extend(self.resumptions.iter().filter(|_| !self.preamble.is_empty()).flat_map(encode));
        version.marked(&bytes)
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
        if version > v4::Sealed::LAST
            && let Ok((sealed, resumptions)) = decode::<(Self, u32)>(rest)
        {
            return Ok(Self { resumptions: Some(resumptions), ..sealed });
        }
        v4::Sealed::decode(version, rest).ok_or_else(not_sealed)
    }
}
