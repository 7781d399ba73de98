//! What format 5 has left different at two replicas is mended by the upgrade.
//!
//! The stage runs one replica of `a` at a time. The other waits as a disk, and catches up when it has its turn.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use base::version::{Protocol, Version};
use harbourline_simulator::stage::{Stage, keys, member, offer, party, trade};
use ledger::InstructionState::{Cancelled, Expired, Settled};
use ledger::{Amendment, Amount, Offer, OfferFilter, OfferStatus, Offset};
use participant::Participant;
use participant::state::schema::{
    EXPIRIES, OFFER_ALLOWANCES, OFFER_COUNTS, OfferAllowance, OfferCounts, POSITION,
};
use seal::Change;
use store::{MemoryStore, Store};
use stream::MemberId;

struct Twins {
    stage: Stage,
    resting: MemoryStore,
}

impl Twins {
    /// The resting one has no room for `b`'s offers, as if a close had left it 16,384 of them.
    fn of_which_one_is_full() -> Self {
        let stage = market(Protocol::of(Version(5)));
        let full = OfferAllowance { kept: 16_384, ..Default::default() };
        let resting = stage.altered_disk("a", |db| OFFER_ALLOWANCES.put(db, &member("b"), &full));
        Self { stage, resting }
    }

    fn make(&mut self, reference: &str, text: &str) {
        self.stage.make_offer(offer(reference, text)).unwrap();
    }

    fn swap(&mut self) {
        let disk = std::mem::replace(&mut self.resting, self.stage.disk("a"));
        self.stage.restart("a", disk);
    }

    fn take_turns(&mut self) {
        for _ in 0..4 {
            for _ in 0..20 {
                self.stage.pass_to(self.stage.now().plus(Duration::from_millis(100)));
            }
            self.swap();
        }
    }

    fn upgrade(&mut self) {
        self.stage.govern(&Change::Upgrade(Protocol::default())).unwrap();
        self.take_turns();
    }

    fn both<T>(&mut self, ask: impl Fn(&Stage) -> T) -> [T; 2] {
        [(); 2].map(|()| {
            let answer = ask(&self.stage);
            self.swap();
            answer
        })
    }

    fn assert_agree(&mut self) {
        let [one, other] = self.both(listed);
        assert_eq!(one, other);
        let sent = self.stage.log.len();
        self.take_turns();
        assert_eq!(self.stage.log.len(), sent, "they go on talking");
    }
}

fn market(protocol: Protocol) -> Stage {
    let mut stage = Stage::founded_under(protocol);
    stage.fund("a", "1000 EUR");
    stage.fund("b", "1000 BOND");
    stage
}

fn listed(stage: &Stage) -> Vec<OfferStatus> {
    let all = stage.offers("a", OfferFilter { include_finished: true, ..Default::default() });
    all.into_iter().map(|it| OfferStatus { offset: Offset::ZERO, ..it }).collect()
}

fn disputed(stage: &Stage) -> Vec<u64> {
    let (me, governance) = (member("a"), keys(MemberId::GOVERNANCE).public());
    let core = Participant::open(me, keys(me), governance, Arc::new(stage.disk("a"))).unwrap();
    core.disputed_offers()
        .unwrap()
        .into_iter()
        .filter_map(|((_, serial), is_open)| is_open.then_some(serial.0))
        .collect()
}

fn hold(is_on: bool) -> Amendment {
    Amendment { hold: Some(is_on), ..Amendment::default() }
}

#[test]
fn a_change_reaches_its_own_offer_at_a_twin_that_numbers_offers_otherwise() {
    let stage = market(Protocol::default());
    let ahead = OfferCounts { offers: 1, changes: 0 };
    let resting = stage.altered_disk("a", |db| OFFER_COUNTS.put(db, &party("a"), &ahead));
    let mut twins = Twins { stage, resting };
    twins.make("meant", "a receives b 1 BOND for 9 EUR");
    twins.make("mistake", "a receives b 2 BOND for 9 EUR");
    twins.stage.cancel_offer("a", "mistake").unwrap();
    let cancelled =
        |stage: &Stage| ["meant", "mistake"].map(|it| stage.offer("a", it).state == Cancelled);
    assert_eq!(twins.both(cancelled), [[false, true]; 2]);
}

