//! Netting batches that are made by hand, since `mallory` is the agent: sound ones, and every other kind.

use std::collections::BTreeSet;
use std::time::Duration;

use commit::{Ballot, Reason};
use harbourline_simulator::hostile::{Hostile, Tampering, approval_of, hide_trade};
use harbourline_simulator::stage::{NODES, key, keys, legs, member, party, trade};
use ledger::{
    Amendment, Code, Controls, Coordination, Instruction, InstructionState, MAX_ATTEMPTS, Offset,
    Outcome, Priority, Term, TradeState,
};
use seal::{BatchRelease, BatchTrade, BatchView, Change, Contribution, Release, Warrant};
use stream::Submission;

use crate::instructions::{assemble, contributions};
use crate::thieves::{alarmed, assert_in_agreement};
use crate::{HONEST, NOTHING, Scene};

const POSTPONED: Ballot = Ballot::Reject(Reason::Postponed);
const SECOND: Duration = Duration::from_secs(1);
const END: Offset = Offset(3_600_000_000);
/// `a` has 100 EUR, and the others none, so no payment can be made alone.
const RING: [(&str, &str); 3] = [
    ("a/ab", "a pays b 130 EUR"),
    ("b/bc", "b pays c 120 EUR"),
    ("registrar/ca", "c pays a 110 EUR"),
];

fn netting() -> Controls {
    Controls { netting: true, ..Controls::default() }
}

fn sides_of((name, text): (&str, &str)) -> Vec<Instruction> {
    let legs = legs(text);
    let parties = BTreeSet::from_iter(legs.iter().flat_map(|it| [&it.sender, &it.receiver]));
    let side = |party: &ledger::Party| {
        let legs = legs.iter().filter(|leg| leg.has_side(party)).cloned().collect();
        Instruction { party: party.clone(), key: key(name), legs, sides: None }
    };
    parties.into_iter().map(side).collect()
}

fn coordination(sides: &[Instruction]) -> Coordination {
    Coordination {
        key: sides[0].key.clone(),
        sides: sides.iter().map(|it| it.party.clone()).collect(),
    }
}

impl Scene {
    fn with_agent(trades: &[(&str, &str)]) -> Self {
        let mut scene = Self::new();
        scene.stage.govern(&Change::SetNettingAgent { name: "mallory".into() }).unwrap();
        scene.stage.brief_the_hostile();
        trades.iter().for_each(|it| scene.hand_in(&sides_of(*it), |_| netting()));
        scene
    }

    /// The coordinator opts in if `controls` say so for its name.
    fn hand_in(&mut self, sides: &[Instruction], controls: impl Fn(&str) -> Controls) {
        for side in sides {
            let controls = controls(side.party.as_str());
            self.stage.instruct_with(side.clone(), Term::SettleBy(END), controls).unwrap();
        }
        let netting = controls(sides[0].key.submitter.as_str()).netting;
        self.stage.coordinate_with(coordination(sides), Term::SettleBy(END), netting).unwrap();
    }

    /// Returns what the nodes of the sides and the coordinator would give the agent now.
    fn release(&mut self, sides: &[Instruction]) -> BatchTrade {
        self.release_until(sides, END)
    }

    fn release_until(&mut self, sides: &[Instruction], expiry: Offset) -> BatchTrade {
        let release =
            Release { as_of: self.stage.now(), edition: self.stage.registry.roster.edition };
        let releases = sides.iter().map(|side| {
            let keyring = self.stage.keyring(member(side.party.as_str()));
            let (directory, rng) = (&self.stage.registry.directory, &mut self.stage.rng);
            BatchRelease::new(side, expiry, release, &keyring, directory, rng).unwrap()
        });
        let (releases, key) = (releases.collect(), &sides[0].key);
        let coordinator = self.stage.keyring(member(key.submitter.as_str()));
        let everybody = NODES.map(member).into();
        let warrant = Warrant::new(key, release.as_of, &everybody, &coordinator);
        BatchTrade { releases, warrant, coordination: coordination(sides) }
    }

