//! Offers match on terms, settle once, and are cancelled by the rule that the log's order gives.

// Helpers may panic as freely as the tests that call them.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::hostile::Target;
use harbourline_simulator::stage::{Stage, member, offer, party, trade};
use ledger::InstructionState::{
    Alleged, Cancelled, Expired, InFlight, Pending, Settled, Unmatched,
};
use ledger::{
    Amendment, Amount, Code, Instruction, InstructionState, NearMiss, Obstacle, Offer,
    OfferDirection, OfferFilter, OfferStatus, Offset, Priority, Term,
};
use participant::state::schema::{BOOK_PAGES, OFFER_ALLOWANCES, OfferAllowance, OfferId, Stance};
use participant::{Notice, OfferNotice};
use seal::Change;
use store::Store;
use stream::DedupKey;

const SALE: &str = "a delivers b 10 BOND for 95 EUR";
const PURCHASE: &str = "b receives a 10 BOND for 95 EUR";

fn market(bonds: &str, cash: &str) -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", bonds);
    stage.fund("b", cash);
    stage
}

fn make(stage: &mut Stage, offers: impl IntoIterator<Item = Offer>) {
    offers.into_iter().for_each(|it| _ = stage.make_offer(it).unwrap());
}

fn pass(stage: &mut Stage, millis: u64) {
    (0..millis / 100).for_each(|_| stage.pass_to(stage.now().plus(Duration::from_millis(100))));
}

fn states(stage: &Stage) -> [InstructionState; 2] {
    [stage.offer("a", "s").state, stage.offer("b", "p").state]
}

fn held(mut offer: Offer) -> Offer {
    offer.controls.is_held = true;
    offer
}

fn in_parts(least: u64, offer: Offer) -> Offer {
    Offer { min_partial: Amount::new(least).ok(), ..offer }
}

fn hold(is_on: bool) -> Amendment {
    Amendment { hold: Some(is_on), ..Amendment::default() }
}

fn alleged(stage: &Stage, against: &str) -> usize {
    stage.offers(against, OfferFilter { state: Some(Alleged), ..Default::default() }).len()
}

/// The last offer that has been alleged against `mallory`.
fn target(stage: &mut Stage) -> Target {
    let mut targets = Vec::new();
    for it in stage.log.clone() {
        stage.hostile().note_offers(&mut targets, it.sender, &it.submission);
    }
    targets.pop().unwrap()
}

#[test]
fn two_offers_settle_in_either_order_with_fewer_messages_and_bytes_than_two_instructions() {
    let cost = |stage: &Stage, from: usize| {
        let bytes = stage.log[from..].iter().map(|it| it.submission.payload_bytes());
        (bytes.len(), bytes.sum::<usize>())
    };
    let mut stage = market("30 BOND", "300 EUR");
    let (before, hour) = (stage.log.len(), Some(Duration::from_secs(3600)));
    for side in ["a", "b"] {
        let trade = trade("b/t", "a pays b 10 BOND, b pays a 95 EUR");
        stage.instruct_within(hour, side, trade).unwrap();
    }
    stage.coordinate_within(hour, "b/t", &["a", "b"]).unwrap();
    let instructed = cost(&stage, before);
    for (reference, texts) in [("1", [SALE, PURCHASE]), ("2", [PURCHASE, SALE])] {
        let before = stage.log.len();
        make(&mut stage, texts.map(|text| offer(reference, text)));
        assert_eq!(
            [stage.offer("a", reference).state, stage.offer("b", reference).state],
            [Settled; 2]
        );
        pass(&mut stage, 3000);
        let offered = cost(&stage, before);
        assert!(offered.0 < instructed.0 && offered.1 < instructed.1, "{offered:?} {instructed:?}");
    }
    assert_eq!((stage.balance("a", "EUR", "mint"), stage.balance("b", "BOND", "b")), (285, 30));
}

#[test]
fn a_busy_node_tells_of_a_pair_only_once_it_has_waited_or_is_sure_to() {
    let mut stage = market("400 BOND", "10000 EUR");
    let trade = |stage: &mut Stage, reference: &str| {
        let before = stage.log.len();
        make(stage, [offer(reference, SALE), offer(reference, PURCHASE)]);
        (stage.offer("a", reference).state, stage.log.len() - before)
    };
    (0..40).for_each(|it| assert_eq!(trade(&mut stage, &it.to_string()).0, Settled));

    assert_eq!(trade(&mut stage, "brief"), (Unmatched, 2));
    stage.fund("a", "10 BOND");
    assert_eq!(stage.offer("b", "brief").state, Settled);

    make(&mut stage, [offer("held", SALE), held(offer("held", PURCHASE))]);
    assert_eq!(stage.offer("a", "held").state, Pending);

    make(&mut stage, [offer("s", SALE), offer("p", PURCHASE)]);
    assert_eq!(states(&stage), [Unmatched; 2]);
    pass(&mut stage, 600);
    assert_eq!(states(&stage), [Pending; 2]);

    pass(&mut stage, 600);
    assert_eq!(trade(&mut stage, "quiet"), (Pending, 4));
}

#[test]
fn twins_pair_one_to_one_by_the_closest_amount_and_then_by_age_and_the_deliverers_is_paid() {
    let mut stage = market("50 BOND", "1000 EUR");
    for (reference, cash) in [("far", 92), ("old", 96), ("young", 94), ("exact", 95)] {
        make(&mut stage, [offer(reference, &format!("a delivers b 10 BOND for {cash} EUR"))]);
    }
    for (reference, paid) in [("exact", 95), ("old", 96), ("young", 94), ("far", 0)] {
        make(&mut stage, [Offer { tolerance: 2, ..offer(reference, PURCHASE) }]);
        assert_eq!(stage.offer("b", reference).settled_cash, paid);
        assert_eq!(
            stage.offer("b", reference).settlements,
            stage.offer("a", reference).settlements
        );
    }
    make(
        &mut stage,
        [Offer { tolerance: 9, ..offer("lenient", "b receives a 10 BOND for 109 EUR") }],
    );
    make(&mut stage, [offer("late", "a delivers b 10 BOND for 100 EUR")]);
    assert_eq!(stage.offer("b", "lenient").settled_cash, 100);
    assert_eq!(stage.balance("a", "EUR", "a"), 385);
}

