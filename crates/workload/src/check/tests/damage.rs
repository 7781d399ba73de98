//! Random damage to records that are long enough to be spilled, paged and judged in many parts.

use std::sync::LazyLock;

use indicatif::ProgressBar;
use rand::{RngExt, SeedableRng, seq::IndexedMutRandom, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{check, edit, honest::*, story::story};
use crate::check::{Breach::*, Outcome::*, *};
use crate::trace::{PartyId, Peak, Trade, TradeIndex, tests::Whole};

static MARKET: LazyLock<(Whole, Vec<Trade>)> = LazyLock::new(|| {
    let (participants, contracts, rate) = (Some(3), Some(60), Some(150.0));
    let mut peak =
        Peak { participants, contracts, rate, seconds: 1.0, seed: Some(1), ..Peak::default() };
    let trace = Whole::of(peak.generate(&ProgressBar::hidden()).unwrap());
    let opening = opening_trades(&trace.world);
    (trace, opening)
});

fn market() -> Record<'static> {
    let (trace, opening) = &*MARKET;
    let mut ledger = Honest::new(&trace.world, opening.iter().chain(&trace.trades));
    for trade in 0..ledger.record.trades.len() {
        ledger.settle(trade);
        if trade % 60 == 0 {
            ledger.read_everything();
        }
    }
    ledger.close()
}

/// Changes one thing, at a place that may be any distance from what it contradicts.
fn damage(record: &mut Record, rng: &mut ChaCha8Rng) -> Option<()> {
    let end = record.trades.len() as u64 * STEP;
    let some_offset = rng.random_range(0..=end) / STEP * STEP + *[0, 0, 0, 1].choose(rng)?;
    let some_party = PartyId(rng.random_range(0..record.world.parties().len() as u32));
    let some_trade = TradeIndex(rng.random_range(0..record.trades.len() as u32));
    let (stream, trades) = (record.streams.choose_mut(rng)?, &record.trades);
    let other = stream.batches.choose(rng)?.clone();
    let other_run =
        other.updates.first().and_then(|it| it.created.iter().chain(it.consumed.iter()).last());
    let batch = stream.batches.choose_mut(rng)?;
    match rng.random_range(0..23) {
        0 => batch.updates = [].into(),
        1 => batch.offset = some_offset,
        2 => batch.received_us = some_offset,
        3 => batch.updates = batch.updates.iter().chain(&other.updates).cloned().collect(),
        4 => batch.updates.first_mut()?.offset = some_offset,
        5 => batch.updates.first_mut()?.outcome = *[Committed, Aborted].choose(rng)?,
        6 => batch.updates.first_mut()?.legs = other.updates.first()?.legs.clone(),
        7 => {
            let update = batch.updates.first_mut()?;
            (update.trade, update.submitter) = (some_trade, trades[some_trade.index()].submitter);
        }
        8..=12 => {
            let (update, other_run) = (batch.updates.first_mut()?, other_run?);
            let runs =
                if rng.random_bool(0.7) { &mut update.consumed } else { &mut update.created };
            edit(runs, |runs| {
                let Some(run) = runs.choose_mut(rng) else { return };
                match rng.random_range(0..6) {
                    0 => *run = other_run,
                    1 => run.first = other_run.first,
                    2 => run.last = other_run.last,
                    3 => run.amount += 1,
                    4 => run.count += 1,
                    _ => run.owner = some_party,
                }
            });
        }
        13 => {
            let mut again = stream.clone();
            again.batches.truncate(rng.random_range(0..=stream.batches.len()));
            record.streams.push(again);
        }
        14 => record.streams.retain(|stream| stream.party != some_party),
        15 => record.answers.choose_mut(rng)?.trade = some_trade,
        16 => {
            let decided = [Committed, Aborted].map(|outcome| Said::Decided(outcome, some_offset));
            let said = [Said::Refused, Said::Pending, Said::TurnedAway, Said::Lost];
            record.answers.choose_mut(rng)?.said = *[&decided[..], &said].concat().choose(rng)?;
        }
        17 => record.answers.choose_mut(rng)?.call.offset = Some(some_offset),
        18 => {
            record.reads.choose_mut(rng)?.call.offset = rng.random_bool(0.9).then_some(some_offset)
        }
        19 => record.reads.choose_mut(rng)?.party = some_party,
        20 => record.closing.choose_mut(rng)?.call.offset = Some(some_offset),
        21 => record.tell(some_trade.index(), Request::Submit, Said::Lost, None),
        _ => stream.party = some_party,
    }
    Some(())
}

/// The counts are those of a checker that held the whole record in memory, and judged it in one piece.
#[test]
fn random_damage_is_found_however_the_record_is_cut_up() {
    let damaged = |(clean, copies): (Record<'static>, u64)| {
        assert!(check(&clean).is_clean());
        (0..copies).map(move |seed| {
            let (mut record, mut rng) = (clean.clone(), ChaCha8Rng::seed_from_u64(seed));
            (0..rng.random_range(1..6)).for_each(|_| _ = damage(&mut record, &mut rng));
            println!("seed {seed}");
            check(&record)
        })
    };
    let all = [(story(None), 400), (market(), 60)].into_iter().flat_map(damaged);
    let found = Vec::from_iter(Findings::from_iter(all).counts().clone());
    assert_eq!(
        found,
        [
            (PartialCommit, 2014),
            (TwoOutcomes, 119),
            (NeverSent, 58),
            (Undecided, 7),
            (DoubleSpend, 37),
            (UnknownContract, 85),
            (Overdraft, 269),
            (Unbalanced, 844),
            (Disagreement, 678),
            (OutOfOrder, 294),
            (OffsetWentBack, 1566),
            (StaleRead, 4656),
            (WrongView, 2458),
            (IncompleteRecord, 973)
        ]
    );
}