    fn releases(&mut self, trades: &[(&str, &str)]) -> Vec<BatchTrade> {
        trades.iter().map(|it| self.release(&sides_of(*it))).collect()
    }

    fn send_batch(&mut self, trades: &[BatchTrade]) -> Offset {
        let request = self.stage.hostile().batch(trades);
        self.send(request)
    }

    fn batch(&mut self, trades: &[(&str, &str)]) -> Offset {
        let trades = self.releases(trades);
        self.send_batch(&trades)
    }

    fn wait(&mut self, span: Duration) {
        self.stage.pass_to(self.stage.now().plus(span));
    }

    fn euros(&self) -> [u64; 3] {
        ["a", "b", "c"].map(|owner| self.stage.balance(owner, "EUR", owner))
    }

    fn life(&self, party: &str, name: &str) -> InstructionState {
        self.stage.instruction(party, name).unwrap().state
    }

    /// Each party shows its own legs of each trade as committed, and has a receipt for them.
    fn assert_settled(&mut self, trades: &[(&str, &str)]) {
        let (stage, directory) = (&self.stage, &self.stage.registry.directory);
        let keys = stage.ask(&party("c"), |it| it.public_keys()).unwrap();
        for ((name, text), asker) in trades.iter().flat_map(|it| HONEST.map(|asker| (it, asker))) {
            let (mut own, who) = (legs(text), party(asker));
            own.retain(|leg| directory.is_stakeholder(&who, leg));
            let state = stage.state(asker, name).unwrap();
            if own.is_empty() && key(name).submitter != who {
                assert_eq!(state, TradeState::Unknown, "{asker} {name}");
                continue;
            }
            let TradeState::Decided(mut update) = state else {
                panic!("{asker} {name}: {state:?}")
            };
            [&mut update.legs, &mut own].into_iter().for_each(|it| it.sort());
            assert_eq!(
                (update.outcome, update.trade_id, &update.legs),
                (Outcome::Committed, key(name).id, &own)
            );
            let receipt = stage.ask(&who, |it| it.receipt(&who, &key(name))).unwrap();
            receipt.verify(&keys).unwrap();
            assert_eq!(receipt.finality.trade.legs.len(), own.len());
            if own.iter().any(|leg| leg.has_side(&who)) {
                assert_eq!(self.life(asker, name), InstructionState::Settled);
            }
        }
        assert_in_agreement(&mut self.stage);
    }

    /// No party shows any outcome, and the ring still settles gross once `a` can pay.
    fn assert_ring_is_unharmed(mut self) {
        self.let_deadlines_pass();
        assert_eq!(self.shown(), NOTHING);
        self.stage.fund("a", "30 EUR");
        (0..3).for_each(|_| self.wait(SECOND));
        self.assert_settled(&RING);
    }
}

#[test]
fn a_ring_that_nobody_can_begin_settles_at_one_offset_with_a_receipt_for_each_trade() {
    let mut scene = Scene::with_agent(&RING);
    scene.wait(5 * SECOND);
    assert_eq!(scene.shown(), NOTHING);
    scene.batch(&RING);
    assert_eq!(scene.euros(), [80, 10, 10]);
    let offsets =
        BTreeSet::from_iter(scene.stage.updates("mint", scene.began).iter().map(|it| it.offset));
    assert_eq!(offsets.len(), 1);
    scene.assert_settled(&RING);
}

#[test]
fn each_node_is_sent_only_its_own_trades_and_the_agent_none() {
    let mut scene = Scene::with_agent(&RING);
    let at = scene.batch(&RING);
    let request = &scene.stage.log.iter().find(|it| it.timestamp == at).unwrap().submission;
    let sent = ["a", "b", "c", "mint", "registrar", "mallory"].map(|node| {
        let delivery = request.delivery_to(member(node), member("mallory"), at).unwrap();
        let (part, keyring) =
            (commit::Vouched::of(&delivery).unwrap().sealed, scene.stage.keyring(member(node)));
        let view = BatchView::decrypt(part, &keyring, &scene.stage.registry.directory).unwrap();
        assert_eq!(view.listed.is_empty(), node != "mallory");
        Vec::from_iter(view.trades.iter().map(|it| it.view.header.value.key.id.to_string()))
            .join(" ")
    });
    assert_eq!(sent, ["ab ca", "ab bc", "bc ca", "ab bc ca", "ca", ""]);
}

