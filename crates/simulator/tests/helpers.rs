//! The threads that help a busy core change when its work is done, and nothing else.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use harbourline_simulator::stage::{
    Stage, key, keys, legs, member, offer, own_votes, party, trade,
};
use ledger::InstructionState::{Expired, Settled};
use ledger::{
    Amendment, Amount, Code, Controls, Coordination, Instruction, Offset, Outcome, Priority, Term,
};
use participant::{LookAhead, Looks, Participant, PendingCommand, SubmitCommand, Unbooked};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seal::{Change, Subject};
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

    assert_helpers_change_nothing(&stage, 3);
}

/// Some pairs are twins, and some offers never match. The bonds come late, so that some deliveries wait.
#[test]
fn helpers_file_and_pair_offers_whichever_side_comes_first() {
    for seed in 0..3 {
        let (mut stage, mut rng) = (Stage::default(), ChaCha8Rng::seed_from_u64(seed));
        stage.fund("a", "10000 EUR");
        stage.fund("c", "10000 EUR");
        for round in 0..12 {
            if round % 4 == 1 {
                stage.fund("b", "900 BOND");
            }
            let mut offers = Vec::new();
            for number in 0..10 {
                let (buyer, quantity) = (["a", "c"][number % 2], rng.random_range(1..30));
                let sale = format!("b delivers {buyer} {quantity} BOND for 10 EUR");
                let purchase = format!("{buyer} receives b {quantity} BOND for 10 EUR");
                let made = [sale, purchase].map(|it| offer(&format!("o{round}-{number}"), &it));
                offers.extend(made.into_iter().filter(|_| rng.random_ratio(19, 20)));
            }
            offers.shuffle(&mut rng);
            stage.make_offers(offers);
            stage.pass_to(stage.now().plus(2 * PERIOD));
        }
        assert!(stage.balance("b", "EUR", "mint") > 900, "seed {seed}");
        assert_helpers_change_nothing(&stage, 2);
    }
}

/// Every payment is released, waits for its payee's date, and then contends with the others for too little cash.
#[test]
fn helpers_count_contenders_and_have_them_give_way_as_the_core_does() {
    for seed in 0..4 {
        let (mut stage, mut rng) = (Stage::default(), ChaCha8Rng::seed_from_u64(seed));
        stage.fund("a", "400 EUR");
        let start = stage.now();
        for number in 0..40 {
            let (name, payee) = (format!("c/t{number}"), ["b", "c"][number % 2]);
            let text = format!("a pays {payee} {} EUR", rng.random_range(5..40));
            let priority = [Priority::Normal, Priority::Unspecified, Priority::Low][number % 3];
            let settle_from = Some(start.plus(20 * PERIOD * rng.random_range(1..4)));
            let own = Controls { priority, ..Controls::default() };
            for (side, controls) in
                [("a", own), (payee, Controls { settle_from, ..Controls::default() })]
            {
                let (party, key, legs) = (party(side), key(&name), legs(&text));
                let side = Instruction { party, key, legs, sides: None };
                stage.instruct_with(side, Term::SettleBy(start.plus(HOUR)), controls).unwrap();
            }
            stage.coordinate_within(Some(HOUR), &name, &["a", payee]).unwrap();
        }
        (0..100).for_each(|_| stage.pass_to(stage.now().plus(PERIOD)));
        let attempts = |it| stage.instruction("a", &format!("c/t{it}")).unwrap().attempts;
        let outcomes =
            Vec::from_iter((0..40).flat_map(attempts).filter_map(|it| Some(it.outcome?.0)));
        let both = [Outcome::Committed, Outcome::Aborted(Code::Postponed)];
        assert!(both.iter().all(|it| outcomes.contains(it)), "seed {seed}");
        assert_helpers_change_nothing(&stage, 2);
    }
}