#[test]
fn a_near_miss_names_its_one_field_at_both_sides() {
    let amount = |units| Amount::new(units).unwrap();
    let mut dated = offer("s", SALE);
    dated.controls.settle_from = Some(Offset(7));
    for (theirs, expected) in [
        (offer("s", "a delivers b 10 BOND for 96 EUR"), Some(NearMiss::CashAmount(amount(96)))),
        (offer("s", "a delivers b 11 BOND for 95 EUR"), Some(NearMiss::Quantity(amount(11)))),
        (
            offer("s", "a delivers b 10 JUNK for 95 EUR"),
            "JUNK".parse().ok().map(NearMiss::Instrument),
        ),
        (
            offer("s", "a delivers b 10 BOND for 95 JUNK"),
            Some(NearMiss::Currency("JUNK".parse().ok())),
        ),
        (
            offer("s", "a receives b 10 BOND for 95 EUR"),
            Some(NearMiss::Direction(OfferDirection::Receive)),
        ),
        (offer("s", "c delivers b 10 BOND for 95 EUR"), Some(NearMiss::Counterparty(party("c")))),
        (dated, Some(NearMiss::SettleFrom(Some(Offset(7))))),
        (offer("s", "a delivers b 10 BOND"), Some(NearMiss::Currency(None))),
        (offer("s", "a delivers b 10 BOND for 96 JUNK"), None),
        (offer("s", "a delivers b 11 BOND for 96 EUR"), None),
    ] {
        // These have its instrument and quantity. With enough of them it finds no room in their group.
        for crowd in [0, 3, 6] {
            let (mut stage, is_from_a) =
                (market("20 BOND", "100 EUR"), theirs.terms.party == party("a"));
            let others = (0..crowd).map(|it| format!("other-{it}"));
            let far = "c delivers b 10 BOND for 500 JUNK";
            make(&mut stage, others.clone().map(|it| offer(&it, far)));
            make(&mut stage, [theirs.clone(), offer("p", PURCHASE)]);
            pass(&mut stage, 600);
            let ours = stage.offer("b", "p");
            assert_eq!((ours.state, &ours.near_misses[..]), (Unmatched, expected.as_slice()));
            assert!(
                !is_from_a || stage.offer("a", "s").near_misses.len() == ours.near_misses.len()
            );

            others.for_each(|it| _ = stage.cancel_offer("c", &it).unwrap());
            assert_eq!(stage.offer("b", "p").near_misses, expected.as_slice());
            stage.cancel_offer(theirs.terms.party.as_str(), "s").unwrap();
            assert_eq!(stage.offer("b", "p").near_misses, []);
            stage.cancel_offer("b", "p").unwrap();
            assert_eq!(BOOK_PAGES.with_prefix(&*stage.disk("b").snapshot(), &()).count(), 0);
        }
    }
}

#[test]
fn a_repeat_changes_nothing_and_other_terms_under_the_reference_are_a_conflict() {
    let mut stage = market("20 BOND", "200 EUR");
    make(&mut stage, [offer("s", SALE), offer("s", SALE)]);
    let later = Offer { settle_by: Offset::MAX, ..offer("s", SALE) };
    assert!(stage.make_offer(later).unwrap_err().standing_deadline.is_some());
    make(&mut stage, [offer("p", PURCHASE), offer("s", SALE), offer("q", PURCHASE)]);
    assert_eq!(
        stage.make_offer(offer("s", "a delivers b 1 BOND")).unwrap_err().code,
        Code::IdConflict
    );
    assert_eq!((stage.balance("b", "BOND", "b"), stage.offer("b", "q").state), (10, Unmatched));
}

#[test]
fn an_unmatched_offer_is_cancelled_alone_and_its_allegement_is_withdrawn() {
    for (first, second, [own, other]) in
        [(SALE, PURCHASE, ["a", "b"]), (PURCHASE, SALE, ["b", "a"])]
    {
        let mut stage = market("10 BOND", "95 EUR");
        make(&mut stage, [offer("r", first)]);
        pass(&mut stage, 600);
        assert_eq!(alleged(&stage, other), 1);
        assert_eq!(stage.cancel_offer(own, "r").unwrap().unwrap().state, Cancelled);
        let told = stage.offer_changes(other, Offset::ZERO).unwrap();
        assert_eq!(Vec::from_iter(told.iter().map(|it| it.is_withdrawn)), [false, true]);
        make(&mut stage, [offer("r", second)]);
        assert_eq!((stage.offer(other, "r").state, alleged(&stage, other)), (Unmatched, 0));
    }
}

#[test]
fn a_matched_offer_is_held_by_one_request_and_cancelled_by_two() {
    for [(first, ours), (second, theirs)] in [[("a", "s"), ("b", "p")], [("b", "p"), ("a", "s")]] {
        let mut stage = market("10 BOND", "1 EUR");
        make(&mut stage, [offer("s", SALE), offer("p", PURCHASE)]);
        let trade = stage.changes(first).pop().unwrap().key;
        let bypass = stage.cancel(first, &format!("b/{}", trade.id));
        assert_eq!(bypass.unwrap_err().code, Code::InvalidRequest);
        assert!(stage.cancel_offer(first, ours).unwrap().unwrap().is_cancel_requested);
        stage.fund("b", "94 EUR");
        pass(&mut stage, 1000);
        assert_eq!(states(&stage), [Pending; 2]);
        assert!(
            stage
                .offer(second, theirs)
                .waiting_for
                .contains(&Obstacle::CancelRequested(party(first)))
        );

        let mut lifted = stage.fork();
        lifted.amend_offer(first, ours, hold(false)).unwrap();
        pass(&mut lifted, 1000);
        assert_eq!(states(&lifted), [Settled; 2]);
        assert_eq!(lifted.cancel_offer(second, theirs).unwrap_err().code, Code::TooLate);

        stage.cancel_offer(second, theirs).unwrap();
        assert_eq!((states(&stage), stage.balance("a", "BOND", "a")), ([Cancelled; 2], 10));
    }
}

