//! A salted Merkle tree over opaque leaves, and its blinding.
//!
//! Whoever is shown some of the leaves and a [`Blinding`] of the rest can rebuild the same top hash
//! as everyone else, and learns nothing of the rest but how many there are. Every kind of hash
//! has a key of its own, so that none can pass for another.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 32]);

/// Makes a leaf's hash useless for guessing its content.
pub type Salt = [u8; 16];

#[derive(Clone, Copy)]
enum Kind {
    Content,
    Leaf,
    Branch,
    Top,
    Root,
    Secret,
    BatchRoot,
}

/// `first` has a fixed length for each kind, so the boundary between the two is unambiguous.
///
/// The kind is BLAKE3's key, which need not be secret, and not a prefix, so that a branch fits one block.
fn hash(kind: Kind, first: &[u8], second: &[u8]) -> Hash {
    let (key, mut buffer) = ([kind as u8; 32], [0; 256]);
    let Some(joined) = buffer.get_mut(..first.len() + second.len()) else {
        return Hash(blake3::keyed_hash(&key, &[first, second].concat()).into());
    };
    joined[..first.len()].copy_from_slice(first);
    joined[first.len()..].copy_from_slice(second);
    Hash(blake3::keyed_hash(&key, joined).into())
}

/// Commits to `bytes` without revealing them.
pub fn content(salt: &Salt, bytes: &[u8]) -> Hash {
    hash(Kind::Content, salt, bytes)
}

/// Binds a label to some content. The label can be shown to someone who may not see the content.
pub fn leaf(content: Hash, label: &[u8]) -> Hash {
    hash(Kind::Leaf, &content.0, label)
}

/// The hash over all leaves, of which there must be between 1 and 255.
pub fn top(leaves: &[Hash]) -> Hash {
    hash(Kind::Top, &[count(leaves)], &subtree(leaves).0)
}

/// A secret for all who know the hash of some content. It says nothing of that hash.
pub fn secret(content: Hash) -> [u8; 32] {
    hash(Kind::Secret, &content.0, &[]).0
}

/// Binds a secret to a tree: whoever rebuilds this root holds the same secret.
pub fn root(top: Hash, secret: &[u8]) -> Hash {
    hash(Kind::Root, &top.0, secret)
}

/// It does the same for a tree whose leaves stand for other trees. Such a root cannot pass for one of theirs.
pub fn batch_root(top: Hash, secret: &[u8]) -> Hash {
    hash(Kind::BatchRoot, &top.0, secret)
}

fn count(leaves: &[Hash]) -> u8 {
    assert!(!leaves.is_empty(), "a tree has a leaf");
    u8::try_from(leaves.len()).expect("a tree has at most 255 leaves")
}

fn subtree(leaves: &[Hash]) -> Hash {
    if let [only] = leaves {
        return *only;
    }
    let (left, right) = halves(0..leaves.len());
    hash(Kind::Branch, &subtree(&leaves[left]).0, &subtree(&leaves[right]).0)
}

fn halves(span: Range<usize>) -> (Range<usize>, Range<usize>) {
    let middle = span.start + span.len().div_ceil(2);
    (span.start..middle, middle..span.end)
}

/// Stands in for the leaves that a reader is not shown: one hash for each wholly hidden subtree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blinding {
    leaf_count: u8,
    hidden: Vec<Hash>,
}

impl Blinding {
    pub fn new(leaves: &[Hash], is_shown: impl Fn(usize) -> bool) -> Self {
        let hidden = hidden_spans(leaves.len(), is_shown).map(|span| subtree(&leaves[span]));
        Self { leaf_count: count(leaves), hidden: hidden.collect() }
    }

    pub fn from_hashes(leaf_count: u8, hidden: Vec<Hash>) -> Self {
        Self { leaf_count, hidden }
    }

