//! Leader epochs, as in Kafka: which spells of leadership the log is made of, and where each ends.
//!
//! **Invariant.** An authentic position is on the log exactly if its epoch is listed and had not
//! ended by its offset. It holds because an epoch has a random id and one author, whose entries are
//! one unbroken run. The list is kept for ever, so the answer does not depend on what has been pruned.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stream::{Abandoned, Position, Premise, Run, Timestamp};

use crate::branches::Branches;
use crate::entry::{Base, Resumed, Stamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub(crate) id: [u8; 8],
    /// The offset of the last entry before it.
    pub(crate) after: Timestamp,
    /// The offset of its first entry, which holds no more than a mark of overload, or the record of a resumption.
    first: Timestamp,
    /// Whether an operator has given up a history that went on from `after` in another way.
    follows_loss: bool,
    /// Up to where any history that went on from `after` in another way must be the same as this log.
    pub(crate) proven_through: Timestamp,
    pub(crate) begins_run: bool,
    /// The order with which it began, if it is the first after one.
    resumption: Option<Resumed>,
}

/// Where a position stands to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    OnLog,
    /// It is another ledger's, or made up, and so proves nothing.
    Foreign,
    Abandoned(Abandoned),
    /// The log does not have it, and nobody has given it up. If the log is known to have every
    /// committed entry, then what came after this offset has been lost.
    Missing {
        after: Timestamp,
    },
}

/// What tells the archive's objects from those of a history that an operator has given up.
#[derive(Default)]
pub struct Lineage {
    /// Empty if no history has been.
    epochs: Vec<Epoch>,
    head: Stamp,
}

impl Lineage {
    pub fn new(epochs: &[Epoch], head: Stamp) -> Self {
        let has_loss = epochs.iter().any(|epoch| epoch.follows_loss);
        Self { epochs: if has_loss { epochs.to_vec() } else { Vec::new() }, head }
    }

    pub fn end(&self) -> Timestamp {
        self.head.position.offset
    }

    /// Whether `other` is the end of a log that has gone on after this one's last resumption, and without it.
    pub fn is_overtaken_by(&self, other: &Base) -> bool {
        let resumed = self.head.resumed;
        !self.epochs.is_empty()
            && other.checkpoint.offset() > resumed.at
            && !other.has_resumption(resumed)
    }

    /// Whether a history that has been given up may have had a segment that begins at `time` or later. It
    /// may have left this log before the order's offset, if it had no commit of its own until after that.
    pub fn may_have_given_up(&self, time: Timestamp) -> bool {
        resumptions(&self.epochs).last().is_some_and(|last| time < last.at)
    }

    /// Whether the log has passed `timestamp`, and by another way than through this epoch.
    pub fn has_given_up(&self, epoch: [u8; 8], timestamp: Timestamp) -> bool {
        !self.epochs.is_empty()
            && (Timestamp(1)..=self.head.position.offset).contains(&timestamp)
            && !has_premise(&self.epochs, &self.head, Premise { epoch, timestamp })
    }
}

/// The id of an epoch whose entries this replica makes. All but one byte of it is `random`.
pub fn epoch_id(random: u64, author: u8) -> u64 {
    random << 8 | u64::from(author)
}

pub fn author(position: Position) -> u8 {
    position.epoch[0]
}

/// Adds to `epochs` what `next` changes, as the stamp of the entry that follows `previous`.
pub fn extend(epochs: &mut Vec<Epoch>, previous: &Stamp, next: &Stamp) {
    if next.epoch_count == previous.epoch_count {
        return;
    }
    let follows_loss = next.resumed != previous.resumed;
    if follows_loss {
        let forked = epochs.iter_mut().filter(|it| it.after == next.resumed.lost_after);
        forked.for_each(|epoch| epoch.follows_loss = true);
    }
    let (after, Position { offset: first, epoch: id, run, .. }) =
        (previous.position.offset, next.position);
    let resumption = follows_loss.then_some(next.resumed);
    let (proven_through, begins_run) =
        (next.unproven_after.unwrap_or(after), run.first_epoch == id);
    epochs.push(Epoch { id, after, first, follows_loss, proven_through, begins_run, resumption });
}

