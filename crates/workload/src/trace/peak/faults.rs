//! The faults of a generated trace: those that were asked for, and a random schedule.

use std::cmp::Reverse;

use rand::{RngExt, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{Peak, bad_options, log_uniform, market::zipf};
use crate::trace::{
    Action, Fault, InstrumentKind, ParticipantId, Severity, Target, TraceError, Trades, World,
};

/// From the start of one fault to the start of the next, so the longer ones overlap.
const GAP_MS: std::ops::Range<f64> = 2_000.0..6_000.0;
/// From a hiccup to several decision timeouts.
const LENGTH_MS: (f64, f64) = (200.0, 10_000.0);

const CASH_ISSUER: ParticipantId = ParticipantId(0);

pub(super) fn schedule(
    options: &Peak,
    world: &World,
    trades: &dyn Trades,
    length_ms: f64,
    rng: ChaCha8Rng,
) -> Result<Vec<Fault>, TraceError> {
    let asked = options.faults.iter().map(|text| parse(text, world, trades));
    let mut faults = asked.collect::<Result<Vec<_>, _>>()?;
    if options.random_faults {
        add_random(&mut faults, world, length_ms, rng);
    }
    faults.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    Ok(faults)
}

fn parse(text: &str, world: &World, trades: &dyn Trades) -> Result<Fault, TraceError> {
    let parts: Vec<_> = text.split(':').collect();
    if let [at_ms, action, node, for_ms, ref settings @ ..] = parts[..]
        && let Some(severity) = severity(settings)
        && let (Ok(at_ms), Ok(for_ms)) = (at_ms.parse(), for_ms.parse())
    {
        let node = if node == "busiest" { &world[busiest(world, trades)?].name } else { node };
        return Fault::parse(at_ms, action, node, for_ms, severity, world);
    }
    Err(bad_options(format!(
        "`{text}` is no fault. Write AT_MS:DO:NODE:FOR_MS, such as 20000:pause:p001:10000. \
         For slow and stutter, go on with :delay_ms=30, :mbit_s=200 or :runs_percent=50."
    )))
}

fn severity(settings: &[&str]) -> Option<Severity> {
    let mut severity = Severity::default();
    for setting in settings {
        let (name, value) = setting.split_once('=')?;
        *match name {
            "delay_ms" => &mut severity.delay_ms,
            "mbit_s" => &mut severity.mbit_s,
            "runs_percent" => &mut severity.runs_percent,
            _ => return None,
        } = Some(value.parse().ok()?);
    }
    Some(severity)
}

fn random_severity(action: Action, rng: &mut ChaCha8Rng) -> Severity {
    let mut draw = |range| Some(log_uniform(range, rng).round());
    match action {
        Action::Slow => Severity {
            delay_ms: draw((5.0, 200.0)),
            mbit_s: draw((5.0, 1_000.0)),
            runs_percent: None,
        },
        Action::Stutter => Severity { runs_percent: draw((10.0, 80.0)), ..Severity::default() },
        _ => Severity::default(),
    }
}

/// The participant in the most trades, of those that host no issuer. In a small world every one
/// hosts a registrar, so there only the issuers of cash are passed over.
fn busiest(world: &World, trades: &dyn Trades) -> Result<ParticipantId, TraceError> {
    let mut counts = vec![0_usize; world.participants().len()];
    for (_, trade) in trades.iter() {
        trade.hosts(world).iter().for_each(|host| counts[host.index()] += 1);
    }
    let issued =
        |host| world.instruments().iter().filter(move |it| world[it.issuer].participant == host);
    world
        .participant_ids()
        .filter(|host| !world.down.contains(host))
        .filter(|&host| issued(host).all(|it| it.kind != InstrumentKind::Cash))
        .min_by_key(|&host| (issued(host).next().is_some(), Reverse(counts[host.index()])))
        .ok_or_else(|| {
            bad_options("`busiest` is never a cash issuer's node. Give at least 4 --participants.")
        })
}

/// Deals from a shuffled deck, so each kind of fault meets each role before any pair comes again.
fn add_random(faults: &mut Vec<Fault>, world: &World, length_ms: f64, mut rng: ChaCha8Rng) {
    let mut deck = Vec::new();
    let mut at_ms = rng.random_range(GAP_MS).round();
    while at_ms < length_ms {
        if deck.is_empty() {
            deck = shuffled_deck(world, &mut rng);
        }
        let for_ms = log_uniform(LENGTH_MS, &mut rng).round();
        let (action, target) = deck.pop().expect("a deck has several faults");
        let severity = random_severity(action, &mut rng);
        faults.push(Fault { at_ms, action, target, for_ms, severity });
        at_ms += rng.random_range(GAP_MS).round();
    }
}

fn shuffled_deck(world: &World, rng: &mut ChaCha8Rng) -> Vec<(Action, Target)> {
    // The first participants host the cash issuers and the busiest banks. Those that are down come last.
    let participant_rank = zipf((world.participants().len() - world.down.len()) as u32);
    let replicas = world[CASH_ISSUER].replicas;
    let mut deck = Vec::new();
    // A store finds a bad byte only when it next reads it, and until then the canary search cannot.
    for action in Action::ALL.into_iter().filter(|action| *action != Action::Corrupt) {
        let participant = ParticipantId(rng.sample(participant_rank) as u32 - 1);
        deck.push((action, Target::Participant(participant)));
        if replicas > 1 {
            deck.push((action, Target::Replica(CASH_ISSUER, rng.random_range(0..replicas))));
        }
        deck.extend(Target::ROLES.map(|role| (action, role)));
    }
    deck.retain(|(action, target)| !target.is_group() || action.strikes_groups());
    deck.shuffle(rng);
    deck
}