#[test]
fn the_largest_batch_settles_and_reads_alike_forwards_and_page_by_page_backwards() {
    let names = Vec::from_iter((0..commit::MAX_BATCH_TRADES).map(|it| format!("a/t{it}")));
    let texts = ["a pays b 500 EUR, b pays a 9 BOND", "b pays a 499 EUR, a pays b 9 BOND"];
    let trades = Vec::from_iter(names.iter().map(String::as_str).zip(texts.into_iter().cycle()));
    let (mut scene, mut batch) = (Scene::with_agent(&[]), Vec::new());
    for trade in &trades {
        let mut sides = sides_of(*trade);
        sides
            .iter_mut()
            .for_each(|it| it.sides = Some(["a", "b"].map(party).into_iter().collect()));
        scene.hand_in(&sides, |_| netting());
        batch.push(scene.release(&sides));
    }
    let at = scene.send_batch(&batch);
    scene.stage.submit(&trade("a/after", "a pays b 1 EUR")).unwrap();
    assert_eq!(scene.euros(), [83, 17, 0]);

    let forwards = scene.stage.updates("a", Offset::ZERO);
    let of_batch = forwards.iter().filter(|it| it.requested_at == at);
    assert!(of_batch.map(|it| format!("a/{}", it.trade_id)).eq(names.clone()));
    let (mut backwards, mut next) = (Vec::new(), None);
    while backwards.is_empty() || next.is_some() {
        let page =
            scene.stage.ask(&party("a"), |it| it.updates_backwards(&party("a"), next, 5)).unwrap();
        backwards.extend(page.updates);
        next = page.next;
    }
    assert!(backwards.iter().rev().eq(&forwards));
    scene.assert_settled(&trades);
}

#[test]
fn a_batch_reserves_its_net_debit_and_nobody_can_spend_its_credit_before_it_commits() {
    let mut scene = Scene::with_agent(&RING);
    scene.stage.pause("mediator");
    scene.batch(&RING);
    HONEST.into_iter().for_each(|node| scene.stage.restart(node, scene.stage.disk(node)));
    let rivals = [
        ("a/fits", "a pays b 80 EUR"),
        ("a/beyond", "a pays b 1 EUR"),
        ("a/credit", "b pays a 1 EUR"),
    ];
    rivals.iter().for_each(|(name, text)| _ = scene.stage.submit(&trade(name, text)).unwrap());
    scene.stage.wake("mediator");
    let short = Some(Outcome::Aborted(Code::InsufficientFunds));
    assert_eq!(
        rivals.map(|(name, _)| scene.stage.outcome("a", name)),
        [Some(Outcome::Committed), short, short]
    );
    assert_eq!(scene.euros(), [0, 90, 10]);
    scene.assert_settled(&RING);
}

#[test]
fn a_batch_that_is_short_net_aborts_and_a_lot_funds_nothing() {
    let lot = ("mallory/lot", "c pays a 500 EUR as L1");
    let mut scene = Scene::with_agent(&RING);
    scene.stage.fund("c", "500 EUR as L1");
    let at = scene.batch(&RING[..2]);
    assert_eq!(["a", "mint"].map(|it| scene.ballot(it, at)), [POSTPONED; 2]);
    scene.hand_in(&sides_of(lot), |_| netting());
    let at = scene.batch(&[RING[0], lot]);
    assert_eq!(["a", "mint"].map(|it| scene.ballot(it, at)), [POSTPONED; 2]);
    scene.batch(&[RING[0], lot, RING[1], RING[2]]);
    assert_eq!(scene.euros(), [580, 10, 10]);
}

#[test]
fn no_tampered_batch_commits_or_holds_up_gross_settlement() {
    for (how, victim) in
        Tampering::ALL.into_iter().flat_map(|how| ["a", "mint", "registrar"].map(|it| (how, it)))
    {
        println!("{how:?} at {victim}");
        let mut scene = Scene::with_agent(&RING);
        let trades = scene.releases(&RING);
        let request = scene.stage.hostile().tampered_batch(&trades, how, member(victim));
        let at = scene.stage.send(member("mallory"), request);
        assert_eq!(at.is_none(), how == Tampering::MediatorLeftOut);
        scene.assert_ring_is_unharmed();
    }
}