    /// Each hash, with the leaves that it stands for.
    pub fn hidden(
        &self,
        is_shown: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = (Range<usize>, Hash)> {
        hidden_spans(self.leaf_count(), is_shown).zip(self.hidden.iter().copied())
    }

    /// For a reader who is shown only some of `shown`. It is just what [`Self::new`] would make, so
    /// it does not tell which other leaves its maker had seen.
    pub fn narrow(&self, shown: &[(usize, Hash)], is_kept: impl Fn(usize) -> bool) -> Option<Self> {
        let hidden = self.hidden(|leaf| shown.iter().any(|(index, _)| *index == leaf));
        let known = hidden.chain(shown.iter().map(|&(index, hash)| (index..index + 1, hash)));
        let known = known.map(|(span, hash)| ((span.start, span.end), hash)).collect();
        let hidden = hidden_spans(self.leaf_count(), is_kept).map(|span| combine(span, &known));
        Some(Self { leaf_count: self.leaf_count, hidden: hidden.collect::<Option<_>>()? })
    }

    /// For a reader who is shown the leaves of two readers of one tree. It is just what [`Self::new`]
    /// would make.
    pub fn merge(
        &self,
        is_shown: impl Fn(usize) -> bool,
        other: &Self,
        is_shown_to_other: impl Fn(usize) -> bool,
    ) -> Self {
        let hidden = self.hidden(&is_shown).chain(other.hidden(&is_shown_to_other));
        let from_both = hidden
            .filter(|(span, _)| !span.clone().any(|it| is_shown(it) || is_shown_to_other(it)));
        let in_order = BTreeMap::from_iter(from_both.map(|(span, hash)| (span.start, hash)));
        Self { leaf_count: self.leaf_count, hidden: in_order.into_values().collect() }
    }

    pub fn leaf_count(&self) -> usize {
        self.leaf_count.into()
    }

    /// The top hash, given the shown leaves by strictly ascending index. `None` unless they and the
    /// hidden hashes fill the tree exactly.
    pub fn top(&self, shown: &[(usize, Hash)]) -> Option<Hash> {
        let ascending = shown.windows(2).all(|pair| pair[0].0 < pair[1].0);
        if !ascending || shown.last().is_some_and(|(last, _)| *last >= self.leaf_count()) {
            return None;
        }
        let mut hidden = self.hidden.iter().copied();
        let whole = rebuild(0..self.leaf_count(), shown, &mut hidden)?;
        hidden.next().is_none().then(|| hash(Kind::Top, &[self.leaf_count], &whole.0))
    }
}

/// The largest subtrees in which no leaf is shown, from left to right.
fn hidden_spans(
    leaf_count: usize,
    is_shown: impl Fn(usize) -> bool,
) -> impl Iterator<Item = Range<usize>> {
    let mut spans = Vec::new();
    spans.push(0..leaf_count);
    std::iter::from_fn(move || {
        loop {
            let span = spans.pop()?;
            if !span.clone().any(&is_shown) {
                return Some(span);
            } else if span.len() > 1 {
                let (left, right) = halves(span);
                spans.extend([right, left]);
            }
        }
    })
}

fn combine(span: Range<usize>, known: &BTreeMap<(usize, usize), Hash>) -> Option<Hash> {
    known.get(&(span.start, span.end)).copied().or_else(|| {
        let (left, right) = (span.len() > 1).then(|| halves(span))?;
        Some(hash(Kind::Branch, &combine(left, known)?.0, &combine(right, known)?.0))
    })
}

fn rebuild(
    span: Range<usize>,
    shown: &[(usize, Hash)],
    hidden: &mut impl Iterator<Item = Hash>,
) -> Option<Hash> {
    match shown {
        [] => hidden.next(),
        [(_, leaf)] if span.len() == 1 => Some(*leaf),
        _ => {
            let (left, right) = halves(span);
            let (shown_left, shown_right) =
                shown.split_at(shown.partition_point(|(index, _)| *index < right.start));
            let left = rebuild(left, shown_left, hidden)?;
            let right = rebuild(right, shown_right, hidden)?;
            Some(hash(Kind::Branch, &left.0, &right.0))
        }
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from(self.0).fmt(f)
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.8}", self.to_string())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A tree, and the leaves of it that one reader sees. Leaf 0 is always among them.
    fn tree_and_shown(mask: &[bool]) -> (Vec<Hash>, Vec<(usize, Hash)>, Blinding) {
        let leaves: Vec<_> = (0..mask.len()).map(|n| content(&[0; 16], &n.to_le_bytes())).collect();
        let is_shown = |index| index == 0 || mask[index];
        let shown = leaves.iter().copied().enumerate().filter(|(n, _)| is_shown(*n)).collect();
        let blinding = Blinding::new(&leaves, is_shown);
        (leaves, shown, blinding)
    }

    fn masks() -> impl Strategy<Value = Vec<bool>> {
        prop::collection::vec(any::<bool>(), 1..66)
    }

    proptest! {
        #[test]
        fn every_reader_rebuilds_the_same_top(mask in masks()) {
            let (leaves, shown, blinding) = tree_and_shown(&mask);
            prop_assert_eq!(blinding.top(&shown), Some(top(&leaves)));
        }

        #[test]
        fn a_narrowed_blinding_shows_no_trace_of_the_wider(mask in masks(), kept: u128) {
            let (leaves, shown, blinding) = tree_and_shown(&mask);
            let is_kept = |index: usize| index == 0 || (mask[index] && kept >> index & 1 == 1);
            prop_assert_eq!(blinding.narrow(&shown, is_kept), Some(Blinding::new(&leaves, is_kept)));
        }

        #[test]
        fn merged_blindings_are_that_of_all_their_leaves(mask in masks(), more: u128) {
            let (leaves, _, blinding) = tree_and_shown(&mask);
            let (ours, theirs) = (|it: usize| it == 0 || mask[it], |it: usize| more >> it & 1 == 1);
            let merged = blinding.merge(ours, &Blinding::new(&leaves, theirs), theirs);
            prop_assert_eq!(merged, Blinding::new(&leaves, |it| ours(it) || theirs(it)));
        }

        #[test]
        fn a_changed_leaf_changes_the_top(mask in masks(), victim: prop::sample::Index) {
            let (leaves, mut shown, blinding) = tree_and_shown(&mask);
            victim.get_mut(&mut shown).1.0[0] ^= 1;
            prop_assert_ne!(blinding.top(&shown), Some(top(&leaves)));
        }

        #[test]
        fn a_leaf_cannot_be_shown_in_another_place(mask in masks(), place in 0..300usize) {
            let (leaves, mut shown, blinding) = tree_and_shown(&mask);
            let last = shown.last_mut().unwrap();
            prop_assume!(last.0 != place);
            last.0 = place;
            prop_assert_ne!(blinding.top(&shown), Some(top(&leaves)));
        }
    }
}