#[test]
fn the_upgrade_ends_stranded_timers_and_twins_that_then_agree_keep_their_numbers() {
    let mut stage = market(Protocol::of(Version(5)));
    let close = stage.now().plus(Duration::from_secs(2));
    for (reference, text) in [("own", "a receives b 1 BOND"), ("alleged", "b receives a 2 BOND")] {
        stage.make_offer(Offer { settle_by: close, ..offer(reference, text) }).unwrap();
    }
    stage.make_offer(offer("lasting", "b delivers a 3 BOND")).unwrap();
    stage.pass_to(close.minus(Duration::from_secs(1)));
    let after = close.plus(Duration::from_secs(1));
    let resting = stage.altered_disk("a", |db| {
        let (me, mut position) = POSITION.get(db, &()).unwrap().unwrap();
        position.offset = after;
        POSITION.put(db, &(), &(me, position));
    });
    stage.pass_to(after);
    let mut twins = Twins { stage, resting };
    let ended = |stage: &Stage| {
        let changes = stage.offer_changes("a", Offset::ZERO).unwrap();
        let overdue = EXPIRIES.between(&*stage.disk("a").snapshot(), &Offset::ZERO, &after).count();
        (changes.iter().filter(|it| it.is_withdrawn || it.state == Expired).count(), overdue)
    };
    assert_eq!(twins.both(ended), [(2, 0), (0, 2)]);
    let before = listed(&twins.stage);
    twins.upgrade();
    assert_eq!(twins.both(ended), [(2, 0); 2]);
    assert_eq!(listed(&twins.stage), before);
    twins.assert_agree();
}

#[test]
fn twins_that_have_drifted_come_to_agree_and_keep_what_either_has_confirmed() {
    let mut twins = Twins::of_which_one_is_full();
    (1..=5).for_each(|it| twins.make(&format!("early-{it}"), &format!("b delivers a 5{it} BOND")));
    let references = ["cancelled-1", "held-1", "cancelled-2", "held-2"];
    for (quantity, reference) in (1..).zip(references) {
        twins.make(reference, &format!("a receives b {quantity} BOND for 9 EUR"));
    }
    twins.make("delivery", "a delivers b 7 EUR");
    for [cancelled, held] in [["cancelled-1", "held-1"], ["cancelled-2", "held-2"]] {
        assert_eq!(twins.stage.cancel_offer("a", cancelled).unwrap().unwrap().state, Cancelled);
        twins.stage.amend_offer("a", held, hold(true)).unwrap().unwrap();
        twins.swap();
    }
    let stopped = |stage: &Stage| references.map(|it| stage.offer("a", it).controls.is_held);
    assert_eq!(twins.both(stopped), [[true, true, false, false], [false, false, true, true]]);

    twins.upgrade();
    let repaired_at = twins.stage.now();
    (1..=4)
        .for_each(|it| twins.make(&format!("s{it}"), &format!("b delivers a {it} BOND for 9 EUR")));
    twins.take_turns();
    assert_eq!(twins.both(stopped), [[true; 4]; 2]);
    assert!(listed(&twins.stage).iter().all(|it| it.settled_quantity == 0));
    twins.stage.amend_offer("a", "held-1", hold(false)).unwrap();
    twins.stage.amend_offer("a", "held-2", hold(false)).unwrap();
    twins.make("late", "a receives b 51 BOND");
    twins.make("receipt", "b receives a 7 EUR");
    twins.take_turns();
    let state = |it| twins.stage.offer("a", it).state;
    assert_eq!(references.map(state), [Cancelled, Settled, Cancelled, Settled]);
    assert_eq!(["late", "delivery"].map(state), [Settled; 2]);
    twins.assert_agree();
    let [one, other] = twins.both(|stage| stage.offer_changes("a", repaired_at).unwrap());
    assert_eq!(one, other);
    assert_eq!(twins.both(|stage| disputed(stage).len()), [references.len(); 2]);
    twins.stage.pass_to(twins.stage.now().plus(Duration::from_secs(24 * 3600)));
    assert!(twins.both(disputed).iter().all(Vec::is_empty));
}