#[test]
fn a_trade_that_its_sender_could_pay_twice_cannot_be_in_a_batch_twice() {
    let payment = ("mallory/t", "a pays b 10 EUR");
    let mut scene = Scene::with_agent(&[payment]);
    scene.batch(&[payment, payment]);
    assert_eq!(scene.shown(), NOTHING);
    scene.stage.pause("mediator");
    let second = [(); 2].map(|()| scene.batch(&[payment]))[1];
    scene.stage.wake("mediator");
    let afterwards = scene.batch(&[payment]);
    for at in [second, afterwards] {
        assert_eq!(["a", "b", "mint"].map(|it| scene.ballot(it, at)), [POSTPONED; 3]);
    }
    assert_eq!(scene.euros(), [90, 10, 0]);
}

/// It is the coordinator and the only side too, so it can date its releases as late as it likes.
#[test]
fn an_issuer_lets_no_id_of_the_agents_own_settle_twice() {
    let mut scene = Scene::with_agent(&[]);
    let own = sides_of(("mallory/t", "mallory pays mallory 1 EUR"));
    let own = scene.stage.hostile().own_batch_trade(&own[0], Offset::MAX);
    scene.stage.pause("mediator");
    let twice = scene.send_batch(&[own.clone(), own.clone()]);
    assert_eq!(scene.ballot("mint", twice), Ballot::Reject(Reason::Malformed));

    let draft = scene.stage.hostile().draft(&trade("mallory/t", "a pays b 10 EUR"), END);
    let request = scene.stage.hostile().request(&draft);
    scene.send(request);
    let beside_request = scene.send_batch(&[own]);
    assert_eq!(scene.ballot("mint", beside_request), POSTPONED);
}

#[test]
fn a_release_serves_no_batch_after_its_expiry() {
    let mut scene = Scene::with_agent(&RING);
    let expiry = scene.stage.now().plus(SECOND);
    let trades = RING.map(|it| scene.release_until(&sides_of(it), expiry));
    scene.wait(SECOND);
    scene.send_batch(&trades);
    scene.assert_ring_is_unharmed();
}

#[test]
fn neither_the_mediator_nor_a_node_takes_a_batch_from_any_member_but_the_agent() {
    let mut scene = Scene::with_agent(&RING);
    scene.stage.govern(&Change::SetNettingAgent { name: "c".into() }).unwrap();
    HONEST.into_iter().for_each(|node| scene.stage.steal_keys(node));
    let at = scene.batch(&RING);
    assert_eq!(scene.stage.ballots("a", at).last(), Some(&POSTPONED));
    assert_eq!(scene.shown(), NOTHING);
}

#[test]
fn a_batch_needs_every_side_and_every_coordinator_to_have_opted_in() {
    for objector in ["c", "registrar"] {
        let mut scene = Scene::with_agent(&RING[..2]);
        scene.hand_in(&sides_of(RING[2]), |name| Controls {
            netting: name != objector,
            ..netting()
        });
        let at = scene.batch(&RING);
        assert_eq!(scene.ballot(objector, at), POSTPONED);
        scene.assert_ring_is_unharmed();
    }
}

#[test]
fn a_hold_a_cancellation_or_an_earlier_deadline_stops_a_batch_whose_releases_are_out() {
    for (objector, way) in
        ["c", "registrar"].into_iter().flat_map(|it| [(it, "hold"), (it, "cancel"), (it, "end")])
    {
        let mut scene = Scene::with_agent(&RING);
        let (trades, name, same) = (scene.releases(&RING), RING[2].0, Amendment::default());
        let settle_by = Some(scene.stage.now().plus(SECOND / 2));
        let is_done = match way {
            "hold" => scene.stage.amend(objector, name, Amendment { hold: Some(true), ..same }),
            "end" => scene.stage.amend(objector, name, Amendment { settle_by, ..same }),
            _ => scene.stage.cancel(objector, name),
        };
        assert_eq!(is_done, Ok(true));
        scene.wait(SECOND);
        let at = scene.send_batch(&trades);
        assert_eq!(scene.ballot(objector, at), POSTPONED, "{way}");
        assert_eq!(scene.shown(), NOTHING);
    }
}