#[test]
fn a_request_that_was_withdrawn_does_not_count_towards_a_cancellation() {
    let mut stage = market("1 BOND", "95 EUR");
    make(&mut stage, [offer("s", SALE), offer("p", PURCHASE)]);
    stage.cancel_offer("a", "s").unwrap();
    stage.amend_offer("a", "s", hold(false)).unwrap();
    stage.cancel_offer("b", "p").unwrap();
    assert_eq!(states(&stage), [Pending; 2]);
}

#[test]
fn a_cancellation_that_reached_one_node_alone_leaves_the_other_offer_free_for_a_twin() {
    let mut stage = market("10 BOND", "95 EUR");
    make(&mut stage, [offer("s", SALE)]);
    stage.have_no_room_for(&["b"]);
    assert_eq!(stage.cancel_offer("a", "s").unwrap().unwrap().state, Cancelled);
    stage.have_no_room_for(&[]);
    make(&mut stage, [offer("p", PURCHASE)]);
    assert!(stage.changes("b").iter().any(|it| it.state == InFlight));
    pass(&mut stage, 1500);
    assert_eq!(states(&stage), [Cancelled, Unmatched]);
    make(&mut stage, [offer("twin", SALE)]);
    assert_eq!(states(&stage), [Cancelled, Settled]);
}

#[test]
fn a_receiver_that_cancels_or_expires_before_the_match_binds_leaves_the_delivery_free_for_a_twin() {
    for cancels in [true, false] {
        let mut stage = market("10 BOND", "95 EUR");
        stage.keep_back("b", "a");
        let settle_by = stage.now().plus(Duration::from_millis(300));
        make(&mut stage, [offer("s", SALE), Offer { settle_by, ..offer("p", PURCHASE) }]);
        match cancels {
            true => _ = stage.cancel_offer("b", "p").unwrap(),
            false => pass(&mut stage, 400),
        }
        stage.let_through("b");
        pass(&mut stage, 1500);
        assert_eq!(states(&stage), [Unmatched, if cancels { Cancelled } else { Expired }]);
        make(&mut stage, [offer("twin", PURCHASE)]);
        assert_eq!((stage.offer("a", "s").state, stage.balance("b", "BOND", "b")), (Settled, 10));
    }
}

#[test]
fn a_match_binds_and_shows_while_an_issuer_is_silent() {
    let mut stage = market("10 BOND", "95 EUR");
    stage.silence("mint", true);
    make(&mut stage, [offer("s", SALE), offer("p", PURCHASE)]);
    pass(&mut stage, 1000);
    assert_eq!(states(&stage), [Pending; 2]);
}

/// The node of `b` sends it before it has read the `sale`, and alleges the old deadline before it has read it back.
fn extend_unaware_of(stage: &mut Stage, sale: Offer) {
    stage.pause("b");
    make(stage, [sale]);
    let offered_by = stage.now();
    stage
        .amend_offer("b", "p", Amendment { settle_by: Some(Offset::MAX), ..Amendment::default() })
        .unwrap();
    stage.delay("b");
    stage.read("b", offered_by);
}

/// The extension is made while the first allegement is on its way, and its node is then away beyond the old deadline.
#[test]
fn an_offer_whose_extension_came_too_late_for_its_counterparty_is_told_of_the_expiry() {
    let mut stage = market("10 BOND", "95 EUR");
    let settle_by = stage.now().plus(Duration::from_secs(3));
    make(&mut stage, [Offer { settle_by, ..offer("p", PURCHASE) }]);
    extend_unaware_of(&mut stage, held(offer("s", SALE)));
    stage.pause("b");
    stage.let_through("b");
    pass(&mut stage, 4000);
    stage.wake("b");
    pass(&mut stage, 2000);
    assert_eq!(stage.offer("b", "p").settle_by, settle_by);
    assert_eq!(states(&stage), [Expired; 2]);
}

#[test]
fn offers_wait_for_their_date_and_for_both_holds_and_outlive_a_deadline_that_both_extend() {
    let mut stage = market("10 BOND", "95 EUR");
    let [date, settle_by] = [1, 3].map(|it| stage.now().plus(Duration::from_secs(it)));
    for mut offer in [offer("s", SALE), offer("p", PURCHASE)] {
        offer.controls.settle_from = Some(date);
        make(&mut stage, [Offer { settle_by, ..offer }]);
    }
    assert_eq!(stage.offer("b", "p").waiting_for, [Obstacle::Date(date)]);
    let mut undisturbed = stage.fork();
    pass(&mut undisturbed, 1200);
    assert_eq!(states(&undisturbed), [Settled; 2]);

    let extension = Amendment { settle_by: Some(Offset::MAX), ..hold(true) };
    stage.amend_offer("a", "s", extension).unwrap();
    let mut one_sided = stage.fork();
    pass(&mut one_sided, 5000);
    assert_eq!(states(&one_sided), [Expired; 2]);

    let stale = Amendment { if_revision: Some(7), ..extension };
    assert_eq!(stage.amend_offer("b", "p", stale).unwrap_err().code, Code::IdConflict);
    stage.amend_offer("b", "p", extension).unwrap();
    stage.amend_offer("a", "s", hold(false)).unwrap();
    pass(&mut stage, 5000);
    assert_eq!(states(&stage), [Pending; 2]);
    stage.amend_offer("b", "p", hold(false)).unwrap();
    pass(&mut stage, 200);
    assert_eq!(states(&stage), [Settled; 2]);
}

