//! A bitmap of the trades that committed, whose memos their stakeholders' stores must hold.

use std::fs::File;
use std::io;
use std::path::Path;

use fixedbitset::FixedBitSet;
use serde::Deserialize;

use crate::trace::{Trace, TradeIndex, unzipped};

#[derive(Default)]
pub struct Committed(FixedBitSet);

impl Committed {
    /// From the outcomes of a replay of this trace, which may be gzipped.
    pub fn read(outcomes: &Path, trace: &Trace) -> io::Result<Self> {
        #[derive(Deserialize)]
        struct Line {
            id: String,
            status: String,
        }
        let (mut committed, mut trades) = (Self::default(), trace.trades());
        for line in
            serde_json::Deserializer::from_reader(unzipped(File::open(outcomes)?)?).into_iter()
        {
            let Line { id, status } = line?;
            // A replay writes them in the trace's order, and looking an id up is slow.
            let in_order =
                trades.next().filter(|(_, trade)| trade.id == id).map(|(index, _)| index);
            if let Some(index) =
                in_order.or_else(|| trace.find(&id)).filter(|_| status == "committed")
            {
                committed.insert(index);
            }
        }
        Ok(committed)
    }

    pub(crate) fn insert(&mut self, trade: TradeIndex) {
        self.0.grow_and_insert(trade.index());
    }

    pub(crate) fn contains(&self, trade: TradeIndex) -> bool {
        self.0.contains(trade.index())
    }
}
