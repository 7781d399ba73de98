//! The streams of many parties, merged in the order of their offsets.
//!
//! **Invariant:** a party that is not among the unread has nothing after the stream's offset, and one that
//! is has nothing up to its mark. It holds because the caller [wakes](MergedStream::wake) every party at
//! first, and then each that the core touches, before it lets the stream pass that batch.
//!
//! So an idle party costs one look when the stream opens, and nothing after that.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::{Offset, Party};

use crate::snapshot::queries::history::BATCH_BYTES;
use crate::snapshot::{Answer, LedgerSnapshot, Subscription, UpdatePage};

/// No ledger is this old.
const LONGEST_STRIDE: Duration = Duration::from_secs(1 << 34);

#[derive(Default)]
pub struct MergedStream {
    wanted: Subscription,
    offset: Offset,
    /// The parties that may have news, each with the offset up to which it has none.
    unread: BTreeMap<Party, Offset>,
    /// How much of the log one batch reads. It follows the density of the history, so that a stream
    /// which is catching up reads little that it must read again. There is none until a batch has been full.
    stride: Option<Duration>,
}

impl MergedStream {
    pub fn new(after: Offset, wanted: Subscription) -> Self {
        Self { wanted, offset: after, ..Self::default() }
    }

    /// Everything up to here has been read.
    pub fn offset(&self) -> Offset {
        self.offset
    }

    /// How many parties the next batch may have to look at.
    pub fn unread_parties(&self) -> usize {
        self.unread.len()
    }

    /// These parties may have news.
    pub fn wake(&mut self, parties: impl IntoIterator<Item = Party>) {
        for party in parties {
            self.unread.entry(party).or_insert(self.offset);
        }
    }

    /// Moves the [offset](Self::offset) on, to `limit` at most, and returns a page for each party that has
    /// news up to there. After an error the stream must be dropped.
    pub fn next_batch(
        &mut self,
        snapshot: &LedgerSnapshot,
        limit: Offset,
    ) -> Answer<Vec<(Party, UpdatePage)>> {
        self.read_batch(snapshot, limit).or_else(|error| {
            Err(snapshot.for_whole_stream(error, self.unread.keys(), self.wanted)?)
        })
    }

    fn read_batch(
        &mut self,
        snapshot: &LedgerSnapshot,
        limit: Offset,
    ) -> Answer<Vec<(Party, UpdatePage)>> {
        let limit = limit.min(snapshot.offset).max(self.offset);
        let start = self.unread.values().copied().min().unwrap_or(limit);
        // A client could not resume from an offset that has been abandoned.
        let resumable = |end| {
            let abandoned = snapshot.context.abandoned.iter();
            abandoned.fold(end, |end, range| if range.contains(end) { range.before } else { end })
        };
        let aim = self.stride.map_or(limit, |stride| limit.min(resumable(start.plus(stride))));
        let (mut pages, mut through) = (Vec::new(), aim);
        let (mut bytes, mut max_bytes) = (0, 2 * BATCH_BYTES);
        for (party, mark) in &mut self.unread {
            if *mark >= through {
                continue;
            }
            let news = |after, until| snapshot.news_until(party, after, until, self.wanted);
            let mut page = news(*mark, through)?;
            // What expired in abandoned time has its deadline as its offset, and may fill a page there.
            while page.through < resumable(page.through).min(through) {
                page.append(news(page.through, resumable(page.through).min(through))?);
            }
            (*mark, through) = (page.through, through.min(page.through));
            let added: usize = page.entries().map(|(_, bytes)| bytes).sum();
            if added > 0 {
                bytes += added;
                pages.push((party, mark, page));
            }
            if bytes > max_bytes {
                let (end, kept) = fill_batch(pages.iter().flat_map(|(.., page)| page.entries()));
                (through, bytes, max_bytes) = (through.min(resumable(end)), kept, 2 * kept);
                cut(&mut pages, through);
            }
        }
        cut(&mut pages, through);
        let pages = pages.into_iter();
        let pages = pages.map(|(party, _, page)| (party.clone(), UpdatePage { through, ..page }));
        let pages = pages.collect();
        self.unread.retain(|_, mark| *mark < snapshot.offset);
        self.offset = through;
        self.stride = match through < aim {
            true => Some(through.since(start) * 3 / 2),
            false => self.stride.map(|it| it * 2).filter(|it| *it < LONGEST_STRIDE),
        };
        Ok(pages)
    }
}

/// The offset at which these entries fill a batch, and their bytes up to there.
fn fill_batch(entries: impl Iterator<Item = (Offset, usize)>) -> (Offset, usize) {
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable();
    let (mut end, mut kept) = (Offset::ZERO, 0);
    for (offset, bytes) in entries {
        if kept >= BATCH_BYTES && end < offset {
            break;
        }
        (end, kept) = (offset, kept + bytes);
    }
    (end, kept)
}

/// Drops what comes after `through`, and moves each party's mark back to just before what it loses.
fn cut(pages: &mut Vec<(&Party, &mut Offset, UpdatePage)>, through: Offset) {
    pages.retain_mut(|(_, mark, page)| {
        page.cut(through);
        **mark = page.through;
        !page.is_empty()
    });
}
