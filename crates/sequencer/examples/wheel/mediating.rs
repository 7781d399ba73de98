//! A mediator without cryptography. It sends what a real one would, and at the same moments.

use std::sync::atomic::Ordering::Relaxed;

use link::Sender;
use mediator::Standby;
use rustc_hash::FxHashMap;
use stream::{Batch, Delivery, Premise, Preview, Timestamp};

use crate::members::send;
use crate::traffic::{self, Kind, Traffic};

#[derive(Default)]
pub struct Mediating {
    undecided: FxHashMap<u32, Tally>,
    standby: Standby<u32>,
    read_through: Timestamp,
}

#[derive(Default)]
struct Tally {
    requested_at: Option<Timestamp>,
    /// One bit for each confirmer that has voted: in the log, and there or in a preview.
    committed: u8,
    seen: u8,
    /// The vote that it lacked last, if that was previewed.
    premise: Option<Premise>,
}

impl Mediating {
    pub fn read(&mut self, batch: &Batch, traffic: &Traffic, sender: &Sender) {
        for delivery in &batch.deliveries {
            self.standby.read(delivery);
            let Some((kind, trades)) = traffic::open(delivery) else { continue };
            for trade in trades {
                let tally = self.undecided.entry(trade).or_default();
                if kind == Kind::Request {
                    tally.requested_at = Some(delivery.timestamp);
                    tally.premise.inspect(|it| decide(traffic, sender, Some(*it), trade));
                    continue;
                }
                let (voter, all) = bits(traffic, trade, delivery);
                (tally.committed, tally.seen) = (tally.committed | voter, tally.seen | voter);
                if let Some(requested_at) = tally.requested_at.filter(|_| tally.committed == all) {
                    let was_early = tally.premise.is_some_and(|it| it.epoch == batch.through.epoch);
                    let verdict = (!was_early).then_some(trade);
                    self.standby.decide(requested_at, delivery.timestamp, verdict);
                    self.undecided.remove(&trade);
                }
            }
        }
        self.read_through = batch.through.offset;
        self.standby.role = sender.congestion().role;
        for trade in self.standby.take_due(self.read_through) {
            decide(traffic, sender, None, trade);
        }
        self.standby
            .note(self.read_through)
            .into_iter()
            .for_each(|it| send(traffic, sender, None, it));
    }

    pub fn preview(&mut self, preview: &Preview, traffic: &Traffic, sender: &Sender) {
        for delivery in preview.deliveries.iter().filter(|it| it.timestamp > self.read_through) {
            for trade in traffic::open(delivery).into_iter().flat_map(|it| it.1) {
                let (tally, (voter, all)) =
                    (self.undecided.entry(trade).or_default(), bits(traffic, trade, delivery));
                tally.seen |= voter;
                if tally.seen == all && tally.premise.is_none() {
                    tally.premise =
                        Some(Premise { epoch: preview.epoch, timestamp: delivery.timestamp });
                    tally.requested_at.inspect(|_| decide(traffic, sender, tally.premise, trade));
                }
            }
        }
    }
}

/// That of this vote's sender, and those of all of the trade's confirmers.
fn bits(traffic: &Traffic, trade: u32, vote: &Delivery) -> (u8, u8) {
    let confirmers = traffic.confirmers(trade);
    (1 << confirmers.binary_search(&vote.sender).unwrap(), (1 << confirmers.len()) - 1)
}

fn decide(traffic: &Traffic, sender: &Sender, premise: Option<Premise>, trade: u32) {
    traffic.verdicts_sent.fetch_add(1, Relaxed);
    send(traffic, sender, premise, traffic.verdict(trade));
}
