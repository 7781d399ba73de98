//! Quorums of governors and suspensions, as the nodes judge them. The [`Stage`]'s sequencer checks no
//! signature, so whatever holds here holds against a leader that takes anything.
#![allow(clippy::unwrap_used)]

use std::time::Duration;

use envelope::SecretKeys;
use harbourline_simulator::stage::{Stage, keys, party, trade};
use ledger::{Amount, Code, InstructionState, Outcome};
use seal::{Change, Nominee, Standing, Subject};
use stream::{Amendment, MemberId, Submission};

const SUSPENDED: Option<Outcome> = Some(Outcome::Aborted(Code::Suspended));

fn governor(name: &str) -> SecretKeys {
    keys(MemberId(1000 + u16::from(name.as_bytes()[0])))
}

fn nominee(name: &str) -> Nominee {
    Nominee { name: name.into(), certificate: Default::default(), keys: governor(name).public() }
}

/// Two of `x`, `y` and `z` must sign. The founder still reads, but has no seat.
fn two_of_three() -> Stage {
    let (mut stage, add) = (Stage::default(), ["x", "y", "z"].map(nominee).into());
    stage
        .govern(&Change::SetGovernors { add, remove: vec!["founder".into()], threshold: 2 })
        .unwrap();
    stage
}

fn timeout(seconds: u64) -> Change {
    Change::DecisionTimeout(Duration::from_secs(seconds))
}

fn signed(stage: &Stage, change: &Change, signers: &[&str]) -> Submission {
    let signers = Vec::from_iter(signers.iter().map(|name| governor(name)));
    let Ok(Standing::Send(submission)) = stage.governor().advance_with(change, &signers) else {
        panic!("{change:?} needs nothing sent");
    };
    submission
}

/// Returns the timeout that a participant has afterwards.
fn send(stage: &mut Stage, submission: Submission) -> u64 {
    stage
        .send(MemberId::GOVERNANCE, Submission { expires_at: ledger::Offset::MAX, ..submission })
        .unwrap();
    let read = stage.ask(&party("a"), |snapshot| Ok(snapshot.registry()?.roster.decision_timeout));
    read.unwrap().as_secs()
}

#[test]
fn a_change_counts_only_with_a_quorum_of_the_present_governors() {
    let mut stage = two_of_three();
    stage.govern(&timeout(9)).unwrap();
    for too_few in [&[][..], &["x"], &["x", "x"], &["x", "stranger"]] {
        let submission = signed(&stage, &timeout(9), too_few);
        assert_eq!(send(&mut stage, submission), 2, "{too_few:?}");
    }
    let submission = signed(&stage, &timeout(9), &["x", "z"]);
    assert_eq!(send(&mut stage, submission), 9);

    let replace =
        Change::SetGovernors { add: vec![nominee("w")], remove: vec!["z".into()], threshold: 2 };
    stage.govern_with(&replace, &["x", "y"].map(governor)).unwrap();
    for (signers, seconds) in [(["x", "z"], 9), (["x", "w"], 5)] {
        let submission = signed(&stage, &timeout(5), &signers);
        assert_eq!(send(&mut stage, submission), seconds, "{signers:?}");
    }
}

#[test]
fn signatures_hold_for_one_change_once_and_until_their_time() {
    let mut stage = two_of_three();
    let genuine = signed(&stage, &timeout(9), &["x", "y"]);
    let approval = Amendment::decode(&genuine.common).unwrap().approval;
    let other = signed(&stage, &timeout(60), &[]);
    let moved = Amendment { approval, ..Amendment::decode(&other.common).unwrap() };
    assert_eq!(send(&mut stage, moved.submission(other.parts, other.expires_at)), 2);

    assert_eq!(send(&mut stage, genuine.clone()), 9);
    stage.govern_with(&timeout(2), &["x", "y"].map(governor)).unwrap();
    assert_eq!(send(&mut stage, genuine), 2, "it has been played once");

    let late = signed(&stage, &timeout(9), &["x", "y"]);
    stage.pass_to(late.expires_at);
    assert_eq!(send(&mut stage, late), 2);
}

