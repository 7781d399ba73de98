//! Privacy: a leg's memo may be only on the nodes that host one of the leg's stakeholders, and even
//! there not in the node's log, which is shipped elsewhere and read by people who act for no party.
//!
//! Every memo that could not be there by chance is a canary. The search sees bytes as they are, so
//! the caller should also hand it whatever a node keeps compressed or encoded.
//!
//! There may be more memos than fit in memory. So a [`Search`] only notes the candidates that pass
//! a sieve, and when it finishes it joins them with the memos, one partition at a time.

mod join;
mod search;
mod sieve;
#[cfg(test)]
mod tests;

use rayon::prelude::*;
use rustc_hash::FxHashSet;

pub use self::join::Owed;
pub use self::search::{Count, Place, Search};
pub(crate) use self::search::{list_files, unless_deleted};
use self::sieve::{Bitmap, Shapes, Sieve};
use crate::spill::{Scratch, limit};
use crate::trace::{
    BLOCK_TRADES, Digest, Indexed, Leg, ParticipantId, Trade, Trades, World, digest,
};

/// Anything shorter turns up by chance in some gigabytes of text.
const MIN_BYTES: usize = 8;
/// Anything shorter may be a word of a log message, a timestamp or part of a key.
const ORDINARY_BYTES: usize = 20;
const MIN_DISTINCT_BYTES: usize = 5;
const SIEVE_BYTES_PER_TRADE: usize = 16;
/// With the memos of 72 million trades in it, one false candidate in twenty gets through.
const MAX_SIEVE_BYTES: usize = limit(256 << 20, 16);

/// The memos of some trades, ready to be searched for.
pub struct Canaries<'a> {
    pub(crate) world: &'a World,
    trades: &'a dyn Trades,
    scratch: Scratch,
    sieve: Sieve,
    /// Text that nodes hold by right, and that might also be a memo.
    public: FxHashSet<Digest>,
    searched: usize,
    memos: usize,
}

impl<'a> Canaries<'a> {
    /// `trades` are all that were sent, committed or not.
    pub fn new(world: &'a World, trades: &'a dyn Trades, scratch: &Scratch) -> Self {
        let bitmap = Bitmap::new(sieve_bytes(trades));
        let survey = |block: Vec<Indexed>| {
            let mut survey = Survey::default();
            for (_, trade) in block {
                survey.id_lengths.insert(trade.id.len());
                survey.memos += trade.legs.iter().filter(|leg| !leg.memo.is_empty()).count();
                for (_, leg) in distinctive(&trade) {
                    survey.shapes.add(leg.memo.as_bytes(), &bitmap);
                    survey.distinctive += 1;
                }
            }
            survey
        };
        let Survey { shapes, id_lengths, memos, distinctive: searched } =
            blocks(trades).map(survey).reduce(Survey::default, Survey::merge);
        let sieve = Sieve { shapes, bitmap };

        let public_memo = |text: &[u8]| sieve.may_be_memo(text).then(|| digest(text));
        let mut public: FxHashSet<_> = public_names(world).filter_map(public_memo).collect();
        if id_lengths.into_iter().any(|length| sieve.has_length(length)) {
            let ids = blocks(trades).flatten_iter().map(|(_, trade)| trade.id);
            public.par_extend(ids.filter_map(|id| public_memo(id.as_bytes())));
        }
        let mut canaries =
            Self { world, trades, scratch: scratch.clone(), sieve, public, searched, memos };
        if !canaries.public.is_empty() {
            let trades = blocks(trades).flatten_iter();
            canaries.searched = trades.map(|(_, trade)| canaries.of(&trade).count()).sum();
        }
        canaries
    }

    /// How many legs have a memo that is searched for.
    pub fn searched(&self) -> usize {
        self.searched
    }

    /// How many legs have a memo that is too short or too ordinary to prove anything.
    pub fn skipped(&self) -> usize {
        self.memos - self.searched
    }

    pub(crate) fn host(&self, node: &str) -> Option<ParticipantId> {
        self.world.participant_id(node).or_else(|| {
            let (name, replica) = node.rsplit_once('-')?;
            let id = self.world.participant_id(name)?;
            (replica.parse::<u8>().ok()? < self.world[id].replicas).then_some(id)
        })
    }

    /// The trade's legs that have a canary, each with its place and the canary's digest.
    fn of<'t>(&self, trade: &'t Trade) -> impl Iterator<Item = (u32, &'t Leg, Digest)> {
        let legs = distinctive(trade).map(|(place, leg)| (place, leg, digest(leg.memo.as_bytes())));
        legs.filter(|(.., memo)| !self.public.contains(memo))
    }
}

#[derive(Default)]
struct Survey {
    shapes: Shapes,
    id_lengths: FxHashSet<usize>,
    memos: usize,
    distinctive: usize,
}

impl Survey {
    fn merge(mut self, other: Self) -> Self {
        self.shapes.merge(other.shapes);
        self.id_lengths.extend(other.id_lengths);
        self.memos += other.memos;
        self.distinctive += other.distinctive;
        self
    }
}

fn sieve_bytes(trades: &dyn Trades) -> usize {
    let most_trades = trades.block_count() as usize * BLOCK_TRADES as usize;
    (most_trades * SIEVE_BYTES_PER_TRADE).min(MAX_SIEVE_BYTES)
}

fn blocks(trades: &dyn Trades) -> impl ParallelIterator<Item = Vec<Indexed>> {
    (0..trades.block_count()).into_par_iter().map(|number| trades.block(number))
}

fn distinctive(trade: &Trade) -> impl Iterator<Item = (u32, &Leg)> {
    let is_telling =
        |leg: &Leg| is_distinctive(leg.memo.as_bytes()) && !trade.id.contains(&*leg.memo);
    (0..).zip(&trade.legs).filter(move |(_, leg)| is_telling(leg))
}

/// Whether finding this on a node would mean anything.
pub(crate) fn is_distinctive(memo: &[u8]) -> bool {
    let mut present = [false; 256];
    let distinct =
        memo.iter().filter(|&&byte| !std::mem::replace(&mut present[usize::from(byte)], true));
    if memo.len() < MIN_BYTES || distinct.take(MIN_DISTINCT_BYTES).count() < MIN_DISTINCT_BYTES {
        return false;
    }
    let is_words = memo.iter().all(|byte| byte.is_ascii_alphabetic() || b" _".contains(byte));
    let is_number = memo.iter().all(|byte| byte.is_ascii_hexdigit() || b" .,:-".contains(byte));
    memo.len() >= ORDINARY_BYTES || !(is_words || is_number)
}

/// Any part of a name, and the labels of lots.
fn public_names(world: &World) -> impl Iterator<Item = &[u8]> {
    let participants = world.participants().iter().map(|it| it.name.as_str());
    let parties = world.parties().iter().map(|it| it.name.as_str());
    let instruments = world.instruments().iter().map(|it| it.name.as_str());
    let names = participants.chain(parties).chain(instruments).map(str::as_bytes);
    let parts =
        names.flat_map(|name| (MIN_BYTES..=name.len()).flat_map(|length| name.windows(length)));
    let labels = world.lots.iter().map(|lot| lot.label.as_str().as_bytes());
    parts.chain(labels)
}
