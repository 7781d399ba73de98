//! What format 5 has left different at two replicas is mended by the upgrade.
//!
//! The stage runs one replica of `a` at a time. The other waits as a disk, and catches up when it has its turn.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use harbourline_simulator::stage::{Stage, keys, member, offer, party};
use ledger::InstructionState::{Cancelled, Expired, Pending, Settled};
use ledger::{Amendment, OfferFilter, OfferStatus, Offset, Priority};
use participant::state::schema::{
    EXPIRIES, OFFER_ALLOWANCES, OFFER_COUNTS, OfferAllowance, OfferCounts, POSITION,
};
use participant::{Consent, Participant, Retraction};
use store::{MemoryStore, Store};
use stream::MemberId;

struct Twins {
    stage: Stage,
    resting: MemoryStore,
    /// The number of the one that runs.
    replica: u8,
}

impl Twins {
    /// Both have read the `recording`. The resting one had no room for `b`'s offers, as if a close had left it 16,384.
    fn of_which_one_was_full(recording: &[u8]) -> Self {
        let full = OfferAllowance { kept: 16_384, ..Default::default() };
        let resting = Stage::after(include_bytes!("formats/stages/market-5.bin"))
            .altered_disk("a", |db| OFFER_ALLOWANCES.put(db, &member("b"), &full));
        Self { stage: Stage::after(recording), resting, replica: 0 }
    }

    fn make(&mut self, reference: &str, text: &str) {
        self.stage.make_offer(offer(reference, text)).unwrap();
    }