#[test]
fn two_parties_of_one_node_match_cancel_and_settle_in_parts() {
    let mut stage = Stage::default();
    stage.govern(&Change::AddParty { party: party("a2"), host: "a".into() }).unwrap();
    stage.fund("a", "4 BOND");
    stage.fund("a2", "95 EUR");
    for reference in ["cancelled", "kept"] {
        let texts = ["a delivers a2 10 BOND for 95 EUR", "a2 receives a 10 BOND for 95 EUR"];
        make(&mut stage, texts.map(|text| in_parts(1, offer(reference, text))));
    }
    assert_eq!(stage.cancel_offer("a", "cancelled").unwrap().unwrap().state, Pending);
    assert_eq!(stage.cancel_offer("a2", "cancelled").unwrap().unwrap().state, Cancelled);
    pass(&mut stage, 2200);
    assert_eq!(
        (stage.offer("a", "cancelled").state, stage.offer("a2", "kept").settled_cash),
        (Cancelled, 38)
    );
}

#[test]
fn a_short_deliverer_settles_in_parts_that_add_up_exactly_across_wiped_disks() {
    let mut stage = market("3 BOND", "95 EUR");
    make(&mut stage, [in_parts(2, offer("s", SALE)), in_parts(3, offer("p", PURCHASE))]);
    pass(&mut stage, 1900);
    assert_eq!(stage.offer("b", "p").settled_quantity, 0);
    pass(&mut stage, 200);
    for (more, settled) in [("2 BOND", (3, 28)), ("4 BOND", (9, 85)), ("5 BOND", (10, 95))] {
        ["a", "b"].into_iter().for_each(|node| stage.restart(node, Default::default()));
        stage.fund("a", more);
        pass(&mut stage, 2500);
        for it in [stage.offer("a", "s"), stage.offer("b", "p")] {
            assert_eq!((it.settled_quantity, it.settled_cash), settled);
        }
    }
    let ids = Vec::from_iter(stage.offer("a", "s").settlements.iter().map(|it| it.id.to_string()));
    assert_eq!(ids[1..], [format!("{}.2", ids[0]), format!("{}.3", ids[0])]);
    assert_eq!((states(&stage), stage.balance("a", "EUR", "mint")), ([Settled; 2], 95));
}

#[test]
fn a_stream_shows_an_offer_as_it_stood_at_each_change_however_late_it_is_read() {
    let steps: [fn(&mut Stage); 6] = [
        |it| {
            make(
                it,
                [Offer {
                    tolerance: 2,
                    ..in_parts(2, offer("p", "b receives a 10 BOND for 94 EUR"))
                }],
            )
        },
        |it| make(it, [in_parts(2, offer("s", SALE))]),
        |it| _ = it.cancel_offer("b", "p").unwrap(),
        |it| {
            let settle_by = Some(it.now().plus(Duration::from_secs(100)));
            it.amend_offer("b", "p", Amendment { settle_by, ..hold(false) }).unwrap();
        },
        |it| it.fund("a", "4 BOND"),
        |it| it.fund("a", "3 BOND"),
    ];
    let (mut stage, mut shown) = (market("3 BOND", "95 EUR"), Vec::new());
    for step in steps {
        step(&mut stage);
        pass(&mut stage, 2500);
        let changes = stage.offer_changes("b", Offset::ZERO).unwrap();
        assert!(changes.len() > shown.len() && changes.starts_with(&shown));
        let (last, now) = (changes.last().unwrap(), stage.offer("b", "p"));
        let terms = |it: &OfferStatus| (it.terms.clone(), it.settle_by, it.controls, it.state);
        assert_eq!((terms(last), &last.settlements), (terms(&now), &now.settlements));
        shown = changes;
    }
    let mut settled = Vec::from_iter(
        shown.iter().map(|it| (it.settled_quantity, it.settled_cash, it.settlements.len())),
    );
    settled.dedup();
    assert_eq!(settled, [(0, 0, 0), (3, 28, 1), (7, 66, 2), (10, 95, 3)]);
}

#[test]
fn nothing_settles_in_part_unless_both_allow_it_and_the_part_has_some_cash() {
    let cheap = ["a delivers b 10 BOND for 2 EUR", "b receives a 10 BOND for 2 EUR"];
    for (least, [sale, purchase]) in
        [([1, 0], [SALE, PURCHASE]), ([0, 1], [SALE, PURCHASE]), ([1, 1], cheap)]
    {
        let mut stage = market("4 BOND", "95 EUR");
        make(
            &mut stage,
            [in_parts(least[0], offer("s", sale)), in_parts(least[1], offer("p", purchase))],
        );
        pass(&mut stage, 5000);
        assert_eq!(states(&stage), [Pending; 2]);
        assert!(stage.changes("b").iter().all(|it| it.state != InFlight));
    }
}

#[test]
fn a_hostile_receiver_gets_the_securities_only_on_the_offers_terms_and_only_once() {
    let mut stage = market("20 BOND", "1 EUR");
    make(&mut stage, [offer("s", "a delivers mallory 10 BOND for 95 JUNK")]);
    let attempt = |stage: &mut Stage, cash| {
        let (target, now) = (target(stage), stage.now());
        let (released, side) = (&target.releases.last().unwrap().0, target.side(1, (10, cash)));
        let messages =
            [stage.hostile().confirm(&target), stage.hostile().attempt(released, &side, now)];
        messages.into_iter().for_each(|it| _ = stage.send(member("mallory"), it));
        pass(stage, 2000);
        stage.balance("a", "BOND", "registrar")
    };
    assert_eq!([attempt(&mut stage, 94), attempt(&mut stage, 0)], [20, 20]);
    stage.cancel_offer("a", "s").unwrap();
    assert_eq!(attempt(&mut stage, 95), 20);
    stage.amend_offer("a", "s", hold(false)).unwrap();
    assert_eq!([attempt(&mut stage, 95), attempt(&mut stage, 95)], [10, 10]);
}

