//! The driver's threads. Each participant's connection, and all that reads from it, stay on one.
//!
//! On a runtime that steals work, a message wakes one thread to read the socket and often another
//! to handle it, and the waking costs more than the handling.

use std::io;

use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::trace::{ParticipantId, Trace, TradeIndex};

/// The driver shares its machine with the nodes, and busier threads sleep and wake less.
const MAX_LANES: usize = 12;
/// Sealing and sending a trade costs about as much as reading this many updates.
const UPDATES_PER_SEND: u64 = 8;
const SAMPLED_TRADES: usize = 20_000;

#[derive(Clone)]
pub struct Lanes {
    runtimes: Vec<Handle>,
    homes: Vec<Home>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Home {
    lane: usize,
    /// Whether its trades are more than one thread should seal.
    overflows: bool,
}

impl Lanes {
    /// The threads end, and their tasks with them, when the guard is dropped.
    pub fn start(trace: &Trace) -> io::Result<(Self, DropGuard)> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let count = cores.min(MAX_LANES).min(trace.world.participants().len().max(1));
        let stop = CancellationToken::new();
        let guard = stop.clone().drop_guard();
        let start = |_| {
            let (runtime, stop) =
                (Builder::new_current_thread().enable_all().build()?, stop.clone());
            let handle = runtime.handle().clone();
            let thread = std::thread::Builder::new().name("lane".into());
            thread.spawn(move || runtime.block_on(stop.cancelled())).map(|_| handle)
        };
        let runtimes = (0..count).map(start).collect::<io::Result<_>>()?;
        Ok((Self { runtimes, homes: share_out(&loads(trace), count) }, guard))
    }

    pub fn home(&self, participant: ParticipantId) -> &Handle {
        &self.runtimes[self.homes[participant.index()].lane]
    }

    /// Where to seal and send a trade that this participant submits.
    pub fn for_send(&self, participant: ParticipantId, trade: TradeIndex) -> &Handle {
        if self.homes[participant.index()].overflows {
            return &self.runtimes[trade.index() % self.runtimes.len()];
        }
        self.home(participant)
    }
}

/// What the driver will do for one participant, in updates' worth.
#[derive(Clone, Copy, Default)]
struct Load {
    sending: u64,
    following: u64,
}

fn loads(Trace { world, trades, .. }: &Trace) -> Vec<Load> {
    // Those that no trade names are spread out too.
    let mut loads = vec![Load { sending: 0, following: 1 }; world.participants().len()];
    for trade in trades.iter().step_by(trades.len() / SAMPLED_TRADES + 1) {
        loads[world[trade.submitter].participant.index()].sending += UPDATES_PER_SEND;
        for party in trade.parties(world) {
            loads[world[party].participant.index()].following += 1;
        }
    }
    loads
}

/// The heaviest first, each to the lane that has least so far.
fn share_out(loads: &[Load], lanes: usize) -> Vec<Home> {
    let whole = |load: &Load| load.sending + load.following;
    let fair_share = loads.iter().map(whole).sum::<u64>() / lanes as u64;
    let overflows = |load: &Load| whole(load) > fair_share;
    let kept = |load: &Load| if overflows(load) { load.following } else { whole(load) };
    let mut order: Vec<_> = (0..loads.len()).collect();
    order.sort_by_key(|&participant| std::cmp::Reverse(kept(&loads[participant])));
    let (mut homes, mut filled) = (vec![Home::default(); loads.len()], vec![0; lanes]);
    for participant in order {
        let lane = (0..lanes).min_by_key(|&lane| filled[lane]).expect("there is a lane");
        filled[lane] += kept(&loads[participant]);
        homes[participant] = Home { lane, overflows: overflows(&loads[participant]) };
    }
    homes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_participant_that_submits_most_trades_has_them_sealed_on_every_lane() {
        let loads = [(900, 60), (10, 20), (10, 20)];
        let homes = share_out(&loads.map(|(sending, following)| Load { sending, following }), 2);
        let homes: Vec<_> = homes.iter().map(|home| (home.lane, home.overflows)).collect();
        assert_eq!(homes, [(0, true), (1, false), (1, false)]);
    }
}
