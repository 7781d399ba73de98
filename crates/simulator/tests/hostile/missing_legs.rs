//! A hostile submitter keeps legs from `a`'s node, and a thief approves them with its keys.

use std::time::Duration;

use commit::codec::decode;
use commit::{Ballot, Message};
use harbourline_simulator::hostile::{Attack, Hostile};
use harbourline_simulator::stage::{Stage, key, keys, member, party, trade};
use ledger::{
    Amount, Code, Coordination, Instruction, InstructionState, Offset, Outcome, Trade, TradeState,
};
use participant::{CommitOffsets, Notice, SurveyId};
use seal::{Change, Contents, Draft, Excerpt, Subject};
use stream::DedupKey;
use tree::Blinding;

use crate::instructions::contributions;
use crate::thieves::{alarmed, assert_committed, assert_in_agreement};
use crate::{HONEST, Scene};

/// The mint's node has the first leg, and the registrar's and `b`'s the second.
const TWO_LEGS: &str = "a pays mallory 9 EUR, b pays a 2 BOND";

#[derive(Clone, Copy)]
enum Shown {
    /// A view whose leaves do not hold together.
    Nothing,
    /// A sound view of a trade with this name, in which `a` pays 1 EUR.
    Decoy(&'static str),
    /// The true tree, with a hash in place of this leg. No leg has the place 0.
    AllBut(u8),
}

fn scene() -> Scene {
    let mut scene = Scene::where_a_trusts_mallory();
    scene.stage.trust("b", "mallory", Amount::MAX);
    scene
}

/// The thieves vote before the real nodes do. Returns the request's timestamp.
fn commit_unseen(scene: &mut Scene, name: &str, legs: &str, victims: &[(&str, Shown)]) -> Offset {
    let draft = scene.stage.hostile().draft(&trade(name, legs), Offset::MAX);
    commit_draft(scene, draft, victims)
}

fn commit_draft(scene: &mut Scene, mut draft: Draft, victims: &[(&str, Shown)]) -> Offset {
    let requested_at = request_unseen(scene, &mut draft, victims);
    for (victim, _) in victims {
        let victim = member(victim);
        let thief = Hostile::new(victim, keys(victim), scene.stage.registry.clone(), 0);
        let ballot =
            Ballot::Approve { root: draft.tree.root(), leaves: draft.tree.leaves_of(victim) };
        scene.stage.send(victim, thief.vote(requested_at, ballot));
    }
    requested_at
}

/// The victims are left paused.
fn request_unseen(scene: &mut Scene, draft: &mut Draft, victims: &[(&str, Shown)]) -> Offset {
    let mut roots = Vec::new();
    for (victim, shown) in victims {
        roots.push(tamper(&mut scene.stage, draft, victim, *shown));
        scene.stage.pause(victim);
    }
    let mut request = scene.stage.hostile().request(draft);
    for ((victim, _), root) in victims.iter().zip(roots) {
        let (to, part) = request.parts.iter_mut().find(|it| it.0 == member(victim)).unwrap();
        let sealed = &part[..part.len() - size_of::<envelope::Tag>()];
        *part = root.vouch(sealed, *to, scene.stage.hostile().keyring()).unwrap();
    }
    scene.send(request)
}

/// Returns the root that the submitter vouches for to the victim.
fn tamper(stage: &mut Stage, draft: &mut Draft, victim: &str, shown: Shown) -> commit::Root {
    let view = draft.views.get_mut(&member(victim)).unwrap();
    match shown {
        Shown::Nothing => view.blinding = Blinding::from_hashes(0, Vec::new()),
        Shown::Decoy(name) => {
            let decoy = stage.hostile().draft(&trade(name, "a pays mallory 1 EUR"), Offset::MAX);
            *view = decoy.views[&member(victim)].clone();
            return decoy.tree.root();
        }
        Shown::AllBut(hidden) => {
            let Contents::Legs(legs) = &mut view.contents else { panic!("it is under mandates") };
            legs.retain(|(place, _)| *place != hidden);
            let is_shown = |leaf| leaf == 0 || legs.iter().any(|it| usize::from(it.0) == leaf);
            view.blinding = Blinding::new(&draft.tree.hashes(), is_shown);
        }
    }
    draft.tree.root()
}

fn wait(stage: &mut Stage, seconds: u64) {
    stage.pass_to(stage.now().plus(Duration::from_secs(seconds)));
}

fn is_held(stage: &Stage, node: &str) -> bool {
    stage.ask(&party(node), |_| Ok(())).is_err_and(|it| it.code == Code::NotReady)
}

fn offsets(stage: &Stage, witness: &str, name: &str) -> CommitOffsets {
    let Ok(TradeState::Decided(update)) = stage.state(witness, name) else { panic!("{name}") };
    CommitOffsets { requested_at: update.requested_at, committed_at: update.offset }
}

fn tell(stage: &mut Stage, from: &str, to: &[&str], notice: &Notice) {
    let notices = to.iter().map(|it| (member(it), notice.clone()));
    let once = DedupKey(u128::from(stage.now().0).to_le_bytes());
    let submission = Notice::submission(notices, once, Offset::MAX, &stage.keyring(member(from)));
    stage.send(member(from), submission.unwrap()).unwrap();
}

/// The legs that `node` has been given, each lot with its sender.
fn answers(stage: &Stage, node: &str) -> Vec<(&'static str, Excerpt)> {
    let keyring = stage.keyring(member(node));
    let stream = (stage.log.iter())
        .filter_map(|it| it.submission.delivery_to(member(node), it.sender, it.timestamp))
        .filter(|it| matches!(decode(&it.common), Ok(Message::Notice)));
    let answers = stream.filter_map(|it| {
        match Notice::open(&it, &keyring, &stage.registry.directory).ok()?.pop()? {
            Notice::Legs(legs) => {
                Some((HONEST.into_iter().find(|by| member(by) == it.sender)?, *legs))
            }
            _ => None,
        }
    });
    answers.collect()
}

#[test]
fn a_commit_is_shown_whole_at_its_own_offset_whatever_the_node_was_sent() {
    let (same_id, other_id) = (Shown::Decoy("mallory/t1"), Shown::Decoy("mallory/decoy"));
    for shown in [Shown::Nothing, Shown::AllBut(1), Shown::AllBut(2), same_id, other_id] {
        let mut scene = scene();
        commit_unseen(&mut scene, "mallory/t1", TWO_LEGS, &[("a", shown)]);
        let stage = &mut scene.stage;
        stage.wake("a");
        assert_committed(stage, "mallory/t1", &["a", "b", "mint", "registrar"]);
        assert_eq!(offsets(stage, "a", "mallory/t1"), offsets(stage, "mint", "mallory/t1"));
        assert_eq!([stage.balance("a", "EUR", "a"), stage.balance("a", "BOND", "a")], [91, 2]);
        assert_eq!(stage.state("a", "mallory/decoy"), stage.state("a", "mallory/never-sent"));
        assert_eq!(alarmed(stage), ["a"]);

        let receipt =
            stage.ask(&party("a"), |snapshot| snapshot.receipt(&party("a"), &key("mallory/t1")));
        receipt
            .unwrap()
            .verify(&stage.ask(&party("a"), |snapshot| snapshot.public_keys()).unwrap())
            .unwrap();
        stage.submit(&trade("a/after", "a pays b 91 EUR")).unwrap();
        assert_committed(stage, "a/after", &["a", "b", "mint"]);
        assert_in_agreement(stage);
    }
}

#[test]
fn without_a_thief_a_spoilt_view_holds_no_node_and_the_abort_answers_no_question() {
    let (same_id, other_id) = (Shown::Decoy("mallory/t1"), Shown::Decoy("mallory/decoy"));
    for shown in [Shown::Nothing, Shown::AllBut(1), Shown::AllBut(2), same_id, other_id] {
        let mut scene = scene();
        let mut draft = scene.stage.hostile().draft(&trade("mallory/t1", TWO_LEGS), Offset::MAX);
        request_unseen(&mut scene, &mut draft, &[("a", shown)]);
        let stage = &mut scene.stage;
        stage.wake("a");
        assert_eq!(stage.outcome("b", "mallory/t1"), Some(Outcome::Aborted(Code::Malformed)));
        assert!(!is_held(stage, "a") && alarmed(stage).is_empty());

        let question = Notice::LegsWanted(offsets(stage, "b", "mallory/t1"));
        tell(stage, "a", &["b", "mint", "registrar"], &question);
        assert!(answers(stage, "a").is_empty());
    }
}

/// Both sides instruct `mallory/t1`, and this is the request that its coordinator can make of that.
fn instructed(scene: &mut Scene, payer: &str, names_sides: bool) -> Draft {
    for side in [payer, "mallory"] {
        let Trade { key, legs } = trade("mallory/t1", &format!("{payer} pays mallory 10 EUR"));
        let sides = names_sides.then(|| [payer, "mallory"].map(party).into_iter().collect());
        scene.stage.hand_in(Instruction { party: party(side), key, legs, sides }, None).unwrap();
    }
    let (sides, stage) = (contributions(scene, "mallory/t1"), &mut scene.stage);
    let named = [payer, "mallory"].map(party).into();
    let coordination = Coordination { key: key("mallory/t1"), sides: named };
    let directory = &stage.registry.directory;
    seal::assemble(&coordination, &sides, Offset::MAX, directory, &mut stage.rng).unwrap()
}

fn final_states(stage: &Stage, party: &str) -> Vec<InstructionState> {
    stage.changes(party).iter().map(|it| it.state).filter(|it| it.is_final()).collect()
}

#[test]
fn an_instruction_whose_legs_committed_unseen_has_settled_and_never_shows_another_end() {
    for names_sides in [false, true] {
        let mut scene = Scene::on(Stage::default());
        let draft = instructed(&mut scene, "a", names_sides);
        commit_draft(&mut scene, draft, &[("a", Shown::Nothing)]);
        scene.stage.wake("a");
        assert_committed(&scene.stage, "mallory/t1", &["a", "mint"]);
        let state = scene.stage.instruction("a", "mallory/t1").unwrap().state;
        assert_eq!(state, InstructionState::Settled);
        assert_eq!(final_states(&scene.stage, "a"), [state]);
        assert_in_agreement(&mut scene.stage);
    }
}

/// A client that was left with "cancelled" would pay again under a new id.
#[test]
fn a_stolen_commit_settles_an_instruction_exactly_if_it_moved_its_legs_even_a_cancelled_one() {
    use InstructionState::{Cancelled, Failed, Settled};
    for (amount, is_cancelled, end) in [
        (10, false, Settled),
        (10, true, Settled),
        (9, false, Failed(Code::IdConflict)),
        (9, true, Cancelled),
    ] {
        let mut scene = Scene::new();
        scene.stage.instruct("a", trade("mallory/t1", "mallory issues a 10 JUNK")).unwrap();
        assert!(!is_cancelled || scene.stage.cancel("a", "mallory/t1").unwrap());
        scene.stage.steal_keys("a");
        scene.attack(Attack::AsItIs, "mallory/t1", &format!("mallory issues a {amount} JUNK"));
        assert_committed(&scene.stage, "mallory/t1", &["a"]);
        assert_eq!(scene.stage.instruction("a", "mallory/t1").unwrap().state, end);
        assert_in_agreement(&mut scene.stage);
    }
}

#[test]
fn an_attempt_whose_id_a_stolen_commit_has_taken_still_ends_its_instruction() {
    let failed = InstructionState::Failed(Code::IdConflict);
    for payer in ["neighbour", "a"] {
        for (commits, end) in [(false, failed), (true, InstructionState::Settled)] {
            let mut scene = Scene::new();
            let neighbour = Change::AddParty { party: party("neighbour"), host: "a".into() };
            scene.stage.govern(&neighbour).unwrap();
            scene.stage.brief_the_hostile();
            scene.stage.fund("neighbour", "10 EUR");
            let draft = instructed(&mut scene, payer, false);
            scene.stage.pause("mint");
            let attempt = scene.stage.hostile().request(&draft);
            scene.send(attempt);
            scene.stage.steal_keys("a");
            scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 1 JUNK");
            assert_committed(&scene.stage, "mallory/t1", &["a"]);
            commits.then(|| scene.stage.wake("mint"));
            scene.let_deadlines_pass();
            assert_eq!(final_states(&scene.stage, payer), [end], "{payer}");
        }
    }
}

/// A refusal would have the client pay again under a new id.
#[test]
fn an_instruction_that_settles_under_an_id_which_shows_another_commit_answers_with_its_own() {
    for payer in ["neighbour", "a"] {
        let mut scene = Scene::new();
        let neighbour = Change::AddParty { party: party("neighbour"), host: "a".into() };
        scene.stage.govern(&neighbour).unwrap();
        scene.stage.brief_the_hostile();
        scene.stage.fund("neighbour", "10 EUR");
        let draft = instructed(&mut scene, payer, false);
        scene.stage.pause("mint");
        let attempt = scene.stage.hostile().request(&draft);
        scene.send(attempt);
        scene.stage.steal_keys("a");
        scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 1 JUNK");
        scene.stage.wake("mint");

        let own = trade("mallory/t1", &format!("{payer} pays mallory 10 EUR"));
        let repeated = scene.stage.instruct(payer, own.clone()).unwrap();
        let TradeState::Decided(update) = repeated else { panic!("{payer} is told {repeated:?}") };
        assert_eq!((update.outcome, &update.legs), (Outcome::Committed, &own.legs));
        let status = scene.stage.instruction(payer, "mallory/t1").unwrap();
        assert_eq!((status.state, status.legs), (InstructionState::Settled, own.legs));
    }
}

#[test]
fn an_instruction_that_has_failed_is_not_answered_with_a_stolen_commit_of_other_legs() {
    let (mut scene, own) = (Scene::new(), trade("mallory/t1", "a pays mallory 10 EUR"));
    scene.stage.trust("c", "a", Amount::MAX);
    scene.stage.submit(&trade("a/all", "a pays c 100 EUR")).unwrap();
    let draft = instructed(&mut scene, "a", false);
    let attempt = scene.stage.hostile().request(&draft);
    scene.send(attempt);
    let failure = scene.stage.instruct("a", own.clone()).unwrap();
    assert_eq!(failure.problem().map(|it| it.code), Some(Code::InsufficientFunds));

    scene.stage.steal_keys("a");
    scene.attack(Attack::AsItIs, "mallory/t1", "mallory issues a 1 JUNK");
    assert_committed(&scene.stage, "mallory/t1", &["a"]);
    assert_eq!(scene.stage.instruct("a", own).unwrap(), failure);
}

#[test]
fn a_node_answers_no_read_until_it_has_every_leg_even_across_a_restart_and_a_rotation() {
    let mut scene = scene();
    commit_unseen(&mut scene, "mallory/t1", TWO_LEGS, &[("a", Shown::Nothing)]);
    let stage = &mut scene.stage;
    stage.pause("mint");
    stage.wake("a");
    assert!(is_held(stage, "a") && stage.is_alarmed("a"));
    stage.restart("a", stage.disk("a"));
    stage.rotate_keys("a");
    wait(stage, 3600);
    assert!(is_held(stage, "a"));

    stage.wake("mint");
    assert_committed(stage, "mallory/t1", &["a"]);
    assert!(alarmed(stage).is_empty());
    assert_in_agreement(stage);
}

#[test]
fn a_member_that_has_no_room_keeps_a_held_node_from_asking_no_other() {
    let mut scene = scene();
    commit_unseen(&mut scene, "mallory/t1", TWO_LEGS, &[("a", Shown::Nothing)]);
    scene.stage.have_no_room_for(&["mallory", "c"]);
    scene.stage.wake("a");
    assert!(!is_held(&scene.stage, "a"));
    assert_committed(&scene.stage, "mallory/t1", &["a"]);
}

#[test]
fn two_nodes_that_are_both_held_give_each_other_what_they_have() {
    let mut scene = scene();
    let both = [("a", Shown::AllBut(1)), ("mint", Shown::AllBut(2))];
    commit_unseen(&mut scene, "mallory/t1", "a pays mallory 1 EUR, a pays mallory 2 EUR", &both);
    commit_unseen(
        &mut scene,
        "mallory/t2",
        "a pays mallory 4 EUR",
        &[("a", Shown::Nothing), ("mint", Shown::AllBut(0))],
    );
    commit_unseen(
        &mut scene,
        "mallory/t3",
        "a pays mallory 8 EUR",
        &[("a", Shown::AllBut(0)), ("mint", Shown::Nothing)],
    );
    let stage = &mut scene.stage;
    ["a", "mint"].into_iter().for_each(|node| stage.wake(node));
    (0..10).for_each(|_| wait(stage, 1));
    assert_eq!(stage.balance("a", "EUR", "a"), 85);
    // Or a node that reads its stream afresh would answer again, and so move the log on.
    wait(stage, 3600);
    assert_in_agreement(stage);
}

#[test]
fn only_governance_ends_the_wait_for_a_leg_that_no_honest_node_has() {
    let mut scene = scene();
    let legs = "a pays mallory 9 EUR, mallory issues a 5 JUNK";
    let requested_at = commit_unseen(&mut scene, "mallory/t1", legs, &[("a", Shown::Nothing)]);
    let stage = &mut scene.stage;
    stage.wake("a");
    let waiver = |name: &str, requested_at| Change::WaiveLegs { name: name.into(), requested_at };
    stage.govern(&waiver("b", requested_at)).unwrap();
    stage.govern(&waiver("a", Offset(requested_at.0 - 1))).unwrap();
    (0..20).for_each(|_| wait(stage, 1));
    wait(stage, 3600);
    assert!(is_held(stage, "a"));

    stage.govern(&waiver("a", requested_at)).unwrap();
    (0..60).for_each(|_| wait(stage, 60));
    assert!(is_held(stage, "a"), "mallory's node has the leg, and has not answered");
    suspend(stage, "mallory", true);
    (0..10).for_each(|_| wait(stage, 1));
    assert_committed(stage, "mallory/t1", &["a", "mint"]);
    assert_eq!([stage.balance("a", "EUR", "a"), stage.balance("a", "JUNK", "a")], [91, 0]);

    // The leg comes too late for a replay too, and so does another waiver.
    let commit = offsets(stage, "a", "mallory/t1");
    let receipt =
        stage.ask(&party("mallory"), |it| it.receipt(&party("mallory"), &key("mallory/t1")));
    tell(stage, "mallory", &["a"], &Notice::Legs(receipt.unwrap().finality.trade.into()));
    stage.govern(&waiver("a", commit.committed_at)).unwrap();
    // Or a node that reads its stream afresh would answer the survey again, and so move the log on.
    wait(stage, 3600);
    assert_in_agreement(stage);
}

#[test]
fn after_a_waiver_a_node_waits_for_a_member_that_never_answers_until_that_is_suspended() {
    let mut scene = scene();
    commit_unseen(&mut scene, "mallory/t1", "mallory issues a 5 JUNK", &[("a", Shown::Nothing)]);
    let stage = &mut scene.stage;
    stage.wake("a");
    waive_all(stage);
    (0..60).for_each(|_| wait(stage, 60));
    assert!(is_held(stage, "a"));
    suspend(stage, "mallory", true);
    wait(stage, 60);
    assert!(!is_held(stage, "a"));
}

fn waive_all(stage: &mut Stage) {
    stage.govern(&Change::WaiveLegs { name: "a".into(), requested_at: Offset::MAX }).unwrap();
}

fn suspend(stage: &mut Stage, name: &str, is_suspended: bool) {
    stage.govern(&Change::Suspend { subject: Subject::Member(name.into()), is_suspended }).unwrap();
}

#[test]
fn one_waiver_covers_every_earlier_commit_and_no_later_and_gives_up_no_leg_that_a_node_has() {
    let mut scene = scene();
    let (junk, paid) = ("mallory issues a 5 JUNK", "a pays mallory 1 EUR");
    let both = format!("{paid}, {junk}");
    for (number, legs) in [junk, junk, &both, junk, paid, junk, junk, &both].into_iter().enumerate()
    {
        commit_unseen(&mut scene, &format!("mallory/t{number}"), legs, &[("a", Shown::Nothing)]);
    }
    waive_all(&mut scene.stage);
    suspend(&mut scene.stage, "mallory", true);
    scene.stage.wake("a");
    (0..30).for_each(|_| wait(&mut scene.stage, 1));
    assert_eq!(scene.stage.balance("a", "EUR", "a"), 97);
    wait(&mut scene.stage, 3600);
    assert_in_agreement(&mut scene.stage);

    suspend(&mut scene.stage, "mallory", false);
    commit_unseen(&mut scene, "mallory/later", junk, &[("a", Shown::Nothing)]);
    suspend(&mut scene.stage, "mallory", true);
    scene.stage.wake("a");
    (0..30).for_each(|_| wait(&mut scene.stage, 1));
    assert!(is_held(&scene.stage, "a"));
}

/// Nobody has the leg of the first, and of the honest nodes only the mint's has that of the second.
fn junk_and_a_payment() -> Scene {
    let mut scene = scene();
    commit_unseen(&mut scene, "mallory/t0", "mallory issues a 5 JUNK", &[("a", Shown::Nothing)]);
    commit_unseen(&mut scene, "mallory/t1", "a pays mallory 9 EUR", &[("a", Shown::Nothing)]);
    suspend(&mut scene.stage, "mallory", true);
    scene
}

fn assert_has_the_payment_once_the_mint_is_back(stage: &mut Stage) {
    (0..60).for_each(|_| wait(stage, 2));
    (0..60).for_each(|_| wait(stage, 20));
    stage.wake("mint");
    (0..40).for_each(|_| wait(stage, 1));
    assert_eq!(["a", "mint"].map(|it| stage.balance("a", "EUR", it)), [91; 2]);
}

#[test]
fn a_waiver_gives_up_no_leg_of_a_node_that_is_down() {
    let stage = &mut junk_and_a_payment().stage;
    stage.pause("mint");
    stage.wake("a");
    waive_all(stage);
    assert_has_the_payment_once_the_mint_is_back(stage);
}

#[test]
fn nor_of_one_that_goes_down_after_it_has_said_that_it_has_the_leg() {
    let stage = &mut junk_and_a_payment().stage;
    stage.wake("a");
    waive_all(stage);
    stage.pause("mint");
    assert_has_the_payment_once_the_mint_is_back(stage);
}

#[test]
fn nor_of_one_that_is_itself_held_at_an_earlier_commit() {
    let mut scene = scene();
    let junk = "mallory issues mint 5 JUNK";
    commit_unseen(&mut scene, "mallory/t0", junk, &[("mint", Shown::Nothing)]);
    let robbed = [("a", Shown::Nothing), ("mint", Shown::AllBut(0))];
    commit_unseen(&mut scene, "mallory/t1", "a pays mallory 9 EUR", &robbed);
    let stage = &mut scene.stage;
    suspend(stage, "mallory", true);
    ["a", "mint"].into_iter().for_each(|node| stage.wake(node));
    waive_all(stage);
    (0..60).for_each(|_| wait(stage, 2));
    stage.govern(&Change::WaiveLegs { name: "mint".into(), requested_at: Offset::MAX }).unwrap();
    assert_has_the_payment_once_the_mint_is_back(stage);
}

#[test]
#[should_panic(expected = "known issue 892")]
fn a_waiver_waits_for_no_member_that_had_no_part_in_the_trade() {
    let stage = &mut junk_and_a_payment().stage;
    stage.pause("c");
    stage.wake("a");
    waive_all(stage);
    (0..60).for_each(|_| wait(stage, 2));
    let awaited = stage.core("a").awaited_under_waiver();
    stage.wake("c");
    (0..40).for_each(|_| wait(stage, 1));
    assert_eq!(stage.balance("a", "EUR", "a"), 91);
    assert!(awaited.iter().all(|it| it != "c"), "known issue 892: it waited for {awaited:?}");
}

#[test]
fn the_answer_to_a_thiefs_earlier_survey_does_not_count_for_the_nodes_own() {
    let stage = &mut junk_and_a_payment().stage;
    let held = offsets(stage, "mallory", "mallory/t0");
    stage.govern(&Change::WaiveLegs { name: "a".into(), requested_at: held.requested_at }).unwrap();
    stage.pause("mint");
    tell(stage, "a", &["mint"], &Notice::LegsSurvey(vec![held, held]));
    waive_all(stage);
    stage.wake("a");
    assert!(is_held(stage, "a"));
    stage.wake("mint");
    assert_has_the_payment_once_the_mint_is_back(stage);
}

#[test]
fn a_member_that_claims_legs_and_gives_none_delays_a_waiver_once_and_nobody_else_gives_up() {
    let mut scene = scene();
    for number in 0..10 {
        let name = format!("mallory/t{number}");
        commit_unseen(&mut scene, &name, "mallory issues a 5 JUNK", &[("a", Shown::Nothing)]);
    }
    let stage = &mut scene.stage;
    let commits = (0..10).map(|number| offsets(stage, "mallory", &format!("mallory/t{number}")));
    let survey = SurveyId::of(&Vec::from_iter(commits));
    let give_up = Notice::LegsGivenUp { through: Offset::MAX, defaulters: Default::default() };
    tell(stage, "a", &["a"], &give_up);
    stage.wake("a");
    suspend(stage, "mallory", true);
    waive_all(stage);
    tell(stage, "mallory", &["a"], &give_up);
    tell(stage, "mallory", &["a"], &Notice::HasLegs { survey, bits: vec![u8::MAX; 2] });
    (0..30).for_each(|_| wait(stage, 10));
    assert!(is_held(stage, "a"));
    (0..6).for_each(|_| wait(stage, 10));
    assert!(!is_held(stage, "a"));
}

#[test]
fn a_held_node_takes_only_legs_that_hash_to_the_committed_root() {
    let mut scene = scene();
    scene.stage.submit(&trade("a/earlier", "a pays b 1 EUR")).unwrap();
    commit_unseen(&mut scene, "mallory/t1", "a pays mallory 9 EUR", &[("a", Shown::Nothing)]);
    let stage = &mut scene.stage;
    let [of_another_trade, genuine] = ["a/earlier", "mallory/t1"].map(|name| {
        let receipt = stage.ask(&party("mint"), |it| it.receipt(&party("mint"), &key(name)));
        receipt.unwrap().finality.trade
    });
    let mut altered = genuine.clone();
    altered.legs[0].1.value.amount = Amount::new(99).unwrap();
    stage.pause("mint");
    stage.wake("a");
    for lie in [of_another_trade, altered] {
        tell(stage, "mallory", &["a"], &Notice::Legs(lie.into()));
        assert!(is_held(stage, "a"));
    }
    tell(stage, "mallory", &["a"], &Notice::Legs(genuine.into()));
    assert_eq!(stage.balance("a", "EUR", "a"), 90);
}

#[test]
fn a_question_gets_only_the_askers_own_legs_and_only_so_often() {
    let mut scene = scene();
    let stage = &mut scene.stage;
    stage.submit(&trade("a/t1", "a pays b 30 EUR, b pays a 2 BOND")).unwrap();
    assert_eq!(stage.outcome("a", "a/t1"), Some(Outcome::Committed));
    let question = Notice::LegsWanted(offsets(stage, "a", "a/t1"));
    tell(stage, "mallory", &HONEST, &question);
    assert!(answers(stage, "mallory").is_empty());

    // The registrar's node took part, but must not say so to the mint's.
    (0..20).for_each(|_| tell(stage, "mint", &["a", "b", "c", "registrar"], &question));
    let places = |it: Excerpt| Vec::from_iter(it.legs.iter().map(|(place, _)| *place));
    let given = Vec::from_iter(answers(stage, "mint").into_iter().map(|it| (it.0, places(it.1))));
    assert_eq!(given, [("a", vec![1]), ("b", vec![1])]);
}

/// It reads the answers with the directory of its commit, in which no name has a number.
#[test]
fn a_node_that_is_held_before_the_upgrade_gets_its_legs_after_it() {
    let mut stage = Stage::after(include_bytes!("../formats/stages/unseen-4.bin"));
    stage.upgrade();
    assert_committed(&stage, "mallory/t1", &["a", "b", "mint", "registrar"]);
}