#[test]
fn governors_cannot_lock_themselves_out_or_give_one_key_two_seats() {
    let mut stage = two_of_three();
    let twin = Nominee { name: "twin".into(), ..nominee("x") };
    let rekeyed = Nominee { name: "x".into(), ..nominee("w") };
    for (add, remove, threshold) in [
        (vec![], vec![], 0),
        (vec![], vec![], 4),
        (vec![], vec!["x".into(), "y".into()], 2),
        (vec![twin], vec![], 2),
        (vec![rekeyed], vec![], 2),
    ] {
        let change = Change::SetGovernors { add, remove, threshold };
        assert_eq!(stage.govern(&change).unwrap_err().code, Code::InvalidRequest, "{change:?}");
    }
}

/// Every other byte of the founding follows from public keys and the directory's key.
#[test]
fn no_participant_can_work_out_the_founding_from_which_the_replicas_derive_their_key() {
    let stage = Stage::default();
    let (_, guess) = stage.registry.roster.changes_since(&Default::default(), Duration::ZERO);
    let (reader, part) = stage.log[0].submission.parts.last().unwrap();
    assert_eq!(*reader, MemberId::SEQUENCER);
    assert_eq!(part.strip_prefix(&commit::codec::encode(&guess)[..]).map(<[u8]>::len), Some(32));
}

fn subjects() -> [Subject; 4] {
    [
        Subject::Party(party("b")),
        Subject::Instrument("BOND".parse().unwrap()),
        Subject::Member("b".into()),
        Subject::Member("registrar".into()),
    ]
}

fn market() -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "100 EUR");
    stage.fund("b", "10 BOND");
    ["b", "c"].iter().for_each(|grantor| stage.trust(grantor, "a", Amount::MAX));
    stage
}

fn suspend(stage: &mut Stage, subject: &Subject, is_suspended: bool) {
    stage.govern(&Change::Suspend { subject: subject.clone(), is_suspended }).unwrap();
}

#[test]
fn a_suspension_stops_later_trades_at_every_party_and_splits_none_in_flight() {
    const LEGS: &str = "a pays b 10 EUR, b pays a 1 BOND";
    let outcomes =
        |stage: &Stage, id| ["a", "b", "mint", "registrar"].map(|it| stage.outcome(it, id));
    for subject in subjects() {
        for laggard in ["mediator", "b", "registrar"] {
            let mut stage = market();
            stage.pause(laggard);
            stage.submit(&trade("a/before", LEGS)).unwrap();
            suspend(&mut stage, &subject, true);
            stage.submit(&trade("a/during", LEGS)).unwrap();
            stage.submit(&trade("a/unrelated", "a pays c 1 EUR")).unwrap();
            suspend(&mut stage, &subject, false);
            stage.submit(&trade("a/after", LEGS)).unwrap();
            suspend(&mut stage, &subject, true);
            stage.wake(laggard);

            let (context, committed) =
                (format!("{subject:?}, {laggard}"), Some(Outcome::Committed));
            assert_eq!(outcomes(&stage, "a/before"), [committed; 4], "{context}");
            assert_eq!(outcomes(&stage, "a/during"), [SUSPENDED; 4], "{context}");
            assert_eq!(outcomes(&stage, "a/after"), [committed; 4], "{context}");
            assert_eq!(stage.outcome("c", "a/unrelated"), committed, "{context}");
            assert_eq!(stage.balance("a", "BOND", "registrar"), 2, "{context}");
        }
    }
}

#[test]
fn an_instruction_waits_out_a_suspension_without_using_up_its_attempts() {
    for subject in subjects() {
        let (mut stage, day) = (market(), Some(Duration::from_secs(86_400)));
        suspend(&mut stage, &subject, true);
        for side in ["a", "b"] {
            stage
                .instruct_within(day, side, trade("a/t1", "a pays b 10 EUR, b pays a 1 BOND"))
                .unwrap();
        }
        stage.coordinate_within(day, "a/t1", &["a", "b"]).unwrap();
        (0..200).for_each(|_| stage.pass_to(stage.now().plus(Duration::from_secs(31))));
        assert_eq!(
            stage.instruction("a", "a/t1").unwrap().state,
            InstructionState::Pending,
            "{subject:?}"
        );

        let attempts = stage.instruction("a", "a/t1").unwrap().attempts.len();
        assert!(attempts <= 1, "{subject:?}: {attempts}");

        suspend(&mut stage, &subject, false);
        stage.pass_to(stage.now().plus(Duration::from_secs(1)));
        assert_eq!(stage.outcome("b", "a/t1"), Some(Outcome::Committed), "{subject:?}");
    }
}