/// The log that is made of `epochs` and ends at `head`.
pub fn place(epochs: &[Epoch], head: &Stamp, position: Position) -> Placement {
    if position == Position::default() {
        return Placement::OnLog;
    }
    if !head.authenticates(position) {
        return Placement::Foreign;
    }
    // The epoch that took the place of the position's own history, if one has yet.
    let successor = match epochs.iter().rposition(|epoch| epoch.id == position.epoch) {
        Some(own) => {
            let next = epochs.get(own + 1);
            if position.offset <= next.map_or(head.position.offset, |next| next.after) {
                return Placement::OnLog;
            }
            next
        }
        // The whole epoch is missing, so only the time says where it branched off.
        None if position.offset > head.position.offset => None,
        None => match covering(epochs, position.offset) {
            // A slow clock may have had both branches use this stretch, and they may have parted anywhere before it.
            Some(&Epoch { after, first, follows_loss, .. })
                if first <= position.offset || !follows_loss =>
            {
                let is_given_up = |order: &Resumed| {
                    order.spans(position.offset)
                        && (first <= position.offset || position.offset <= order.doubted_through)
                };
                let order = resumptions(epochs).into_iter().find(is_given_up);
                let before = Timestamp(position.offset.0.saturating_add(1));
                return order.map_or(Placement::Missing { after }, |order| {
                    Placement::Abandoned(range(&resumptions(epochs), order.lost_after, before))
                });
            }
            after_gap => after_gap,
        },
    };
    match successor {
        Some(&Epoch { after, first, follows_loss: true, .. }) => {
            let before = first.max(Timestamp(position.offset.0.saturating_add(1)));
            Placement::Abandoned(range(&resumptions(epochs), after, before))
        }
        _ => Placement::Missing { after: successor.map_or(head.position.offset, |it| it.after) },
    }
}

/// The same for a member's position. Its history may have left the log before the one that an order has given up
/// in that place, or have used offsets that no order has put in doubt. Its clients would then be sent back too
/// little, or not at all, so that takes an order of its own. If it does not say where it left, that may be anywhere.
pub fn place_reader(
    epochs: &[Epoch],
    head: &Stamp,
    position: Position,
    shown: &Branches,
) -> Placement {
    let placement = place(epochs, head, position);
    let Placement::Abandoned(Abandoned { after, .. }) = placement else { return placement };
    let left = match lacks_epoch(epochs, position) {
        true => left_after(epochs, head, position, shown).unwrap_or(founded_at(epochs)),
        false => after,
    };
    let sends_back = |it: &Abandoned| {
        (it.contains(position.offset) || it.doubts(position.offset)) && it.shared_through <= left
    };
    if abandoned(epochs).iter().any(sends_back) { placement } else { Placement::Missing { after } }
}

/// Whether nothing says where the history of `position` left that log.
pub fn is_untraceable(
    epochs: &[Epoch],
    head: &Stamp,
    position: Position,
    shown: &Branches,
) -> bool {
    lacks_epoch(epochs, position) && left_after(epochs, head, position, shown).is_none()
}

/// The epoch that was running at `offset`, or else the next to begin.
fn covering(epochs: &[Epoch], offset: Timestamp) -> Option<&Epoch> {
    epochs.iter().rfind(|epoch| epoch.after < offset)
}

/// Whether that log lacks the position's whole epoch, so that [`place`] goes by the time alone.
pub fn lacks_epoch(epochs: &[Epoch], position: Position) -> bool {
    epochs.iter().all(|epoch| epoch.id != position.epoch)
}

/// Whether a leader of that log was stamping at `offset`.
pub fn was_running_at(epochs: &[Epoch], head: &Stamp, offset: Timestamp) -> bool {
    offset <= head.position.offset && covering(epochs, offset).is_some_and(|it| it.first <= offset)
}

/// After which offset that log lacks the commits of another, which is made of `others`. `None` if it
/// has the last of those epochs, or an order has given up what it lacks.
pub fn fork(epochs: &[Epoch], head: &Stamp, others: &[Epoch]) -> Option<Timestamp> {
    let shared = epochs.iter().zip(others).take_while(|(own, other)| own.id == other.id).count();
    let (other, end) = (others.get(shared)?, head.position.offset);
    let shared_through = epochs.get(shared).map_or(end, |next| next.after);
    let after = if other.after > shared_through || was_running_at(epochs, head, other.first) {
        other.after.min(shared_through)
    } else {
        covering(epochs, other.first).filter(|_| other.first <= end).map_or(end, |it| it.after)
    };
    let is_given_up = resumptions(epochs).iter().any(|it| it.spans(Timestamp(after.0 + 1)));
    (!is_given_up).then_some(after)
}

/// The last offset that a log has in common with another, which is made of `others`. `None` if it has all of those epochs.
pub fn parting(epochs: &[Epoch], head: &Stamp, others: &[Epoch]) -> Option<Timestamp> {
    let shared = epochs.iter().zip(others).take_while(|(own, other)| own.id == other.id).count();
    let own = epochs.get(shared).map_or(head.position.offset, |next| next.after);
    Some(others.get(shared)?.after.min(own))
}

/// How much of a log another must have that has held an election of its own in the gap `after` this offset.
pub fn shared_before_gap(epochs: &[Epoch], after: Timestamp) -> Timestamp {
    epochs.iter().find(|it| it.after == after).map_or(after, |it| it.proven_through)
}