#[test]
fn no_batch_settles_before_a_sides_date() {
    let mut scene = Scene::with_agent(&RING[..2]);
    let date = scene.stage.now().plus(SECOND);
    scene.hand_in(&sides_of(RING[2]), |name| Controls {
        settle_from: (name == "a").then_some(date),
        ..netting()
    });
    let at = scene.batch(&RING);
    assert_eq!(scene.ballot("a", at), POSTPONED);
    scene.wait(SECOND);
    scene.batch(&RING);
    scene.assert_settled(&RING);
}

/// The ring takes 20 EUR of `a`, which has 100. Its own payment in the ring may be of high priority too.
#[test]
fn a_batch_takes_nothing_that_a_high_priority_outside_it_needs() {
    let high = |_: &str| Controls { priority: Priority::High, ..netting() };
    for (margin, euros) in [("a pays b 80 EUR", [100, 0, 0]), ("a pays b 79 EUR", [79, 11, 10])] {
        let small = ("mallory/small", "a pays b 1 EUR");
        let mut scene = Scene::with_agent(&[RING[1], RING[2], small]);
        scene.hand_in(&sides_of(RING[0]), high);
        scene.hand_in(&sides_of(("mallory/margin", margin)), high);
        scene.wait(SECOND);
        scene.batch(&[RING[0], RING[1], RING[2], small]);
        assert_eq!(scene.euros(), euros);
    }
}

#[test]
fn a_cancellation_during_a_batch_waits_for_its_verdict() {
    for commits in [true, false] {
        let mut scene = Scene::with_agent(&RING);
        scene.stage.pause("mediator");
        scene.batch(&RING);
        assert_eq!(scene.stage.cancel("b", "a/ab"), Ok(false));
        if commits {
            scene.stage.wake("mediator")
        } else {
            scene.let_deadlines_pass()
        }
        let end = if commits { InstructionState::Settled } else { InstructionState::Cancelled };
        assert_eq!(scene.life("b", "a/ab"), end);
    }
}

#[test]
fn an_aborted_batch_uses_up_its_releases_and_counts_as_no_attempt() {
    let mut scene = Scene::with_agent(&RING);
    let old = scene.releases(&RING);
    (0..=MAX_ATTEMPTS).for_each(|_| _ = scene.batch(&RING[..2]));
    let at = scene.send_batch(&old);
    assert_eq!(["a", "mint"].map(|it| scene.ballot(it, at)), [POSTPONED; 2]);
    assert_eq!(scene.stage.instruction("a", "a/ab").unwrap().attempts, []);
    scene.batch(&RING);
    assert_eq!(scene.stage.instruction("a", "a/ab").unwrap().attempts.len(), 1);
    scene.assert_settled(&RING);
}

#[test]
fn a_release_for_a_batch_serves_in_no_attempt_nor_the_other_way_round() {
    let payment @ (name, _) = ("mallory/t", "a pays b 10 EUR");
    let mut scene = Scene::with_agent(&[payment]);
    let mut trade = scene.releases(&[payment]).remove(0);
    let as_attempt = assemble(&mut scene, name, &trade.contributions());
    for (release, gross) in trade.releases.iter_mut().zip(contributions(&scene, name)) {
        release.contribution = gross;
    }
    let as_batch = scene.send_batch(&[trade]);
    assert_eq!(
        [as_attempt, as_batch].map(|at| scene.ballot("mint", at)),
        [Ballot::Reject(Reason::Malformed); 2]
    );
}