fn add_party(name: &str) -> Change {
    Change::AddParty { party: party(name), host: "b".into() }
}

fn reads(stage: &Stage, reader: SecretKeys, name: &str) -> bool {
    stage.governor_with(reader).registry().directory.host(&party(name)).is_ok()
}

/// Bug 426.
#[test]
fn a_former_governor_with_a_copy_of_the_log_reads_no_later_names() {
    let (mut stage, founder) = (two_of_three(), keys(MemberId::GOVERNANCE));
    stage.govern_with(&add_party("later"), &["x", "y"].map(governor)).unwrap();
    assert!(reads(&stage, founder.clone(), "a") && !reads(&stage, founder, "later"));
    assert_eq!(stage.govern(&add_party("its-own")).unwrap_err().code, Code::InvalidRequest);

    // `x` made the present secret, and drafts its own replacement.
    let replace =
        Change::SetGovernors { add: vec![nominee("w")], remove: vec!["x".into()], threshold: 2 };
    stage.govern_with(&replace, &["x", "y"].map(governor)).unwrap();
    stage.govern_with(&add_party("last"), &["w", "z"].map(governor)).unwrap();
    assert!(reads(&stage, governor("x"), "later") && !reads(&stage, governor("x"), "last"));
    for name in ["a", "later", "last"] {
        assert!(["w", "y", "z"].iter().all(|it| reads(&stage, governor(it), name)), "{name}");
        let at_a_node = stage.ask(&party("a"), |snapshot| {
            snapshot.context().directory.host(&party(name)).map_err(Into::into)
        });
        at_a_node.unwrap();
    }
}

/// Bug 426.
#[test]
fn governors_draft_the_same_new_secret_and_take_none_from_a_former_one() {
    let mut stage = two_of_three();
    stage.govern_with(&add_party("first"), &["x", "y"].map(governor)).unwrap();
    let remove =
        |name: &str| Change::SetGovernors { add: vec![], remove: vec![name.into()], threshold: 2 };
    let digest = |it: &seal::Governor| it.draft(&add_party("later")).unwrap().unwrap().digest();
    assert_eq!(stage.governor_with(governor("x")).offer(), None);
    stage.govern_with(&remove("z"), &["x", "y"].map(governor)).unwrap();
    let [x, mut y, mut z] = ["x", "y", "z"].map(|it| stage.governor_with(governor(it)));
    let offer = x.offer().unwrap();
    assert!(z.offer().is_none() && !z.accept(&offer));
    assert_ne!(digest(&x), digest(&y));

    let last = x.roster().charter.last_subject();
    let offered_by = |name| {
        let context = commit::codec::encode(&("harbourline next directory secret", last));
        let pair = governor(name).pair_with(&governor("y").public());
        commit::codec::encode(&vec![pair.cipher.encrypt(&context, &[7; 32])])
    };
    assert!(y.accept(&offered_by("x")) && !y.accept(&offered_by("z")));
    assert!(y.accept(&offer));
    assert_eq!(digest(&x), digest(&y));
}

/// Whoever has the signed bytes can fill in the last change, so the nodes alone must judge them.
fn counts_now(stage: &mut Stage, signed: &Submission) -> bool {
    let last = |stage: &Stage| stage.context("a").keyring.roster().charter.last;
    let previous = last(stage);
    let change = Amendment { previous, ..Amendment::decode(&signed.common).unwrap() };
    send(stage, change.submission(signed.parts.clone(), signed.expires_at));
    last(stage) != previous
}

/// No governor has left, so the directory needs no new key.
fn with_founder_seated() -> Stage {
    let (mut stage, add) = (Stage::default(), ["x", "y", "z"].map(nominee).into());
    stage.govern(&Change::SetGovernors { add, remove: Vec::new(), threshold: 2 }).unwrap();
    stage
}

