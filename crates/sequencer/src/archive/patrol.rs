//! Looks for holes between the pruned part of the archive and its end, long before pruning gets there.
//!
//! A segment's name says only where it begins. So the leader opens each once, and from then on a listing
//! shows whether they still follow one another. It writes no marker: a segment may be put back, and the
//! next leader finds the same hole.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};

use stream::{MemberId, Position, Timestamp};

use super::kept::Kept;
use super::scrub::Scrub;
use super::{Archive, Error, Findings, Pruning, SEGMENTS, is_covered};

/// So that a long archive holds up no pruning.
const MAX_OPENED_AT_ONCE: usize = 8;

#[derive(Default)]
pub(super) struct Patrol(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    /// By where it begins, the size and the end of each segment that was whole.
    whole: BTreeMap<Timestamp, (u64, Position)>,
    /// Where a hole began in the last round. By the second, members have told a new leader of their backups.
    holes: BTreeSet<Timestamp>,
    scrub: Scrub,
}

impl Patrol {
    fn lock(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Archive<'_> {
    /// Adds those whose backups lack what is missing or damaged after `from`, or damaged in `kept`, and the first missing segment that this replica has.
    pub(super) async fn patrol(
        &self,
        from: Timestamp,
        kept: &[Kept],
        pruning: &Pruning,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        let mut seen = std::mem::take(&mut *self.patrol.lock());
        let walked = self.walk(&mut seen, from, pruning, findings).await;
        let segments = Vec::from_iter(seen.whole.range(from..).map(|(after, _)| *after));
        let scrubbed = self.scrub(&mut seen.scrub, segments, kept, &pruning.backups).await;
        findings.exposed.extend(seen.scrub.exposed(&pruning.backups));
        *self.patrol.lock() = seen;
        findings.exposed.sort_unstable();
        findings.exposed.dedup();
        walked?;
        match &pruning.replacement {
            Some(it) if findings.missing == Some(it.after().offset()) => self.upload(it).await,
            _ => scrubbed,
        }
    }

    async fn walk(
        &self,
        seen: &mut Seen,
        mut at: Timestamp,
        Pruning { backups, archived_through, .. }: &Pruning,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        let sizes = self.sizes(SEGMENTS).await?;
        seen.whole.retain(|after, (size, end)| {
            sizes.get(after) == Some(size) && !self.lineage.has_given_up(end.epoch, end.offset)
        });
        let (suspected, mut opened_count) = (std::mem::take(&mut seen.holes), 0);
        while at < *archived_through && opened_count < MAX_OPENED_AT_ONCE {
            if let Some((_, end)) = seen.whole.get(&at) {
                at = end.offset;
                continue;
            }
            let end = match self.open_on_log(at).await? {
                Some(opened) if !opened.is_cut_short => {
                    let size = sizes.get(&at).copied().unwrap_or_default();
                    seen.whole.insert(at, (size, opened.directory.through));
                    opened_count += 1;
                    continue;
                }
                _ if at >= self.local.at => {
                    findings.missing = Some(at);
                    break;
                }
                Some(opened) => opened.directory.end(),
                None => self.end_of_missing(at).await?,
            };
            if suspected.contains(&at) {
                let is_exposed = |(member, last): &(&MemberId, &Timestamp)| {
                    **last > at && !is_covered(backups, **member, **last)
                };
                findings
                    .exposed
                    .extend(end.last_envelopes.iter().filter(is_exposed).map(|it| it.0));
            }
            seen.holes.insert(at);
            at = end.at;
        }
        Ok(())
    }
}
