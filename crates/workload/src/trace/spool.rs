//! The trade lines of a file, spooled to the scratch file, with a sorted index of their ids.
//!
//! Each line gets an index, and a trade has that of its first line. Which lines repeat an id is
//! found by sorting all ids once the file has been read, so a retry may come any time later.

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use super::{
    BLOCK_TRADES, Digest, Due, Indexed, Source, TraceCode, TraceError, Trade, TradeIndex, Trades,
    digest,
};
use crate::spill::{Block, Scratch, Sorter, Table, limit};

/// A block of trades with many legs or long memos ends early, and leaves some indices unused.
const BLOCK_BYTES: usize = limit(4 << 20, 1000);
/// Nodes mostly show trades that were sent lately, and those are found without reading the index.
const RECENT_IDS: usize = limit(400_000, 2);

/// A trade's id, its index, its terms, the bits of its time, and its line in the file.
type Mention = (Digest, TradeIndex, Digest, u64, u64);
/// A line's own index, and the index and the bits of the time of the first line with its id.
type Retry = (TradeIndex, TradeIndex, u64);

pub(super) struct Spooler {
    scratch: Scratch,
    blocks: Vec<Block>,
    lines: Vec<Due>,
    bytes: usize,
    mentions: Sorter<Mention>,
}

impl Spooler {
    pub fn new(scratch: &Scratch) -> Self {
        let (scratch, mentions) = (scratch.clone(), Sorter::new(scratch));
        Self { scratch, blocks: Vec::new(), lines: Vec::new(), bytes: 0, mentions }
    }

    pub fn push(&mut self, line: u64, trade: Trade) {
        let index = TradeIndex(self.blocks.len() as u32 * BLOCK_TRADES + self.lines.len() as u32);
        let Trade { id: _, at_ms: _, submitter, blind, settle_by_ms, controls, optimal, legs } =
            &trade;
        let terms = postcard::to_stdvec(&(submitter, blind, settle_by_ms, controls, optimal, legs));
        let (terms, at_ms) = (terms.expect("a trade is plain data"), trade.at_ms);
        self.mentions.push((
            digest(trade.id.as_bytes()),
            index,
            digest(&terms),
            at_ms.to_bits(),
            line,
        ));
        self.lines.push(Due { at_ms, index, trade });
        self.bytes += terms.len();
        if self.lines.len() == BLOCK_TRADES as usize || self.bytes >= BLOCK_BYTES {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        self.blocks.push(self.scratch.keep(&std::mem::take(&mut self.lines)));
        self.bytes = 0;
    }

    pub fn finish(mut self) -> Result<Spool, TraceError> {
        if !self.lines.is_empty() {
            self.end_block();
        }
        let (mut ids, mut retries) = (Table::new(&self.scratch), Sorter::new(&self.scratch));
        let (mut first, mut reused): (Option<Mention>, _) = (None, None);
        for mention @ (id, index, terms, _, line) in self.mentions.sorted() {
            match first.filter(|first| first.0 == id) {
                None => {
                    ids.push((id, index));
                    first = Some(mention);
                }
                Some(first) if first.2 == terms => retries.push((index, first.1, first.3)),
                Some(first) => reused = reused.into_iter().chain([(line, first.1)]).min(),
            }
        }
        let retries = Table::of(retries.sorted(), &self.scratch);
        let spool = Spool { blocks: self.blocks, retries, ids, recent: RwLock::default() };
        let Some((line, index)) = reused else { return Ok(spool) };
        let first = spool.block(index.block()).into_iter().find(|it| it.0 == index);
        let (id, at_ms) = first.map(|(_, trade)| (trade.id, trade.at_ms)).unwrap_or_default();
        let message = format!(
            "the id `{id}` was used at {at_ms} ms for other terms. Repeat that trade exactly, or \
             give this one an id of its own."
        );
        Err(TraceError::new(TraceCode::IdReused, message).on_line(line))
    }
}

pub(super) struct Spool {
    blocks: Vec<Block>,
    retries: Table<Retry>,
    ids: Table<(Digest, TradeIndex)>,
    /// Two generations, the younger first.
    recent: RwLock<[FxHashMap<Digest, TradeIndex>; 2]>,
}

impl Spool {
    pub fn trade_count(&self) -> usize {
        self.ids.len()
    }

    /// Each with whether it is a retry.
    fn lines(&self, number: u32) -> impl Iterator<Item = (Due, bool)> {
        let mut retries = self.retries.skipping(move |retry| retry.0.block() < number).peekable();
        self.blocks[number as usize].items::<Due>().into_iter().map(move |mut due| {
            let retry = retries.next_if(|retry| retry.0 == due.index);
            if let Some((_, index, at_ms)) = retry {
                (due.index, due.trade.at_ms) = (index, f64::from_bits(at_ms));
            }
            (due, retry.is_some())
        })
    }

    fn remember(&self, due: &Due) {
        let id = digest(due.trade.id.as_bytes());
        let mut recent = self.recent.write();
        if recent[0].len() == RECENT_IDS {
            recent.swap(0, 1);
            recent[0].clear();
        }
        recent[0].insert(id, due.index);
    }
}

impl Trades for Spool {
    fn block_count(&self) -> u32 {
        self.blocks.len() as u32
    }

    fn block(&self, number: u32) -> Vec<Indexed> {
        let firsts = self.lines(number).filter(|(_, is_retry)| !is_retry);
        firsts.map(|(due, _)| (due.index, due.trade)).collect()
    }
}

impl Source for Spool {
    fn sends(&self) -> Box<dyn Iterator<Item = Due> + '_> {
        let lines = (0..self.block_count()).flat_map(|number| self.lines(number));
        Box::new(lines.map(|(due, _)| due).inspect(|due| self.remember(due)))
    }

    fn find(&self, id: &str) -> Option<TradeIndex> {
        let id = digest(id.as_bytes());
        let recent = self.recent.read().iter().find_map(|ids| ids.get(&id).copied());
        recent.or_else(|| {
            let (found, index) = self.ids.skipping(|entry| entry.0 < id).next()?;
            (found == id).then_some(index)
        })
    }
}