fn suspension(name: &str, is_suspended: bool) -> Change {
    Change::Suspend { subject: Subject::Party(party(name)), is_suspended }
}

fn admission(name: &str) -> Change {
    let (keys, (certificates, quota)) = (governor(name).public(), Default::default());
    Change::Admit { name: name.into(), keys, certificates, parties: vec![party(name)], quota }
}

fn quota(name: &str, bytes: u64) -> Change {
    Change::SetQuota { name: name.into(), quota: stream::Quota::new(bytes, 1 << 30) }
}

#[test]
fn proposals_that_do_not_conflict_all_count_once_in_either_order() {
    let mut changes = vec![
        timeout(9),
        add_party("one"),
        quota("a", 1 << 20),
        add_party("two"),
        suspension("a", true),
        admission("d"),
        suspension("b", true),
        quota("b", 1 << 21),
    ];
    for _ in 0..2 {
        let mut stage = with_founder_seated();
        let proposals = Vec::from_iter(changes.iter().map(|it| signed(&stage, it, &["x", "y"])));
        for proposal in &proposals {
            assert!(counts_now(&mut stage, proposal));
            stage = stage.fork();
        }
        assert!(!proposals.iter().any(|it| counts_now(&mut stage, it)));
        let registry = stage.ask(&party("b"), |snapshot| snapshot.registry()).unwrap();
        for change in &changes {
            assert_eq!(change.applied_to(&registry).unwrap(), registry, "{change:?} was undone");
        }
        changes.reverse();
    }
}

#[test]
fn a_proposal_does_not_count_after_a_change_that_conflicts_with_it() {
    let rotation = Change::RotateKeys {
        name: "d".into(),
        to: (&governor("e")).into(),
        overlap: Duration::ZERO,
        lost: Vec::new(),
    };
    let member = Change::Suspend { subject: Subject::Member("b".into()), is_suspended: true };
    let council = Change::SetGovernors { add: vec![], remove: vec!["z".into()], threshold: 2 };
    let mut stage = with_founder_seated();
    stage.govern_with(&admission("d"), &["x", "y"].map(governor)).unwrap();
    let after = stage.governor().roster().charter.last_subject();
    let correction = |bic: &str| {
        let row = seal::NewParty { name: party("b"), host: "b".into(), bic: bic.parse().ok() };
        Change::Add(seal::Additions { corrects: true, parties: vec![row], instruments: vec![] })
    };
    for (first, second) in [
        (timeout(5), timeout(9)),
        // Bug 2502.
        (correction("DEUTDEFF"), correction("COBADEFF")),
        (admission("f"), admission("g")),
        // The second would end the suspension, since it carries all of the member's terms.
        (member, quota("b", 1 << 20)),
        // The second would be under a key that the retired keys, or the removed governor, can open.
        (rotation, add_party("one")),
        (council, add_party("one")),
        (Change::Withdraw { after }, add_party("one")),
    ] {
        let mut stage = stage.fork();
        let [earlier, later] = [&first, &second].map(|it| signed(&stage, it, &["x", "y"]));
        assert!(counts_now(&mut stage, &earlier) && !counts_now(&mut stage, &later), "{first:?}");
    }
}

fn correction_of_bics(rows: &[(&str, &str)]) -> Change {
    let row = |&(name, bic): &(&str, &str)| seal::NewParty {
        name: party(name),
        host: name.into(),
        bic: bic.parse().ok(),
    };
    let parties = rows.iter().map(row).collect();
    Change::Add(seal::Additions { corrects: true, parties, instruments: vec![] })
}