#[test]
fn a_hostile_deliverer_is_paid_only_for_what_it_delivers_in_parts_that_are_large_enough() {
    let mut stage = market("1 BOND", "500 EUR");
    make(&mut stage, [in_parts(4, offer("p", "b receives mallory 10 JUNK for 95 EUR"))]);
    pass(&mut stage, 600);
    let target = target(&mut stage);
    let messages =
        [stage.hostile().advise(&target, Stance::Firm, 0), stage.hostile().confirm(&target)];
    messages.into_iter().for_each(|it| _ = stage.send(member("mallory"), it));
    for (part, quantity, announced, paid) in [
        (1, 3, 3, 0),
        (1, 4, 10, 0),
        (1, 11, 11, 0),
        (1, 4, 4, 38),
        (1, 4, 4, 38),
        (2, 6, 6, 95),
        (3, 4, 4, 95),
    ] {
        let (side, now) = (target.side(part, (quantity, 1)), stage.now());
        let release = stage.hostile().release(&target, &side, announced, now);
        stage.send(member("mallory"), release);
        pass(&mut stage, 2000);
        assert_eq!(stage.balance("b", "EUR", "mint"), 500 - paid, "{part} {quantity} {announced}");
    }
}

#[test]
fn a_member_cannot_fill_a_node_with_alleged_offers_and_one_that_matches_needs_no_room() {
    let mut stage = market("1 BOND", "95 EUR");
    make(&mut stage, [held(offer("p", "b receives mallory 10 JUNK for 95 EUR"))]);
    pass(&mut stage, 600);
    let mut target = target(&mut stage);
    let messages = Vec::from_iter((0..17_000u128).map(|number| {
        target.advice.id = OfferId(number.to_be_bytes());
        let advice = stage.hostile().advise(&target, Stance::Firm, 1);
        stream::Submission { once: None, ..advice }
    }));
    stage.send_all(member("mallory"), messages);
    assert_eq!(alleged(&stage, "b"), 16_384);
    let messages =
        [stage.hostile().advise(&target, Stance::Firm, 0), stage.hostile().confirm(&target)];
    stage.send_all(member("mallory"), messages);
    assert_eq!(stage.offer("b", "p").state, Pending);
}

#[test]
fn deliveries_that_found_no_room_are_matched_as_soon_as_the_receiver_offers_the_other_side() {
    let mut stage = market("30 BOND", "285 EUR");
    stage.make_offers((0..16_384).map(|it| held(offer(&it.to_string(), "a delivers b 1 BOND"))));
    stage.make_offers(["x", "y", "z"].map(|it| offer(it, SALE)));
    assert_eq!(alleged(&stage, "b"), 16_384);
    stage.make_offers(["x", "y", "z"].map(|it| offer(it, PURCHASE)));
    pass(&mut stage, 200);
    assert_eq!(stage.balance("b", "BOND", "b"), 30);
}

#[test]
fn a_member_can_neither_make_nor_allege_an_offer_in_the_name_of_anothers_party() {
    let mut stage = market("10 BOND", "95 EUR");
    make(&mut stage, [offer("s", "a delivers mallory 10 BOND for 95 JUNK")]);
    let mut target = target(&mut stage);
    let (gift, id) = (offer("forged", "a delivers mallory 10 BOND"), OfferId([7; 16]));
    let made = stage
        .hostile()
        .tell(&target, [OfferNotice::Made { offer: gift, id, release: None }.into()]);
    target.advice.terms = offer("p", "a receives c 10 BOND").terms;
    let advised = stage.hostile().advise(&target, Stance::Firm, 0);
    stage.send_all(member("mallory"), [made, advised]);
    assert_eq!(stage.offers("a", OfferFilter::default()).len(), 1);
}

#[test]
fn of_two_offers_that_race_under_one_reference_the_first_stands() {
    let mut stage = market("10 BOND", "95 EUR");
    stage.make_offers([offer("p", PURCHASE), offer("p", "b receives a 1 BOND")]);
    let offers = stage.offers("b", OfferFilter::default());
    assert_eq!(Vec::from_iter(offers.iter().map(|it| it.terms.quantity.get())), [10]);
}

/// The first call sleeps through its own release and the hold after it, as at a replica that lags.
#[test]
fn one_release_of_an_offer_lifts_one_hold() {
    let mut stage = market("10 BOND", "95 EUR");
    make(&mut stage, [held(offer("s", SALE))]);
    let release = participant::ChangeOffer::amend(party("a"), "s".parse().unwrap(), hold(false));
    let mut call = participant::PendingCommand::new(release.tied(stage.tie()), Duration::ZERO);
    stage.poll_at(member("a"), &mut call, Duration::ZERO).unwrap();
    pass(&mut stage, 100);
    stage.amend_offer("a", "s", Amendment { if_revision: Some(1), ..hold(true) }).unwrap();
    let polled = stage.poll_at(member("a"), &mut call, Duration::ZERO).unwrap();
    assert!(matches!(polled, participant::Poll::Ready(status) if status.controls.is_held));
}

#[test]
fn a_part_that_had_to_queue_for_its_priority_or_the_opening_is_still_delivered() {
    for (priority, is_dated) in [(Priority::Normal, true), (Priority::High, false)] {
        let mut stage = market("1 BOND", "95 EUR");
        let [start, opening, close] =
            [0, 8, 99].map(|it| stage.now().plus(Duration::from_secs(it)));
        stage.set_calendar(&[[opening, close, close]]).unwrap();
        for mut offer in [offer("s", SALE), offer("p", PURCHASE)] {
            offer.controls.priority = priority;
            offer.controls.settle_from = is_dated.then_some(start);
            make(&mut stage, [in_parts(2, offer)]);
        }
        pass(&mut stage, 3000);
        stage.amend_offer("b", "p", hold(true)).unwrap();
        pass(&mut stage, 1000);
        stage.fund("a", "5 BOND");
        stage.amend_offer("b", "p", hold(false)).unwrap();
        pass(&mut stage, 8000);
        assert_eq!(stage.offer("b", "p").settled_quantity, 6, "{priority}");
    }
}

