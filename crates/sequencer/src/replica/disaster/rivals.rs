//! Fork analysis: what an order must say of a history that the chosen log lacks, given one of its positions.
//!
//! **Invariant.** The history is the same as the log up to the order's `shared_through`. It holds because a history
//! leaves the log before the end of a run only by beginning a run of its own, and a position says where its run began.
//! A witness's epochs say where the earlier runs began. Where neither tells, the order falls back on what every such history must have.

use stream::{Position, Timestamp};

use crate::archive::End;
use crate::branches::Branches;
use crate::entry::{Resumed, Stamp};
use crate::lineage::{self, Epoch, Placement};

/// The log that an order would go on from, and what else is known.
pub struct Chosen<'a> {
    pub epochs: &'a [Epoch],
    pub head: &'a Stamp,
    pub found: &'a End,
    pub shown: &'a Branches,
    /// What the archive is made of, or the replica's own log if the archive is chosen.
    pub others: Option<&'a [Epoch]>,
    /// After which offset of the chosen log the offsets of that one begin.
    pub fork: Option<Timestamp>,
}

impl Chosen<'_> {
    /// For a history that had all of the log up to `offset`, and has used none of its later offsets.
    pub fn giving_up_after(&self, offset: Timestamp) -> Resumed {
        Resumed {
            named: offset,
            shared_through: offset,
            lost_after: offset,
            kept_through: self.head.position.offset,
            ..Resumed::default()
        }
    }

    /// `None` if the position proves no loss.
    pub fn giving_up(&self, proof: Position) -> Option<Resumed> {
        let Self { epochs, head, shown, .. } = *self;
        let Placement::Missing { after } = lineage::place_reader(epochs, head, proof, shown) else {
            return None;
        };
        if !lineage::lacks_epoch(epochs, proof) {
            let overlaps = lineage::may_overlap(epochs, head, proof, after);
            return Some(self.doubting_if(overlaps, self.giving_up_after(after)));
        }
        // That went by the time alone.
        let after = self.fork.filter(|fork| *fork < proof.offset).unwrap_or(after);
        let others = self.others.filter(|others| !lineage::lacks_epoch(others, proof));
        let listed = others.and_then(|others| lineage::parting(epochs, head, others));
        // A deposed leader's last entries can be later than commits of its successor.
        let left = lineage::left_after(epochs, head, proof, shown)
            .map(|left| if left < proof.offset { left } else { after });
        let parting = left.or(listed);
        let earliest = parting.unwrap_or_else(|| self.surely_had(proof).min(after));
        let overlaps = lineage::may_overlap(epochs, head, proof, earliest)
            || lineage::was_running_at(epochs, head, Timestamp(after.0 + 1));
        let lost_after = match parting.filter(|_| overlaps) {
            Some(parting) if listed.is_some() => parting.min(after),
            parting => parting.unwrap_or(after),
        };
        let named = listed
            .unwrap_or_else(|| lineage::shared_before_gap(epochs, left.unwrap_or(after)))
            .min(lost_after)
            // Or the same position would call for another order.
            .min(left.unwrap_or(lost_after));
        let shared_through = parting.map_or_else(|| self.surely_had(proof).min(named), |_| named);
        // A run that the position says nothing of may have used any of the log's offsets since then.
        let lost_after = if overlaps && parting.is_none() { shared_through } else { lost_after };
        // An earlier order was not enough for a position that does not show its fork, and nothing short of this is.
        let is_given_up = matches!(lineage::place(epochs, head, proof), Placement::Abandoned(_));
        let shared_through = match is_given_up && left.is_none() {
            true => lineage::founded_at(epochs),
            false => shared_through,
        };
        let order = Resumed { named, shared_through, ..self.giving_up_after(lost_after) };
        Some(self.doubting_if(overlaps, order))
    }

    /// Nobody knows how far the other history got, so all that the log has since is in doubt.
    fn doubting_if(&self, overlaps: bool, order: Resumed) -> Resumed {
        let is_in_doubt = overlaps && order.lost_after < order.kept_through;
        let doubted_through = if is_in_doubt { order.kept_through } else { Timestamp::ZERO };
        Resumed { doubted_through, ..order }
    }

    /// How much of the log the history of `proof` must have. A leader leaves a note only if its log has all of the archive.
    fn surely_had(&self, proof: Position) -> Timestamp {
        let Self { epochs, head, found, .. } = *self;
        // An order goes on beyond every note, and the archive then has more than their writers had.
        let resumed_at = found.base.as_ref().map(|it| it.checkpoint.stamp.resumed.at);
        let is_noted =
            found.positions().any(|it| it.run == proof.run && Some(it.offset) >= resumed_at);
        let archived = found.base.as_ref().filter(|_| is_noted).and_then(|base| {
            let end = base.checkpoint.stamp.position;
            match lineage::place(epochs, head, end) {
                Placement::OnLog => Some(end.offset),
                Placement::Missing { after } if !lineage::lacks_epoch(epochs, end) => Some(after),
                _ => lineage::parting(epochs, head, &base.epochs),
            }
        });
        archived.unwrap_or(lineage::founded_at(epochs))
    }
}