/// Few ids and little money make the calls meet each other, the timers and the commits in every order.
#[test]
fn helpers_change_no_row_however_calls_of_every_kind_are_mixed() {
    for seed in 0..6 {
        let (mut stage, mut rng) = (Stage::default(), ChaCha8Rng::seed_from_u64(seed));
        stage.fund("a", "40 EUR");
        stage.fund("b", "4 BOND");
        stage.trust("b", "a", Amount::MAX);
        for step in 0..600 {
            let number = step / 8 + rng.random_range(0..4);
            let name = format!("{}/t{number}", ["a", "a", "c"][number % 3]);
            let text = ["a pays b 10 EUR, b pays a 1 BOND", "b pays a 20 EUR, a pays b 2 BOND"]
                [number % 2];
            let (side, within) =
                (["a", "b"][rng.random_range(0..2)], PERIOD * rng.random_range(2..40));
            let mut amendment = Amendment { hold: Some(rng.random()), ..Amendment::default() };
            amendment.priority = (seed % 3 == 0).then_some(Priority::High);
            let terms = ["b delivers a 1 BOND for 10 EUR", "a receives b 1 BOND for 10 EUR"];
            // A call that is refused leaves nothing in the log.
            match rng.random_range(0..40) {
                0..17 => _ = stage.instruct_within(Some(within), side, trade(&name, text)),
                17..26 => _ = stage.coordinate_within(Some(within), &name, &["a", "b"]),
                26 => _ = stage.cancel(side, &name),
                27 => _ = stage.amend(side, &name, amendment),
                28 => _ = stage.submit(&trade(&name, text)),
                29 => _ = stage.submit(&trade(&format!("a/s{step}"), text)),
                30 => stage.make_offers([offer(&format!("o{step}"), terms[number % 2])]),
                31 => stage.pause("mediator"),
                32..35 => stage.wake("mediator"),
                _ => stage.pass_to(stage.now().plus(PERIOD)),
            }
        }
        let ends = Vec::from_iter(stage.changes("a").into_iter().map(|it| it.state));
        assert!([Settled, Expired].iter().all(|it| ends.contains(it)), "seed {seed}");
        assert_helpers_change_nothing(&stage, 3);
    }
}

/// The ledger begins in format 4. Its trades form rings that lack cash, so most can settle only in batches.
#[test]
fn helpers_change_no_row_across_an_upgrade_changes_of_the_registry_and_netting() {
    for seed in 0..2 {
        let mut stage = Stage::after(include_bytes!("formats/stages/instructed-4.bin"));
        stage.upgrade();
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        ["a", "b", "c"].into_iter().for_each(|bank| stage.fund(bank, "9 EUR"));
        stage.fund("a", "1 EUR");
        for step in 0..600 {
            if step == 100 {
                stage.govern(&Change::SetNettingAgent { name: "mint".into() }).unwrap();
            }
            let number = step / 8 + rng.random_range(0..4);
            let sides @ [payer, payee] = [["a", "b"], ["b", "c"], ["c", "a"]][number % 3];
            let text = format!("{payer} pays {payee} {} EUR", [10, 50, 50, 50][number % 4]);
            let (key, netting) = (key(&format!("{payer}/t{number}")), step >= 100);
            let term = Term::SettleBy(stage.now().plus(PERIOD * rng.random_range(20..200)));
            let controls = Controls { netting, ..Controls::default() };
            let coordination = Coordination { key: key.clone(), sides: sides.map(party).into() };
            let side =
                |name| Instruction { party: party(name), key, legs: legs(&text), sides: None };
            match rng.random_range(0..40) {
                0..12 => _ = stage.instruct_with(side(payee), term, controls),
                12..15 => _ = stage.instruct_with(side(payer), term, controls),
                15..18 => _ = stage.coordinate_with(coordination, term, netting),
                18..28 => {
                    let both_roles = stage.ask(&party(payer), |snapshot| {
                        let mut own = snapshot.instruct_with(side(payer), term, controls)?;
                        own.carry(
                            snapshot
                                .coordinate_with(coordination, term, netting)?
                                .as_rider()
                                .unwrap(),
                        );
                        Ok(PendingCommand::new(SubmitCommand::new(own, false), Duration::ZERO))
                    });
                    _ = both_roles
                        .and_then(|mut it| stage.poll_at(member(payer), &mut it, Duration::ZERO));
                }
                28..31 => {
                    let (subject, is_suspended) =
                        (Subject::Party(party("b")), rng.random_ratio(1, 8));
                    _ = stage.govern(&Change::Suspend { subject, is_suspended });
                }
                31 => stage.pause("mediator"),
                32..35 => stage.wake("mediator"),
                _ => stage.pass_to(stage.now().plus(4 * PERIOD)),
            }
        }
        let updates = stage.updates("a", Offset::ZERO);
        assert!(
            updates.windows(2).any(|it| it[0].offset == it[1].offset),
            "seed {seed} nets nothing"
        );
        // A change of the registry voids the speculations on the rest of its batch.
        assert_helpers_change_nothing(&stage, 5);
    }
}