#[test]
fn offers_for_one_date_match_and_repeat_although_its_opening_has_moved_between_them() {
    let orders = [[("s", SALE), ("p", PURCHASE)], [("p", PURCHASE), ("s", SALE)]];
    for (sides, given) in orders.into_iter().flat_map(|it| [10, 11].map(|given| (it, given))) {
        let mut stage = market("10 BOND", "95 EUR");
        let start = stage.now();
        let at = |seconds| start.plus(Duration::from_secs(seconds));
        let dated = |side: usize, day| {
            let mut offer = offer(sides[side].0, sides[side].1);
            offer.controls.settle_on = Some(ledger::Date::constant(2031, 3, day));
            Offer { settle_by: at(60), ..offer }
        };
        let days = |opening| [[at(opening), at(20), at(20)], [at(30), at(99), at(99)]];
        stage.set_calendar(&days(3)).unwrap();
        make(&mut stage, [dated(0, 10)]);
        for opening in [2, 4] {
            stage.set_calendar(&days(opening)).unwrap();
        }
        make(&mut stage, [dated(1, given), dated(0, 10)]);
        assert_eq!(stage.make_offer(dated(0, 11)).unwrap_err().code, Code::IdConflict);
        pass(&mut stage, 7000);
        let expected = if given == 11 { Unmatched } else { Settled };
        assert_eq!(states(&stage), [expected; 2], "{sides:?} {given}");
    }
}

#[test]
fn a_deliverer_that_alleges_many_offers_under_one_trade_id_ends_neither_of_the_receivers() {
    let mut stage = market("1 BOND", "500 EUR");
    let purchase = |reference| held(offer(reference, "b receives mallory 10 JUNK for 95 EUR"));
    make(&mut stage, [purchase("seen")]);
    pass(&mut stage, 600);
    let mut target = target(&mut stage);
    stage.cancel_offer("b", "seen").unwrap();
    let mut allege = |stage: &mut Stage, id| {
        target.advice.id = OfferId([id; 16]);
        let messages =
            [stage.hostile().advise(&target, Stance::Firm, 0), stage.hostile().confirm(&target)];
        stage.send_all(member("mallory"), messages);
    };
    (1..=2).for_each(|id| allege(&mut stage, id));
    make(&mut stage, ["p", "q"].map(purchase));
    pass(&mut stage, 3000);
    (3..110).for_each(|id| allege(&mut stage, id));
    assert_eq!(["p", "q"].map(|it| stage.offer("b", it).state), [Pending, Unmatched]);
}

#[test]
fn a_second_offer_under_a_reference_is_not_filed_even_if_the_sequencer_takes_it() {
    let mut stage = market("20 BOND", "190 EUR");
    make(&mut stage, [offer("s", SALE), offer("twin", SALE), offer("p", PURCHASE)]);
    let (b, id) = (member("b"), OfferId([7; 16]));
    let notice = OfferNotice::Made { offer: offer("p", PURCHASE), id, release: None }.into();
    let again = Notice::submission([(b, notice)], DedupKey(id.0), Offset::MAX, &stage.keyring(b));
    stage.send(b, again.unwrap()).unwrap();
    assert_eq!((stage.balance("b", "BOND", "b"), stage.offer("a", "twin").state), (10, Unmatched));
}

#[test]
fn a_high_priority_that_has_had_its_turn_releases_again_after_a_rotation() {
    let mut stage = market("4 BOND", "1 EUR");
    let mut sale = offer("s", SALE);
    sale.controls.priority = Priority::High;
    make(&mut stage, [sale, offer("p", PURCHASE)].map(|it| in_parts(2, it)));
    pass(&mut stage, 3000);
    stage.rotate_keys("b");
    pass(&mut stage, 1000);
    stage.fund("b", "94 EUR");
    pass(&mut stage, 3000);
    assert_eq!(stage.offer("b", "p").settled_quantity, 4);
}

fn extension() -> Amendment {
    Amendment { settle_by: Some(Offset::MAX), ..Amendment::default() }
}

fn lasting(stage: &Stage, millis: u64, offer: Offer) -> Offer {
    Offer { settle_by: stage.now().plus(Duration::from_millis(millis)), ..offer }
}

/// A market in which `b` has room for so many more of the offers of `a`.
fn crowded_market(room: u32) -> Stage {
    let mut stage = market("1000 BOND", "10000 EUR");
    let allowance = OfferAllowance { kept: 16_384 - room, ..Default::default() };
    let disk = stage.altered_disk("b", |db| OFFER_ALLOWANCES.put(db, &member("a"), &allowance));
    stage.restart("b", disk);
    stage
}

#[test]
fn no_part_settles_once_the_deliverer_has_the_whole() {
    for (cash, settled) in [("39 EUR", (0, 0)), ("94 EUR", (10, 1))] {
        let mut stage = market("3 BOND", "1 EUR");
        make(&mut stage, [offer("s", SALE), offer("p", PURCHASE)].map(|it| in_parts(1, it)));
        pass(&mut stage, 3000);
        stage.fund("a", "7 BOND");
        stage.fund("b", cash);
        pass(&mut stage, 3000);
        let status = stage.offer("b", "p");
        assert_eq!((status.settled_quantity, status.settlements.len()), settled);
    }
}