#[test]
fn an_attempt_that_crosses_a_batch_leaves_one_settlement_whichever_way_the_batch_ends() {
    for (commits, victim) in
        [(true, "mallory"), (false, "mallory"), (false, "a"), (false, "c"), (false, "mint")]
    {
        let payment = ("c/t", "a pays b 10 EUR");
        let mut scene = Scene::with_agent(&[]);
        scene.stage.keep_back("c", "mediator");
        scene.hand_in(&sides_of(payment), |_| netting());
        scene.stage.pause("mediator");
        let trades = scene.releases(&[payment]);
        let mut request = scene.stage.hostile().batch(&trades);
        match victim {
            _ if commits => {}
            "mallory" => withhold_own_vote(&mut scene, &mut request),
            _ => request.parts.retain(|(to, _)| *to != member(victim)),
        }
        let at = scene.send(request);
        scene.stage.let_through("c");
        scene.stage.wake("mediator");
        (0..4).for_each(|_| scene.wait(SECOND));
        assert_eq!(scene.shown().len(), 4, "without {victim}");
        assert_eq!(scene.stage.updates("mint", scene.began)[0].requested_at == at, commits);
        scene.assert_settled(&[payment]);
    }
}

/// The coordinator's node sees no leg, and the true sides are not asked.
#[test]
fn an_agent_cannot_make_a_coordinator_believe_that_its_trade_has_settled() {
    for keeps_endorsements in [false, true] {
        let mut scene = Scene::with_agent(&RING);
        let trades = scene.releases(&[(RING[2].0, "mallory issues mallory 1 JUNK"), RING[2]]);
        let mut draft = scene.stage.hostile().batch_draft(&trades[..1]);
        if keeps_endorsements {
            draft.views.get_mut(&member("registrar")).unwrap().trades[0].outlines =
                trades[1].releases.clone();
        }
        let request = scene.stage.hostile().batch_request(&draft);
        scene.send(request);
        scene.assert_ring_is_unharmed();
    }
}

#[test]
fn an_agent_cannot_forge_a_sides_endorsement() {
    let mut scene = Scene::with_agent(&RING);
    let mut trades = scene.releases(&[(RING[2].0, "mallory issues mallory 1 JUNK"), RING[2]]);
    let own = trades.remove(0).releases.remove(0).contribution;
    let of_payer = &mut trades[0].releases[1].contribution;
    (of_payer.leaves, of_payer.parcels) = (own.leaves, own.parcels);
    scene.send_batch(&trades);
    scene.assert_ring_is_unharmed();
}

#[test]
fn an_agent_cannot_hold_an_id_that_it_has_guessed_nor_twice_under_one_warrant() {
    for has_old_warrant in [false, true] {
        let mut scene = Scene::with_agent(&[]);
        let own = sides_of(("a/after", "mallory pays mallory 1 EUR"));
        let mut forged = [scene.stage.hostile().own_batch_trade(&own[0], Offset::MAX)];
        if has_old_warrant {
            forged[0].warrant = scene.release(&own).warrant;
            scene.send_batch(&forged);
        }
        let mut request = scene.stage.hostile().batch(&forged);
        request.parts.retain(|(to, _)| ["mint", "mediator"].map(member).contains(to));
        let at = scene.send(request);
        assert!(matches!(scene.ballot("mint", at), Ballot::Reject(_)));
        assert_eq!(scene.shown(), NOTHING);
        scene.assert_unharmed();
    }
}

#[test]
fn a_batch_that_stolen_keys_approved_is_applied_net() {
    let mut scene = Scene::with_agent(&RING);
    scene.stage.amend("b", "a/ab", Amendment { hold: Some(true), ..Amendment::default() }).unwrap();
    scene.stage.steal_keys("b");
    scene.batch(&RING);
    assert_eq!((alarmed(&scene.stage), scene.euros()), (vec!["b"], [80, 10, 10]));
    scene.assert_settled(&RING);
}