/// The core must adopt the work on more than one delivery in `one_in`, or the comparison would show little.
fn assert_helpers_change_nothing(stage: &Stage, one_in: usize) {
    let (mut prepared, mut adopted) = (0, 0);
    // A single helper is done before the core begins, so the core finds all its work. Several race it.
    let mut replay = |node, batch_size, helpers| {
        let (me, mut core) = (member(node), open(node, MemoryStore::default()));
        let (log, mut touched, mut unbooked) = (stage.log.iter(), Vec::new(), Vec::new());
        let slice = log.filter_map(|it| it.submission.delivery_to(me, it.sender, it.timestamp));
        for deliveries in Vec::from_iter(slice).chunks(batch_size) {
            let offset = deliveries.last().unwrap().timestamp;
            let through = Position { offset, ..Position::default() };
            let batch = Batch { deliveries: deliveries.to_vec(), through };
            let mut work = (helpers > 0).then(|| core.look_ahead(&batch));
            work.take_if(|_| helpers == 1).into_iter().for_each(LookAhead::run);
            if helpers > 0 && !offset.0.is_multiple_of(7) {
                core.book_later();
            }
            let (unbooked_touched, is_late) = (Mutex::new(&mut touched), offset.0 % 5 > 0);
            let effects = std::thread::scope(|threads| {
                // The bookkeeper races the next batch, or falls behind until the core does its work.
                for batch in unbooked.extract_if(.., |_| !is_late) {
                    let touched = &unbooked_touched;
                    threads.spawn(move || {
                        touched.lock().unwrap().extend(Unbooked::finish(batch).unwrap())
                    });
                }
                for work in work.into_iter().cycle().take(helpers) {
                    threads.spawn(|| work.run());
                }
                core.on_batch(&batch, &own_votes(&stage.log, me)).unwrap()
            });
            if helpers == 1 {
                (prepared, adopted) = (prepared + deliveries.len(), adopted + effects.adopted);
            }
            touched.extend(effects.touched);
            unbooked.extend(effects.unbooked);
            core.state().merge_layers();
        }
        core.state().flush().unwrap();
        touched.extend(unbooked.into_iter().flat_map(|it| it.finish().unwrap()));
        touched.sort();
        (rows(&*core.state().snapshot()), touched)
    };
    for node in ["a", "b", "c", "mint"] {
        let alone = replay(node, 1, 0);
        for (size, helpers) in [2, 7, 40, 1000].into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
            assert!(
                replay(node, size, helpers) == alone,
                "{node}, batches of {size}, {helpers} helpers"
            );
        }
    }
    assert!(one_in * adopted > prepared, "the core has adopted only {adopted} of {prepared}");
}

fn hand_out_looks(core: &mut Participant, stage: &mut Stage) -> Vec<Looks> {
    let work = core.hand_out_follow_ups();
    let send = |_, _| panic!("only looks have anything to send");
    std::iter::from_fn(|| work.as_ref()?.next_looks(&mut stage.rng, send)).collect()
}

/// A coordinator starts with [`READY`] attempts to make. In each of 30 periods, `choose` takes the
/// sets of follow-ups that helpers run. It returns how many attempts they have sent, and how many the core has.
fn attempts_sent(choose: impl Fn(u32, &mut Vec<Looks>) -> Vec<Looks>) -> [usize; 2] {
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
            waiting = hand_out_looks(&mut core, &mut stage);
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

#[test]
fn a_look_that_a_helper_took_before_a_suspension_ended_is_taken_again() {
    let mut stage = Stage::default();
    let suspension =
        |is_suspended| Change::Suspend { subject: Subject::Party(party("b")), is_suspended };
    stage.instruct_within(Some(HOUR), "a", trade("c/t", "a pays b 10 EUR")).unwrap();
    stage.govern(&suspension(true)).unwrap();
    stage.fund("a", "10 EUR");
    (0..30).for_each(|_| stage.pass_to(stage.now().plus(PERIOD)));
    let (mut core, mut releases) = (open("a", stage.disk("a")), 0);
    core.on_head(stage.now());
    stage.pause("a");
    for period in 0..5 {
        if period == 1 {
            stage.govern(&suspension(false)).unwrap();
        }
        stage.pass_to(stage.now().plus(PERIOD));
        let unread = stage.log.iter().filter(|it| core.position().offset < it.timestamp);
        let deliveries =
            unread.filter_map(|it| it.submission.delivery_to(member("a"), it.sender, it.timestamp));
        let through = Position { offset: stage.now(), ..Position::default() };
        let batch = Batch { deliveries: deliveries.collect(), through };
        core.on_batch(&batch, &own_votes(&stage.log, member("a"))).unwrap();
        let mut send = |submission: stream::Submission, _| {
            releases += submission.parts.iter().filter(|(to, _)| *to == member("c")).count();
            Ok(())
        };
        let sets = hand_out_looks(&mut core, &mut stage);
        core.follow_up(&mut stage.rng, &mut send).unwrap();
        sets.into_iter().for_each(|set| set.run(&mut stage.rng, &mut send));
    }
    assert_eq!(releases, 1);
}