#[test]
fn a_deliverer_that_has_spent_some_of_what_it_released_delivers_the_rest() {
    for (bonds, spent) in [("10 BOND", "a pays c 6 BOND"), ("7 BOND", "a pays c 3 BOND")] {
        let mut stage = market(bonds, "38 EUR");
        stage.trust("c", "a", Amount::MAX);
        make(&mut stage, [offer("s", SALE), offer("p", PURCHASE)].map(|it| in_parts(1, it)));
        pass(&mut stage, 3000);
        let sent = stage.log.len();
        pass(&mut stage, 4000);
        assert_eq!(stage.log.len(), sent, "a release that is still good is not made again");
        stage.submit(&trade("a/away", spent)).unwrap();
        pass(&mut stage, 3000);
        assert_eq!(stage.offer("b", "p").settled_quantity, 4, "{bonds}");
    }
}

#[test]
fn an_offer_to_receive_that_shows_as_unmatched_is_cancelled_while_the_deliverer_is_away() {
    let mut stage = market("1 BOND", "95 EUR");
    make(&mut stage, [offer("s", SALE)]);
    stage.pause("a");
    make(&mut stage, [offer("p", PURCHASE)]);
    pass(&mut stage, 1000);
    assert_eq!(stage.offer("b", "p").state, Unmatched);
    assert_eq!(stage.cancel_offer("b", "p").unwrap().unwrap().state, Cancelled);
    stage.wake("a");
    pass(&mut stage, 1000);
    assert_eq!((states(&stage), alleged(&stage, "b")), ([Unmatched, Cancelled], 1));
}

#[test]
fn an_offer_to_deliver_that_an_aborted_attempt_has_bound_shows_as_pending() {
    let mut stage = market("10 BOND", "95 EUR");
    stage.govern(&Change::DecisionTimeout(Duration::from_secs(1))).unwrap();
    stage.pause("mint");
    make(&mut stage, [offer("s", SALE), offer("p", PURCHASE)]);
    stage.pause("b");
    pass(&mut stage, 2000);
    assert_eq!(stage.offer_changes("a", Offset::ZERO).unwrap().pop().unwrap().state, Pending);
    assert_eq!(stage.cancel_offer("a", "s").unwrap().unwrap().state, Pending);
}

#[test]
fn no_call_takes_the_id_of_an_offers_next_part_and_the_counterparty_hears_if_one_did() {
    let mut stage = market("3 BOND", "95 EUR");
    make(&mut stage, [offer("s", SALE), offer("p", PURCHASE)].map(|it| in_parts(1, it)));
    let next = format!("b/{}.2", stage.changes("b").pop().unwrap().key.id);
    let (hour, other) = (Some(Duration::from_secs(3600)), trade(&next, "b pays c 1 EUR"));
    let answers = [
        stage.instruct_within(hour, "b", other.clone()),
        stage.coordinate_within(hour, &next, &["b", "c"]),
        stage.submit(&other),
    ];
    assert_eq!(
        answers.map(|it| it.map_err(|it| it.code)),
        [const { Err(Code::InvalidRequest) }; 3]
    );
    stage.instruct_within(hour, "b", trade("b/offer-17.2", "b pays c 1 JUNK")).unwrap();

    // An earlier release took such a call.
    let instruction =
        Instruction { party: party("b"), key: other.key, legs: other.legs, sides: None };
    let (b, term) = (member("b"), Term::SettleBy(Offset::MAX));
    let notice = Notice::Instruction { instruction, term, release: None };
    let taken =
        Notice::submission([(b, notice)], DedupKey([7; 16]), Offset::MAX, &stage.keyring(b));
    stage.send(b, taken.unwrap()).unwrap();
    pass(&mut stage, 3000);
    assert_eq!(states(&stage), [Pending, InstructionState::Failed(Code::IdConflict)]);
    assert_eq!(stage.cancel_offer("a", "s").unwrap().unwrap().state, Cancelled);
}

#[test]
fn an_extension_that_crosses_the_match_reaches_the_counterparty_while_an_issuer_is_silent() {
    let mut stage = market("10 BOND", "95 EUR");
    stage.silence("mint", true);
    let purchase = lasting(&stage, 3000, offer("p", PURCHASE));
    make(&mut stage, [purchase]);
    extend_unaware_of(&mut stage, offer("s", SALE));
    stage.wake("b");
    stage.let_through("b");
    // The stage has dropped the call, which would now send the extension again.
    let extension = Amendment { settle_by: Some(Offset::MAX), ..Amendment::default() };
    assert_eq!(stage.amend_offer("b", "p", extension).unwrap().unwrap().settle_by, Offset::MAX);
    pass(&mut stage, 5000);
    stage.silence("mint", false);
    pass(&mut stage, 2000);
    assert_eq!(states(&stage), [Settled; 2]);
}

/// The receiver's node pairs the two as it catches up, and its withdrawal is out of date before it is sent.
#[test]
fn a_delivery_that_was_extended_while_the_receiver_was_away_matches_its_next_offer() {
    for extended_after in [0, 1500] {
        let mut stage = market("10 BOND", "95 EUR");
        stage.make_offer(lasting(&stage, 1000, offer("first", PURCHASE))).unwrap();
        stage.pause("b");
        stage.make_offer(lasting(&stage, 2000, offer("s", SALE))).unwrap();
        pass(&mut stage, extended_after);
        stage.amend_offer("a", "s", extension()).unwrap().unwrap();
        pass(&mut stage, 3000);
        stage.wake("b");
        pass(&mut stage, 1000);
        make(&mut stage, [offer("p", PURCHASE)]);
        pass(&mut stage, 1000);
        assert_eq!(states(&stage), [Settled; 2], "{extended_after}");
    }
}

#[test]
fn an_offer_outlasts_any_number_of_honest_ones_that_ended_while_its_node_was_away() {
    for cancels in [false, true] {
        let mut stage = market("10 BOND", "95 EUR");
        make(&mut stage, [offer("p", PURCHASE)]);
        stage.pause("b");
        for reference in (0..110).map(|it| it.to_string()) {
            stage.make_offer(lasting(&stage, 150, offer(&reference, SALE))).unwrap();
            match cancels {
                true => _ = stage.cancel_offer("a", &reference).unwrap(),
                false => pass(&mut stage, 200),
            }
        }
        make(&mut stage, [offer("s", SALE)]);
        stage.wake("b");
        pass(&mut stage, 1000);
        assert_eq!(states(&stage), [Settled; 2], "{cancels}");
    }
}