#[test]
fn an_offer_that_has_matched_at_one_twin_alone_is_held_and_named_until_it_ends() {
    let mut twins = Twins::of_which_one_is_full();
    twins.make("short", "b delivers a 2000 BOND for 9 EUR");
    twins.make("p", "a receives b 2000 BOND for 9 EUR");
    twins.upgrade();
    let status = twins.stage.offer("a", "p");
    assert_eq!(twins.both(disputed), [[status.number]; 2]);
    assert_eq!(twins.both(|stage| stage.offer("a", "p").controls.is_held), [true; 2]);
    twins.stage.cancel_offer("a", "p").unwrap();
    twins.stage.cancel_offer("b", "short").unwrap();
    assert_eq!(twins.both(|stage| stage.offer("a", "p").state), [Cancelled; 2]);
    assert!(twins.both(disputed).iter().all(Vec::is_empty));
}

#[test]
fn a_restatement_that_an_amendment_overtakes_does_not_undo_it() {
    let mut twins = Twins::of_which_one_is_full();
    twins.make("early", "b delivers a 50 BOND");
    let mut held = offer("p", "a receives b 1 BOND for 9 EUR");
    held.controls.is_held = true;
    twins.stage.make_offer(held).unwrap();
    let upgraded_after = twins.stage.log.len();
    twins.upgrade();
    let repair = twins.stage.log[upgraded_after..].iter().filter(|it| it.sender == member("a"));
    let repair = Vec::from_iter(repair.map(|it| it.submission.clone()));
    twins.stage.amend_offer("a", "p", hold(false)).unwrap().unwrap();
    for (tag, mut late) in (1..).zip(repair) {
        late.once.iter_mut().for_each(|it| it.0.fill(tag));
        twins.stage.send(member("a"), late);
    }
    twins.take_turns();
    assert_eq!(twins.both(|stage| stage.offer("a", "p").controls.is_held), [false; 2]);
    assert!(twins.both(disputed).iter().all(Vec::is_empty));
}

#[test]
fn a_cancellation_that_hit_another_offer_at_a_twin_has_both_named() {
    let mut twins = Twins::of_which_one_is_full();
    twins.make("early", "b delivers a 50 BOND");
    for (quantity, reference) in (1..).zip(["meant", "hit", "spared"]) {
        twins.make(reference, &format!("a receives b {quantity} BOND for 9 EUR"));
    }
    twins.stage.cancel_offer("a", "meant").unwrap();
    twins.upgrade();
    let numbers = ["hit", "meant"].map(|it| twins.stage.offer("a", it).number);
    for named in twins.both(disputed) {
        assert_eq!(BTreeSet::from_iter(named), numbers.into());
    }
}

#[test]
fn a_release_from_before_the_upgrade_is_made_again_for_what_is_left() {
    let mut stage = market(Protocol::of(Version(5)));
    let wait = |stage: &mut Stage| {
        (0..80).for_each(|_| stage.pass_to(stage.now().plus(Duration::from_millis(100))));
    };
    stage.trust("c", "b", Amount::MAX);
    for text in ["b delivers a 1000 BOND for 2500 EUR", "a receives b 1000 BOND for 2500 EUR"] {
        stage.make_offer(Offer { min_partial: Amount::new(10).ok(), ..offer("r", text) }).unwrap();
    }
    wait(&mut stage);
    stage.govern(&Change::Upgrade(Protocol::default())).unwrap();
    stage.submit(&trade("b/away", "b pays c 600 BOND")).unwrap();
    wait(&mut stage);
    assert_eq!(stage.offer("a", "r").settled_quantity, 400);
}

/// Bug 3731.
#[test]
fn a_late_census_gives_no_offer_a_number_that_another_has_had() {
    let mut twins = Twins::of_which_one_is_full();
    twins.make("alleged", "b delivers a 3 BOND");
    twins.make("before", "a receives b 1 BOND for 9 EUR");
    twins.stage.govern(&Change::Upgrade(Protocol::default())).unwrap();
    twins.make("meanwhile", "a receives b 2 BOND for 9 EUR");
    let used = twins.stage.offer("a", "meanwhile").number;
    twins.take_turns();
    assert!(twins.stage.offer("a", "before").number > used);
    let [one, other] = twins.both(listed);
    assert_eq!(one, other);
}