/// Where the history of `position` left that log, which lacks its whole epoch. `None` if that history has been
/// started more than once since, so that the position no longer says, and no witness has `shown` its epochs.
pub fn left_after(
    epochs: &[Epoch],
    head: &Stamp,
    position: Position,
    shown: &Branches,
) -> Option<Timestamp> {
    let Run { first_epoch, previous, after, .. } = position.run;
    let index = |id| epochs.iter().rposition(|epoch| epoch.id == id);
    // An ordinary election keeps every commit, so within a run one history only stops short of the other.
    let (first, reached) = match index(first_epoch) {
        Some(first) => (first, Timestamp::MAX),
        None => {
            let (run, after) =
                shown.last_shared_run(epochs, position.run).unwrap_or((previous, after));
            (index(run)?, after)
        }
    };
    Some(match epochs[first + 1..].iter().find(|epoch| epoch.begins_run) {
        Some(next) if reached > next.proven_through => next.after,
        _ => reached.min(head.position.offset),
    })
}

/// Whether the history of `position`, which left that log `after` this offset, may have used offsets that the log has too.
pub fn may_overlap(epochs: &[Epoch], head: &Stamp, position: Position, after: Timestamp) -> bool {
    let from = position.run.began_at.max(Timestamp(after.0 + 1));
    let has_run_meanwhile = from <= head.position.offset
        && covering(epochs, from).is_some_and(|it| it.first <= position.offset);
    // That says nothing of the history's earlier runs, or of how far it went on after this position.
    let lagged_after = head.position.run.lagged_after;
    has_run_meanwhile || lagged_after >= after || position.run.lagged_after != lagged_after
}

/// The first offset of the log, which every history has.
pub fn founded_at(epochs: &[Epoch]) -> Timestamp {
    epochs.first().map_or(Timestamp::ZERO, |epoch| epoch.first)
}

/// Whether that log has the envelope. If not, that proves no loss, as it may never have been committed.
pub fn has_premise(epochs: &[Epoch], head: &Stamp, premise: Premise) -> bool {
    end_of_epoch(epochs, head, premise.epoch).is_some_and(|end| premise.timestamp <= end)
}

/// The last offset that the log has of this epoch.
pub fn end_of_epoch(epochs: &[Epoch], head: &Stamp, id: [u8; 8]) -> Option<Timestamp> {
    let own = epochs.iter().rposition(|epoch| epoch.id == id)?;
    Some(epochs.get(own + 1).map_or(head.position.offset, |next| next.after))
}

/// For how long leaders have stamped since `offset`. The outages between their epochs do not count.
pub fn time_run_since(epochs: &[Epoch], head: &Stamp, offset: Timestamp) -> Duration {
    let mut end = head.position.offset;
    let spans = epochs.iter().rev().map(|it| (it.first, std::mem::replace(&mut end, it.after)));
    spans
        .take_while(|(_, end)| *end > offset)
        .map(|(first, end)| end.since(first.max(offset)))
        .sum()
}

/// For how long leaders have stamped in the latest run, if any has.
pub fn time_since_restart(epochs: &[Epoch], head: &Stamp) -> Option<Duration> {
    let first = epochs.iter().skip(1).rfind(|epoch| epoch.begins_run)?;
    Some(time_run_since(epochs, head, first.after))
}

pub fn resumptions(epochs: &[Epoch]) -> Vec<Resumed> {
    epochs.iter().filter_map(|epoch| epoch.resumption).collect()
}

/// In order. If an order's offset lies within an epoch, the log has used the offsets that follow it. Its range is
/// then empty, and only says which offsets are in doubt, and from where members must account for what was lost.
pub fn abandoned(epochs: &[Epoch]) -> Vec<Abandoned> {
    let orders = resumptions(epochs);
    // A lost history may have had a deposed leader's entries, or an earlier run, in any gap since the two parted.
    let is_passed =
        |after| orders.iter().any(|it| (it.shared_through..it.lost_after).contains(&after));
    let gaps = epochs.iter().filter(|epoch| epoch.follows_loss || is_passed(epoch.after));
    let mut ranges = Vec::from_iter(gaps.map(|it| range(&orders, it.after, it.first)));
    for &Resumed { lost_after: after, .. } in &orders {
        if let Err(at) = ranges.binary_search_by_key(&after, |it| it.after) {
            ranges.insert(at, range(&orders, after, Timestamp(after.0 + 1)));
        }
    }
    ranges
}

/// With all that the orders which gave it up have said of it.
fn range(orders: &[Resumed], after: Timestamp, before: Timestamp) -> Abandoned {
    let mut range = Abandoned::between(after, before);
    for order in orders {
        if order.lost_after == after {
            range.doubted_through = range.doubted_through.max(order.doubted_through);
        }
        // The history that an order gives up may have had offsets in any gap that the log has had since.
        if (order.shared_through..=order.kept_through).contains(&after) {
            range.shared_through = range.shared_through.min(order.shared_through);
        }
    }
    range
}