/// The registrar confirms only a header.
#[test]
fn a_node_gets_the_trades_of_a_batch_that_were_hidden_while_a_thief_approved() {
    for (victim, hidden) in
        [("a", &RING[2..]), ("a", &RING), ("mint", &RING[..2]), ("registrar", &RING)]
    {
        let mut scene = Scene::with_agent(&RING);
        let trades = scene.releases(&RING);
        let mut draft = scene.stage.hostile().batch_draft(&trades);
        hidden.iter().for_each(|(name, _)| hide_trade(&mut draft, &key(name), member(victim)));
        scene.stage.pause(victim);
        let request = scene.stage.hostile().batch_request(&draft);
        let (at, robbed) = (scene.send(request), member(victim));
        let thief = Hostile::new(robbed, keys(robbed), scene.stage.registry.clone(), 0);
        scene.stage.send(robbed, thief.vote(at, approval_of(&draft.blind, robbed)));
        scene.stage.wake(victim);
        assert_eq!((alarmed(&scene.stage), scene.euros()), (vec![victim], [80, 10, 10]));
        scene.assert_settled(&RING);
    }
}

/// `a` is short of 30 EUR, and never asked for the credit. An approval would show as a timeout.
#[test]
fn an_agent_cannot_measure_a_shortfall_with_a_credit_of_its_own() {
    let ballots = ["mallory pays a 29 EUR", "mallory pays a 30 EUR"].map(|credit| {
        let mut scene = Scene::with_agent(&RING);
        scene.stage.fund("mallory", "30 EUR");
        let mut trades = scene.releases(&RING[..1]);
        let own = sides_of(("mallory/probe", credit)).remove(1);
        trades.push(scene.stage.hostile().own_batch_trade(&own, Offset::MAX));
        trades[1].releases[0].contribution.receives = 1;
        let at = scene.send_batch(&trades);
        scene.ballot("mint", at)
    });
    assert_eq!(ballots, [Ballot::Reject(Reason::Malformed); 2]);
}

#[test]
fn a_trade_that_a_batch_holds_shows_as_in_flight_to_its_sides_and_its_coordinator() {
    let mut scene = Scene::with_agent(&RING);
    scene.stage.pause("mediator");
    let at = scene.batch(&RING);
    let flights = |scene: &Scene| {
        ["a", "c", "registrar", "b"].map(party).map(|who| {
            let status = scene.stage.ask(&who, |it| it.status(&who, &key(RING[2].0), None));
            status.unwrap().in_flight.map(|it| it.requested_at)
        })
    };
    assert_eq!(flights(&scene), [Some(at), Some(at), Some(at), None]);
    scene.let_deadlines_pass();
    assert_eq!(flights(&scene), [None; 4]);
}

#[test]
fn a_hundredth_attempt_ends_an_instruction_although_it_crossed_a_batch() {
    let payment @ (name, _) = ("mallory/t", "a pays b 10 EUR");
    let mut scene = Scene::with_agent(&[payment]);
    let own = sides_of((name, "mallory pays a 1 EUR")).remove(1);
    let (keyring, stage) = (scene.stage.keyring(member("mallory")), &mut scene.stage);
    let (release, directory) =
        (Release { as_of: Offset::MAX, edition: 0 }, &stage.registry.directory);
    let own = Contribution::new(&own, END, Some(release), &keyring, directory, &mut stage.rng);
    let wrong = [Contribution { receives: 1, ..own.unwrap() }];
    (1..MAX_ATTEMPTS).for_each(|_| _ = assemble(&mut scene, name, &wrong));

    Stall::AgentNeverVotes.send(&mut scene, &[payment]);
    assemble(&mut scene, name, &wrong);
    let status = scene.stage.instruction("a", name).unwrap();
    assert_eq!(
        (status.state, status.attempts.len()),
        (InstructionState::InFlight, MAX_ATTEMPTS.into())
    );
    scene.let_deadlines_pass();
    assert_eq!(scene.life("a", name), InstructionState::Expired);
}

/// The hostile member approves any request that it remembers or can read.
fn withhold_own_vote(scene: &mut Scene, request: &mut Submission) {
    let (_, own) = request.parts.iter_mut().find(|(to, _)| *to == member("mallory")).unwrap();
    own.clear();
    scene.stage.brief_the_hostile();
}

/// The ways to leave a batch without a verdict.
#[derive(Clone, Copy, Debug)]
enum Stall {
    ShownOnlyToTheIssuer,
    KeptFromTheMediator,
    AgentNeverVotes,
    MemberNeverVotes,
}