    fn swap(&mut self) {
        let disk = std::mem::replace(&mut self.resting, self.stage.disk("a"));
        self.replica = 1 - self.replica;
        self.stage.pause("a");
        self.stage.restart("a", disk);
        self.stage.core_mut("a").set_replica(self.replica);
        self.stage.wake("a");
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
        self.stage.upgrade();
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
    let mut stage = Stage::default();
    stage.fund("a", "1000 EUR");
    let ahead = OfferCounts { offers: 1, changes: 0 };
    let resting = stage.altered_disk("a", |db| OFFER_COUNTS.put(db, &party("a"), &ahead));
    let mut twins = Twins { stage, resting, replica: 0 };
    twins.make("meant", "a receives b 1 BOND for 9 EUR");
    twins.make("mistake", "a receives b 2 BOND for 9 EUR");
    twins.stage.cancel_offer("a", "mistake").unwrap();
    let cancelled =
        |stage: &Stage| ["meant", "mistake"].map(|it| stage.offer("a", it).state == Cancelled);
    assert_eq!(twins.both(cancelled), [[false, true]; 2]);
}

#[test]
fn the_upgrade_ends_stranded_timers_and_twins_that_then_agree_keep_their_numbers() {
    // `a` and `b` have each made an offer that ends at the close, and `b` one that lasts.
    let recording = include_bytes!("formats/stages/stranded-5.bin");
    let close = Stage::after(recording).offer("a", "own").settle_by;
    let mut stage = Stage::as_of(recording, close.minus(Duration::from_millis(500)));
    let after = close.plus(Duration::from_secs(1));
    let resting = stage.altered_disk("a", |db| {
        let (me, mut position) = POSITION.get(db, &()).unwrap().unwrap();
        position.offset = after;
        POSITION.put(db, &(), &(me, position));
    });
    stage.pass_to(after);
    let mut twins = Twins { stage, resting, replica: 0 };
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
    // `b` has offered 51 to 55 BOND. `a` has bid for 1 to 4 BOND under these references, and has offered 7 EUR as
    // `delivery`. Each twin has then cancelled one bid and held one.
    let references = ["cancelled-1", "held-1", "cancelled-2", "held-2"];
    let mut twins = Twins::of_which_one_was_full(include_bytes!("formats/stages/drifted-5.bin"));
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
    // `a`'s `p` and `b`'s `short` agree on 2000 BOND, which `b` lacks.
    let mut twins =
        Twins::of_which_one_was_full(include_bytes!("formats/stages/matched-at-one-5.bin"));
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
    // `a` has made `p` on hold, after an offer of `b`'s.
    let mut twins = Twins::of_which_one_was_full(include_bytes!("formats/stages/held-5.bin"));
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
    // After an offer of `b`'s, `a` has made `meant`, `hit` and `spared`, and has cancelled the first.
    let mut twins =
        Twins::of_which_one_was_full(include_bytes!("formats/stages/hit-another-5.bin"));
    twins.upgrade();
    let numbers = ["hit", "meant"].map(|it| twins.stage.offer("a", it).number);
    for named in twins.both(disputed) {
        assert_eq!(BTreeSet::from_iter(named), numbers.into());
    }
}

/// Bug 3731.
#[test]
fn a_late_census_gives_no_offer_a_number_that_another_has_had() {
    // `a` has made `before`, after an offer of `b`'s.
    let mut twins =
        Twins::of_which_one_was_full(include_bytes!("formats/stages/late-census-5.bin"));
    twins.stage.upgrade();
    twins.make("meanwhile", "a receives b 2 BOND for 9 EUR");
    let used = twins.stage.offer("a", "meanwhile").number;
    twins.take_turns();
    assert!(twins.stage.offer("a", "before").number > used);
    let [one, other] = twins.both(listed);
    assert_eq!(one, other);
}

#[test]
fn an_offer_that_one_twin_has_cancelled_does_not_settle_at_the_other_however_late_the_first_is() {
    // `b` has offered 50 BOND as `early`. `a` has offered 7 EUR as `sale`, and has cancelled that at one twin.
    let mut twins =
        Twins::of_which_one_was_full(include_bytes!("formats/stages/cancelled-at-one-5.bin"));
    twins.stage.registry.roster.certificates.insert(member("a"), vec![Default::default(); 2]);
    twins.stage.publish_registry();
    twins.swap();
    assert_ne!(twins.stage.offer("a", "sale").state, Cancelled);
    twins.stage.upgrade();
    twins.make("purchase", "b receives a 7 EUR");
    for text in ["a delivers b 3 EUR", "b receives a 3 EUR"] {
        twins.make("new", text);
    }
    // It matches only once it is alleged again, after ten minutes.
    (0..7200).for_each(|_| twins.stage.pass_to(twins.stage.now().plus(Duration::from_millis(100))));
    assert_eq!(["sale", "new"].map(|it| twins.stage.offer("a", it).state), [Pending, Settled]);
    assert_eq!(twins.stage.balance("a", "EUR", "mint"), 997);

    twins.take_turns();
    assert_eq!(twins.stage.balance("a", "EUR", "mint"), 997);
    assert_eq!(twins.both(|stage| stage.offer("a", "sale").settled_quantity), [0; 2]);
}

#[test]
fn an_offer_from_before_the_upgrade_settles_once_each_twin_has_answered() {
    // `b` has released all 1000 BOND of `r`, for which `a` can pay only in part. It may pay `c`.
    let mut stage = Stage::after(include_bytes!("formats/stages/part-5.bin"));
    stage.registry.roster.certificates.insert(member("a"), vec![Default::default(); 2]);
    stage.publish_registry();
    let mut twins = Twins { resting: stage.disk("a"), stage, replica: 0 };
    twins.stage.upgrade();
    twins.stage.fund("a", "1500 EUR");
    (0..3000).for_each(|_| twins.stage.pass_to(twins.stage.now().plus(Duration::from_secs(1))));
    assert_eq!(twins.stage.offer("a", "r").settled_quantity, 0);
    twins.take_turns();
    assert_eq!(twins.both(|stage| stage.offer("a", "r").state), [Settled; 2]);
}

/// A node without a twin, whose journal has this of `sale`. It has read the log again, and given that to no offer.
fn upgraded_with_journal(change: (Amendment, bool), meanwhile: impl Fn(&mut Stage)) -> Stage {
    let mut twins =
        Twins::of_which_one_was_full(include_bytes!("formats/stages/cancelled-at-one-5.bin"));
    twins.swap();
    let mut stage = twins.stage;
    assert_ne!(stage.offer("a", "sale").state, Cancelled);
    let of = Consent::Offer("sale".parse().unwrap(), change);
    let journal = vec![Retraction { at: stage.now(), party: party("a"), of }];
    stage.restart_without_journal("a");
    stage.upgrade();
    meanwhile(&mut stage);
    stage.make_offer(offer("purchase", "b receives a 7 EUR")).unwrap();
    // It matches only once it is alleged again, after ten minutes.
    (0..720).for_each(|_| stage.pass_to(stage.now().plus(Duration::from_secs(1))));
    assert_eq!(stage.offer("a", "sale").state, Pending);
    stage.core_mut("a").on_retractions(journal);
    (0..50).for_each(|_| stage.pass_to(stage.now().plus(Duration::from_millis(100))));
    stage
}

/// Bugs 2607 and 7400.
#[test]
fn a_cancellation_that_missed_its_offer_when_the_log_was_read_again_is_named_and_made_again() {
    // As the first release of format 5 wrote it, as a later one did, and the end that followed.
    let revised = Amendment { if_revision: Some(1), ..hold(true) };
    for change in [(hold(true), true), (revised, true), (Amendment::default(), false)] {
        let mut stage = upgraded_with_journal(change, |_| ());
        let status = stage.offer("a", "sale");
        assert_eq!(disputed(&stage), [status.number]);
        // It has matched meanwhile, so it takes the request of both.
        stage.cancel_offer("b", "purchase").unwrap();
        let state = stage.offer("a", "sale").state;
        assert_eq!((state, stage.balance("a", "EUR", "mint")), (Cancelled, 1000));
    }
}

#[test]
fn a_hold_that_missed_its_offer_is_made_again_although_an_amendment_comes_first() {
    let mut stage = upgraded_with_journal((hold(true), false), |stage| {
        let high = Amendment { priority: Some(Priority::High), ..Amendment::default() };
        stage.amend_offer("a", "sale", high).unwrap().unwrap();
    });
    assert_eq!(stage.offer("a", "sale").state, Pending);
    stage.amend_offer("a", "sale", hold(false)).unwrap().unwrap();
    assert_eq!(stage.offer("a", "sale").state, Settled);
}

#[test]
fn a_retraction_that_the_store_has_and_that_was_undone_is_not_made_again() {
    let released = Amendment { if_revision: Some(0), ..hold(true) };
    let stage = upgraded_with_journal((released, false), |_| ());
    assert_eq!((stage.offer("a", "sale").state, disputed(&stage)), (Settled, vec![]));
}
