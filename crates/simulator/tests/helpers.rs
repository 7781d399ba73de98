//! The threads that help a busy core change when its work is done, and nothing else.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use harbourline_simulator::stage::{Stage, keys, member, own_votes, trade};
use participant::{FollowUps, Participant};
use store::{MemoryStore, Read, Row};
use stream::{Batch, DedupKey, MemberId, Position};

const HOUR: Duration = Duration::from_secs(3600);
const PERIOD: Duration = Duration::from_millis(100);
const READY: usize = 40;

fn open(node: &str, disk: MemoryStore) -> Participant {
    let (me, governance) = (member(node), keys(MemberId::GOVERNANCE).public());
    Participant::open(me, keys(me), governance, Arc::new(disk)).unwrap()
}

fn rows(db: &dyn Read) -> Vec<Row> {
    db.scan(vec![]..vec![backup::OWN_ROWS]).map(Result::unwrap).collect()
}

#[test]
fn a_core_that_races_its_helpers_stores_the_rows_of_one_that_works_alone() {
    let mut stage = Stage::default();
    stage.fund("b", "100 BOND");
    for number in 0..60 {
        // The cash comes late and falls short, so some trades settle at once, some wait, and some expire.
        if number % 20 == 10 {
            stage.fund("a", "150 EUR");
        }
        let (name, within) = (format!("a/t{number}"), Some(30 * PERIOD));
        stage.coordinate_within(within, &name, &["a", "b"]).unwrap();
        for side in ["a", "b"] {
            let legs = trade(&name, "a pays b 10 EUR, b pays a 1 BOND");
            stage.instruct_within(within, side, legs).unwrap();
        }
    }
    (0..50).for_each(|_| stage.pass_to(stage.now().plus(PERIOD)));
    assert_eq!(stage.balance("b", "EUR", "mint"), 450);

    let replay = |node, batch_size, helpers| {
        let (me, mut core) = (member(node), open(node, MemoryStore::default()));
        let log = stage.log.iter();
        let slice = log.filter_map(|it| it.submission.delivery_to(me, it.sender, it.timestamp));
        for deliveries in Vec::from_iter(slice).chunks(batch_size) {
            let offset = deliveries.last().unwrap().timestamp;
            let through = Position { offset, ..Position::default() };
            let batch = Batch { deliveries: deliveries.to_vec(), through };
            let work = (helpers > 0).then(|| core.look_ahead(&batch));
            std::thread::scope(|threads| {
                for work in work.into_iter().cycle().take(helpers) {
                    threads.spawn(|| work.run());
                }
                core.on_batch(&batch, &own_votes(&stage.log, me)).unwrap();
            });
            core.state().merge_layers();
        }
        rows(&*core.state().snapshot())
    };
    for node in ["a", "b", "mint"] {
        let alone = replay(node, 1, 0);
        for batch_size in [2, 7, 40, 1000] {
            assert!(replay(node, batch_size, 3) == alone, "{node} in batches of {batch_size}");
        }
    }
}

/// A coordinator starts with [`READY`] attempts to make. In each of 30 periods, `choose` takes the
/// sets of follow-ups that helpers run. It returns how many attempts they have sent, and how many the core has.
fn attempts_sent(choose: impl Fn(u32, &mut Vec<FollowUps>) -> Vec<FollowUps>) -> [usize; 2] {
    let mut stage = Stage::default();
    stage.fund("a", "1000 EUR");
    let names = Vec::from_iter((0..READY).map(|number| format!("c/t{number}")));
    names.iter().for_each(|it| _ = stage.coordinate_within(Some(HOUR), it, &["a", "b"]));
    stage.delay("c");
    for (name, side) in names.iter().flat_map(|name| [(name, "a"), (name, "b")]) {
        stage.instruct_within(Some(HOUR), side, trade(name, "a pays b 10 EUR")).unwrap();
    }
    let mut core = open("c", stage.disk("c"));
    core.on_head(stage.now());
    let (mut waiting, mut sent) = (Vec::new(), [const { Vec::<DedupKey>::new() }; 2]);
    for period in 0..30 {
        let offset = core.position().offset.plus(PERIOD);
        let through = Position { offset, ..Position::default() };
        core.on_batch(&Batch { deliveries: Vec::new(), through }, &|_, _| Ok(Vec::new())).unwrap();
        if period == 0 {
            waiting = core.hand_out_follow_ups().unwrap();
        }
        let mut note = |sender: usize, once| {
            sent[sender].extend(once);
            Ok(())
        };
        for set in choose(period, &mut waiting) {
            set.run(&mut stage.rng, |attempt, _| note(0, attempt.once));
        }
        core.follow_up(&mut stage.rng, |attempt, _| note(1, attempt.once)).unwrap();
    }
    assert_eq!(BTreeSet::from_iter(sent.iter().flatten().map(|it| it.0)).len(), READY);
    sent.map(|it| it.len())
}

#[test]
fn an_attempt_that_a_helper_sends_is_not_sent_again_by_the_core() {
    for delay in [0, 5] {
        let run = |period, sets: &mut _| if period < delay { vec![] } else { std::mem::take(sets) };
        assert_eq!(attempts_sent(run), [READY, 0]);
    }
}

#[test]
fn the_core_sends_the_attempts_of_a_helper_that_hangs_or_drops_them() {
    assert_eq!(attempts_sent(|_, _| Vec::new()), [0, READY]);
    assert_eq!(attempts_sent(|_, sets| sets.drain(..).filter(|_| false).collect()), [0, READY]);
}