impl Stall {
    const ALL: [Self; 4] = [
        Self::ShownOnlyToTheIssuer,
        Self::KeptFromTheMediator,
        Self::AgentNeverVotes,
        Self::MemberNeverVotes,
    ];

    /// The member that never votes is the registrar.
    fn send(self, scene: &mut Scene, trades: &[(&str, &str)]) {
        let trades = scene.releases(trades);
        let mut request = scene.stage.hostile().batch(&trades);
        match self {
            Self::ShownOnlyToTheIssuer => request.parts.retain(|(to, _)| *to == member("mint")),
            Self::KeptFromTheMediator => request.parts.retain(|(to, _)| *to != member("mediator")),
            Self::AgentNeverVotes => withhold_own_vote(scene, &mut request),
            Self::MemberNeverVotes => scene.stage.pause("registrar"),
        }
        scene.stage.send(member("mallory"), request);
    }
}

#[test]
fn only_the_agent_is_told_whose_vote_a_batch_lacked() {
    let mut scene = Scene::with_agent(&RING);
    Stall::MemberNeverVotes.send(&mut scene, &RING);
    scene.wait(scene.stage.registry.roster.decision_timeout / 2);
    let is_word = |it: &&_| matches!(commit::codec::decode(it), Ok(commit::Message::Absentees));
    let word = scene.stage.log.iter().find(|it| is_word(&&it.submission.common[..])).unwrap();
    assert_eq!(Vec::from_iter(word.submission.parts.iter().map(|it| it.0)), [member("mallory")]);
    let told = word.submission.delivery_to(member("mallory"), word.sender, word.timestamp).unwrap();
    let absentees = commit::Absentees::open(&told, &scene.stage.keyring(member("mallory")));
    assert_eq!(absentees.unwrap().0, [member("registrar")]);
}

/// Each batch reserves all that `a` has. A trade gives up once it has waited for half of the decision timeout.
#[test]
fn batches_that_are_left_undecided_one_after_another_make_no_gross_trade_fail() {
    let names = Vec::from_iter((0..20).map(|it| format!("mallory/t{it}")));
    let payments = Vec::from_iter(names.iter().map(|it| (it.as_str(), "a pays b 80 EUR")));
    let committed = Stall::ALL.map(|stall| {
        let mut scene = Scene::with_agent(&[&RING, &payments[..]].concat());
        for (number, payment) in payments.iter().enumerate() {
            stall.send(&mut scene, &[RING[0], RING[1], RING[2], *payment]);
            scene.stage.submit(&trade(&format!("a/g{number}"), "a pays a 100 EUR")).unwrap();
            scene.wait(SECOND / 4);
        }
        scene.wait(SECOND / 4);
        let outcomes = (0..payments.len()).map(|it| scene.stage.outcome("a", &format!("a/g{it}")));
        outcomes.filter(|it| *it == Some(Outcome::Committed)).count()
    });
    assert_eq!(committed, [payments.len(); 4]);
}

#[test]
fn a_batch_keeps_a_trade_from_gross_settlement_for_a_quarter_of_the_decision_timeout_at_most() {
    let states = Stall::ALL.map(|stall| {
        let mut scene = Scene::with_agent(&RING);
        stall.send(&mut scene, &RING);
        scene.stage.fund("a", "30 EUR");
        scene.wait(scene.stage.registry.roster.decision_timeout / 4);
        scene.life("a", "a/ab")
    });
    assert_eq!(states, [InstructionState::Settled; 4]);
}

/// The mediator reads the vote and the passing of the time together, or else one after the other.
#[test]
fn a_late_vote_commits_no_batch_however_the_mediator_comes_to_read_it() {
    for lags in [false, true] {
        let mut scene = Scene::with_agent(&RING);
        Stall::MemberNeverVotes.send(&mut scene, &RING);
        if lags {
            scene.stage.pause("mediator");
        }
        scene.wait(SECOND / 2);
        ["registrar", "mediator"].into_iter().for_each(|it| scene.stage.wake(it));
        assert_eq!(scene.life("a", "a/ab"), InstructionState::Pending);
    }
}