#[test]
fn matches_that_come_to_nothing_end_an_offer_once_they_have_used_up_the_days_allowance() {
    let mut stage = market("1 BOND", "95 EUR");
    let allowance = OfferAllowance { unanswered: (0, 65_536 - 10), ..Default::default() };
    let disk = stage.altered_disk("b", |db| OFFER_ALLOWANCES.put(db, &member("a"), &allowance));
    stage.restart("b", disk);
    make(&mut stage, [offer("p", PURCHASE)]);
    let failed = InstructionState::Failed(Code::InstructionMismatch);
    for (references, state) in [(0..109, Unmatched), (109..110, failed)] {
        stage.pause("b");
        for reference in references.map(|it| it.to_string()) {
            make(&mut stage, [offer(&reference, SALE)]);
            stage.cancel_offer("a", &reference).unwrap();
        }
        stage.wake("b");
        assert_eq!(stage.offer("b", "p").state, state);
    }
}

#[test]
fn the_closest_amount_is_matched_although_its_offer_found_no_room() {
    let mut stage = crowded_market(2);
    let sale = |cash| offer(&format!("{cash}"), &format!("a delivers b 10 BOND for {cash} EUR"));
    make(&mut stage, [93, 80, 95].map(sale));
    for (cash, paid) in [(95, 95), (93, 93), (81, 80)] {
        let purchase = offer(&format!("{cash}"), &format!("b receives a 10 BOND for {cash} EUR"));
        make(&mut stage, [Offer { tolerance: 2, ..purchase }]);
        pass(&mut stage, 200);
        assert_eq!(stage.offer("b", &format!("{cash}")).settled_cash, paid);
    }
}

/// Each question is answered with the oldest, since the deliverer has yet to hear that this one is paired.
#[test]
fn identical_deliveries_that_found_no_room_all_match_although_their_answers_collide() {
    let mut stage = crowded_market(0);
    let all = |text| (0..40).map(move |it| held(offer(&it.to_string(), text)));
    stage.make_offers(all(SALE));
    ["a", "b"].into_iter().for_each(|node| stage.pause(node));
    let before = stage.now();
    stage.make_offers(all(PURCHASE));
    for made_at in before.0 + 1..=stage.now().0 {
        stage.read("b", Offset(made_at));
        (0..2).for_each(|_| stage.read("a", stage.now()));
    }
    ["a", "b"].into_iter().for_each(|node| stage.wake(node));
    pass(&mut stage, 500);
    let matched = stage.offers("b", OfferFilter { state: Some(Pending), ..Default::default() });
    assert_eq!(matched.len(), 40);
}

/// Bug 4003.
#[test]
fn an_offer_to_deliver_outlives_one_to_receive_that_expired_without_its_answer() {
    for is_down in [true, false] {
        let mut stage = market("10 BOND", "95 EUR");
        make(&mut stage, [offer("s", SALE)]);
        if is_down {
            stage.pause("a")
        } else {
            stage.delay("a")
        }
        let settle_by = stage.now().plus(Duration::from_secs(3));
        make(&mut stage, [held(Offer { settle_by, ..offer("first", PURCHASE) })]);
        pass(&mut stage, 2000);
        assert_eq!(stage.offer("b", "first").state, Unmatched);
        pass(&mut stage, 2000);
        make(&mut stage, [offer("p", PURCHASE)]);
        stage.wake("a");
        stage.let_through("a");
        pass(&mut stage, 2000);
        assert_eq!(states(&stage), [Settled; 2]);
    }
}

/// Statements go by that offset, and a close may fall anywhere.
#[test]
fn both_sides_count_a_match_from_the_same_offset() {
    let mut unequal = Vec::new();
    for case in 0..64 {
        let [has_bonds, has_cash, sale_is_held, purchase_is_held, buyer_is_first, waits] =
            std::array::from_fn(|bit| case >> bit & 1 == 1);
        let mut stage = market(
            if has_bonds { "10 BOND" } else { "1 BOND" },
            if has_cash { "95 EUR" } else { "1 EUR" },
        );
        let mut offers = [offer("s", SALE), offer("p", PURCHASE)];
        (offers[0].controls.is_held, offers[1].controls.is_held) = (sale_is_held, purchase_is_held);
        offers.rotate_left(buyer_is_first.into());
        for it in offers {
            make(&mut stage, [it]);
            pass(&mut stage, if waits { 600 } else { 0 });
        }
        pass(&mut stage, 1500);
        let [seller, buyer] = ["a", "b"].map(|side| {
            let id = stage.changes(side).pop().unwrap().key.id;
            stage.instruction(side, &format!("b/{id}")).unwrap().obligation.unmatched_until.unwrap()
        });
        assert!(seller.max(buyer) <= stage.now());
        unequal.extend(
            (seller != buyer).then(|| format!("{case:06b}: {}", buyer.0 as i64 - seller.0 as i64)),
        );
    }
    assert!(unequal.is_empty(), "{unequal:?}");
}

#[test]
fn a_note_comes_back_with_every_status_of_its_own_offer_and_the_first_stands() {
    let mut stage = Stage::default();
    let noted = |text: &str| Offer { note: text.parse().unwrap(), ..offer("s", SALE) };
    for text in ["repo desk", "another"] {
        stage.make_offer(noted(text)).unwrap();
    }
    stage.make_offer(offer("p", PURCHASE)).unwrap();
    assert_eq!(stage.offer("a", "s").note.as_str(), "repo desk");
    for (party, note) in [("a", "repo desk"), ("b", "")] {
        let changes = stage.offer_changes(party, Offset::ZERO).unwrap();
        assert!(changes.len() > 1 && changes.iter().all(|it| it.note.as_str() == note));
    }
}