/// Hands in a correction of two names after one of the second, and checks what a node and a governor then have.
fn overtake(meanwhile: &str, expected: &[(&str, &str)]) {
    let mut stage = with_founder_seated();
    let first = [("a", "ABNANL2A"), ("b", "INGBNL2A")];
    let first = signed(&stage, &correction_of_bics(&first), &["x", "y"]);
    assert!(counts_now(&mut stage, &first));
    let [abandoned, later] = [&[("a", "BNPAFRPP"), ("b", "DEUTDEFF")][..], &[("b", meanwhile)]]
        .map(|it| signed(&stage, &correction_of_bics(it), &["x", "y"]));
    assert!(counts_now(&mut stage, &later));
    counts_now(&mut stage, &abandoned);
    let at_node = stage.ask(&party("b"), |snapshot| snapshot.registry()).unwrap();
    // A governor reads only as much of the directory as its change concerns.
    for wanted in expected.chunks(1).chain([expected]).map(correction_of_bics) {
        for registry in [at_node.clone(), stage.governor().registry_for(&wanted)] {
            assert_eq!(wanted.applied_to(&registry).unwrap(), registry);
        }
    }
}

#[test]
fn an_overtaken_correction_that_lists_several_names_corrects_none() {
    overtake("COBADEFF", &[("a", "ABNANL2A"), ("b", "COBADEFF")]);
}

#[test]
fn a_correction_is_not_overtaken_by_one_that_agrees_with_it() {
    overtake("DEUTDEFF", &[("a", "BNPAFRPP"), ("b", "DEUTDEFF")]);
}

#[test]
fn a_governor_can_sign_every_piece_in_advance_even_if_the_first_brings_a_new_key() {
    let mut stage = two_of_three();
    let new = |n| seal::NewParty { name: party(&format!("p{n}")), host: "a".into(), bic: None };
    let parties = (0..6_000).map(new).collect();
    let change = Change::Add(seal::Additions { parties, ..Default::default() });
    let proposer = stage.governor_with(governor("x"));
    let (after, drafts) =
        (proposer.roster().charter.last_subject(), proposer.drafts(&change).unwrap());
    assert_eq!(drafts.len(), 3);
    for (piece, signed_draft) in change.pieces().iter().zip(drafts) {
        let mut submitter = stage.governor_with(governor("y"));
        submitter.draft_as_proposed_after(after);
        submitter.accept(&proposer.offer().unwrap());
        assert_eq!(submitter.draft(piece).unwrap().unwrap().digest(), signed_draft.digest());
        let standing = submitter.advance_with(piece, &["x", "y"].map(governor));
        let Ok(Standing::Send(submission)) = standing else { panic!("it needs nothing sent") };
        assert!(counts_now(&mut stage, &submission));
    }
    assert!(stage.context("a").hosts(&party("p5999")));
}

#[test]
fn the_upgrade_lowers_the_quotas_that_nobody_chose_and_makes_a_small_burst_hold_its_overdraft() {
    use base::version::{Protocol, Version};
    use stream::Quota;
    let mut registry = two_of_three().registry;
    registry.roster.charter.protocol = Protocol::of(Version(6));
    let (busy, small) = (Quota::new(50 << 20, 64 << 30), Quota::new(1_000, 10_000));
    for (name, quota) in [("a", busy), ("b", small)] {
        registry = Change::SetQuota { name: name.into(), quota }.applied_to(&registry).unwrap();
    }
    let roster = Change::Upgrade(Protocol::default()).applied_to(&registry).unwrap().roster;
    let quotas = ["a", "b", "c"].map(|it| roster.terms_of(roster.named(it).unwrap()).quota);
    assert_eq!(
        quotas,
        [busy, Quota::new(1_000, 10_000 + (4 << 20)), Quota::new(2 << 20, 16 << 30)]
    );
}

#[test]
fn an_upgrade_that_a_resumed_log_has_forestalled_still_makes_a_small_burst_hold_its_overdraft() {
    use stream::Quota;
    let (mut registry, small) = (two_of_three().registry, Quota::new(1_000, 10_000));
    for (name, quota) in [("a", Quota::UNNAMED), ("b", small)] {
        registry = Change::SetQuota { name: name.into(), quota }.applied_to(&registry).unwrap();
    }
    let roster = Change::Upgrade(registry.roster.protocol()).applied_to(&registry).unwrap().roster;
    let quotas = ["a", "b"].map(|it| roster.terms_of(roster.named(it).unwrap()).quota);
    assert_eq!(quotas, [Quota::UNNAMED, small.plus_overdraft()]);
}
