//! What governance can and cannot do to the registry, on the [`Stage`].

use std::sync::Arc;
use std::time::Duration;

use commit::codec::encode;
use commit::{Announcement, Member};
use harbourline_simulator::stage::{Stage, keys, member, own_votes, party, trade};
use ledger::{Amount, Code, InstrumentKind, Offset, Outcome, Revocation, TradeKey};
use participant::{Holdings, LedgerSnapshot, Participant};
use seal::{Change, Listing, Registry, Sealed, SealingKey, Standing};
use store::{MemoryStore, Store};
use stream::{Abandoned, Batch, Class, MemberId, Position, Submission};

fn add_party(name: &str, host: &str) -> Change {
    Change::AddParty { party: party(name), host: host.into() }
}

fn registry_of(context: &participant::Context) -> Registry {
    Registry { roster: context.keyring.roster().clone(), directory: (*context.directory).clone() }
}

fn registry_at(stage: &Stage, node: &str) -> Registry {
    stage.ask(&party(node), |snapshot| snapshot.registry()).expect("the node answers")
}

fn first_step(stage: &mut Stage, change: &Change) -> Submission {
    let Ok(Standing::Send(submission)) =
        stage.governor().advance_with(change, &[keys(MemberId::GOVERNANCE)])
    else {
        panic!("{change:?} needs nothing sent");
    };
    submission
}

#[test]
fn of_two_changes_made_from_one_registry_only_the_first_counts() {
    let mut stage = Stage::default();
    let changes = [add_party("d", "a"), Change::DecisionTimeout(Duration::from_secs(7))];
    for rival in changes.each_ref().map(|change| first_step(&mut stage, change)) {
        stage.send(MemberId::GOVERNANCE, rival).unwrap();
    }
    assert_eq!(registry_at(&stage, "b").roster.decision_timeout.as_secs(), 2);

    stage.govern(&changes[1]).unwrap();
    let Registry { roster, directory } = registry_at(&stage, "b");
    assert_eq!(
        (roster.decision_timeout.as_secs(), directory.host(&party("d"))),
        (7, Ok(member("a")))
    );
}

#[test]
fn an_old_registry_is_not_taken_even_from_governances_own_connection() {
    let mut stage = Stage::default();
    let founding = Vec::from_iter(stage.log.iter().map(|it| it.submission.clone()));
    stage.govern(&add_party("d", "a")).unwrap();
    stage.govern(&Change::DecisionTimeout(Duration::from_secs(7))).unwrap();
    stage.rotate_keys("a");
    for old in founding {
        stage.send(MemberId::GOVERNANCE, old).unwrap();
    }
    assert_eq!(stage.governor().registry(), stage.registry);
    stage.fund("a", "1 EUR");
    for node in ["a", "b"] {
        assert_eq!(registry_at(&stage, node), stage.registry);
    }
}

#[test]
fn nothing_that_a_trade_in_flight_relied_on_can_be_changed() {
    let mut stage = Stage::default();
    stage.fund("a", "100 EUR");
    stage.trust("b", "a", Amount::MAX);
    stage.pause("mediator");
    stage.submit(&trade("a/t1", "a pays b 100 EUR")).unwrap();

    let listing = Listing { kind: InstrumentKind::Cash, issuer: party("c") };
    let instrument = "EUR".parse().unwrap();
    for change in [add_party("b", "c"), Change::AddInstrument { instrument, listing }] {
        assert_eq!(stage.govern(&change).unwrap_err().code, Code::InvalidRequest);
    }
    // Nor do the nodes take it from a governance that signs it by other means.
    let parties = &mut stage.registry.directory.parties;
    parties.hold(parties.number(&party("b")).unwrap(), party("b"), member("c"));
    stage.publish_registry();

    stage.wake("mediator");
    assert_eq!(stage.outcome("b", "a/t1"), Some(Outcome::Committed));
    assert_eq!((stage.balance("b", "EUR", "b"), stage.balance("b", "EUR", "mint")), (100, 100));
}

#[test]
fn keys_are_announced_once_and_only_if_they_can_be_used() {
    let mut stage = Stage::default();
    stage.rotate_keys("a");
    let mut unusable = keys(MemberId(99)).public();
    unusable.sealing = [0; 32];
    for keys in [keys(member("a")).public(), keys(member("b")).public(), unusable] {
        let to = Announcement { keys, pass: stream::RotationHash([0; 32]) };
        let change =
            Change::RotateKeys { name: "a".into(), to, overlap: Duration::ZERO, lost: Vec::new() };
        assert_eq!(stage.govern(&change).unwrap_err().code, Code::InvalidRequest);
    }
}

#[test]
fn a_trade_sealed_for_retired_keys_is_not_sent_but_still_gets_its_outcome() {
    let mut stage = Stage::default();
    stage.fund("a", "100 EUR");
    stage.trust("b", "a", Amount::MAX);
    let (old, key) = (stage.registry.clone(), SealingKey::random(&mut stage.rng));
    let hand_in = |stage: &Stage, name| {
        let (trade, rng) = (trade(name, "a pays b 1 EUR"), &mut stage.rng.clone());
        let sealed: Sealed = seal::seal(&trade, Offset::MAX, &old, &key, &Default::default(), rng)?;
        stage.ask(&party("a"), |snapshot| {
            snapshot.advance(&mut snapshot.submit_sealed(&party("a"), sealed)?, rng)
        })
    };
    stage.rotate_keys("c");
    let request = hand_in(&stage, "a/t1").unwrap().send.expect("it is not for c");
    stage.send(member("a"), request.0);

    stage.rotate_keys("b");
    assert_eq!(hand_in(&stage, "a/t2").err().map(|it| it.code), Some(Code::StaleRegistry));
    assert!(hand_in(&stage, "a/t1").unwrap().status.state.is_final());
}

#[test]
fn a_change_of_mandates_that_is_sent_again_after_a_rotation_is_known_for_the_same() {
    let mut stage = Stage::default();
    let all = Revocation { grantee: party("b"), instruments: Vec::new() };
    let change = stage.mandate_change("a", vec![all], Vec::new());
    let submission = stage.ask(&party("a"), |snapshot| snapshot.change_mandates(&change)).unwrap();
    let sequenced_at = stage.send(member("a"), submission).unwrap();
    stage.rotate_keys("a");
    assert_eq!(
        stage.ask(&party("a"), |snapshot| snapshot.mandates_changed_at(&change)),
        Ok(Some(sequenced_at))
    );
}

#[test]
fn the_registry_that_a_client_reads_is_that_of_the_offset_beside_it() {
    let mut stage = Stage::default();
    let before = stage.ask(&party("a"), |snapshot| Ok(snapshot.context().clone())).unwrap();
    stage.rotate_keys("a");
    stage.govern(&add_party("d", "a")).unwrap();
    let disk = stage.disk("a");
    let snapshot = disk.snapshot();
    assert_eq!(
        LedgerSnapshot::new(&*snapshot, &before).unwrap().registry().unwrap(),
        stage.registry
    );
}

/// Calls run on other threads, and so may come at the very moment at which the core has applied a batch,
/// before its shell has done anything more. One that began before the batch must see none of it.
#[test]
fn a_call_that_sees_the_first_commit_in_an_instrument_sees_the_instrument() {
    let (mut stage, mint) = (Stage::default(), party("mint"));
    let (me, governance) = (member("mint"), keys(MemberId::GOVERNANCE).public());
    let mut twin =
        Participant::open(me, keys(me), governance, Arc::new(stage.disk("mint"))).unwrap();
    let listing = Listing { kind: InstrumentKind::Cash, issuer: mint.clone() };
    stage.govern(&Change::AddInstrument { instrument: "USD".parse().unwrap(), listing }).unwrap();
    stage.fund("mint", "5 USD");
    let id = stage.updates("mint", Offset::ZERO).pop().unwrap().trade_id;

    let unread = stage.log.iter().filter(|it| it.timestamp > twin.position().offset);
    let unread = unread.filter_map(|it| it.submission.delivery_to(me, it.sender, it.timestamp));
    let through = Position { offset: stage.now(), ..Position::default() };
    let batch = Batch { deliveries: unread.collect(), through };
    let before = twin.state().view();
    twin.on_batch(&batch, &own_votes(&stage.log, me)).unwrap();
    let after = twin.state().view();

    let issued = Holdings { party: mint.clone(), instrument: None, as_issuer: true, account: None };
    let snapshot = LedgerSnapshot::new(&*after.0, &after.1).unwrap();
    let receipt = snapshot.receipt(&mint, &TradeKey { submitter: mint.clone(), id }).map(drop);
    let balances = snapshot.balances(&issued, snapshot.offset()).unwrap().len();
    assert_eq!(
        (snapshot.offset(), balances, receipt.is_ok()),
        (stage.now(), 1, true),
        "{receipt:?}"
    );
    let snapshot = LedgerSnapshot::new(&*before.0, &before.1).unwrap();
    assert_eq!(snapshot.registry().unwrap(), registry_of(&before.1));
    assert_eq!(snapshot.balances(&issued, snapshot.offset()).unwrap(), []);
}

/// 150 members and 5,000 instruments. Run it with `--nocapture` for the bytes.
#[test]
fn what_the_log_keeps_of_a_change_does_not_grow_with_the_registry() {
    let mut stage = Stage::default();
    let listing = Listing { kind: InstrumentKind::Cash, issuer: party("registrar") };
    for member in (8..152).map(MemberId) {
        let listed = Member { name: member.to_string(), keys: keys(member).public() };
        stage.registry.roster.members.insert(member, listed);
    }
    let instruments = (0..5_000).map(|n| (format!("XS{n:010}").parse().unwrap(), listing.clone()));
    stage.registry.directory.instruments.extend(instruments);
    stage.publish_registry();

    let (name, newcomer) = ("d".to_owned(), keys(MemberId(152)).public());
    let (to, overlap) = (Announcement::from(&keys(MemberId(153))), Duration::ZERO);
    let quota = stream::Quota::new(1 << 20, 1 << 30);
    let changes = [
        ("add-instrument", Change::AddInstrument { instrument: "USD".parse().unwrap(), listing }),
        ("add-party", add_party("e", "a")),
        (
            "admit",
            Change::Admit {
                name: name.clone(),
                keys: newcomer,
                certificates: vec![Default::default()],
                parties: vec![party("d")],
                quota,
            },
        ),
        ("rotate-keys", Change::RotateKeys { name, to, overlap, lost: Vec::new() }),
        ("set-timeout", Change::DecisionTimeout(Duration::from_secs(7))),
    ];
    let kept = changes.map(|(command, change)| {
        let before = stage.log.len();
        stage.govern(&change).unwrap();
        (command, stage.log[before..].iter().map(|it| encode(&it.submission).len()).sum::<usize>())
    });
    println!("{kept:?}");
    assert!(kept.iter().all(|(_, bytes)| *bytes < 1_000), "{kept:?}");
    assert_eq!(registry_at(&stage, "b"), stage.registry);
}

#[test]
fn a_newcomer_learns_a_directory_that_no_one_submission_could_hold() {
    let mut stage = Stage::default();
    let listing = Listing { kind: InstrumentKind::Cash, issuer: party("registrar") };
    let instruments = (0..110_000).map(|n| (format!("X{n:030}").parse().unwrap(), listing.clone()));
    stage.registry.directory.instruments.extend(instruments);
    let whole = stage.registry.directory.changes_since(&Default::default());
    assert!(encode(&whole).len() > stream::MAX_SUBMISSION_BYTES);
    stage.publish_registry();
    stage.rotate_keys("a");

    let me = stage.registry.roster.next_member();
    let (name, parties) = ("d".to_owned(), vec![party("d")]);
    stage
        .govern(&Change::Admit {
            name,
            keys: keys(me).public(),
            certificates: Vec::new(),
            parties,
            quota: Default::default(),
        })
        .unwrap();
    assert_eq!(stage.registry.directory.instruments.len(), 110_003);

    // It restarts after each change, so all that it knows must be on its disk.
    let disk = Arc::new(MemoryStore::default());
    let open =
        || Participant::open(me, keys(me), keys(MemberId::GOVERNANCE).public(), disk.clone());
    for it in &stage.log {
        let deliveries = Vec::from_iter(it.submission.delivery_to(me, it.sender, it.timestamp));
        let through = Position { offset: it.timestamp, ..Position::default() };
        let mut core = open().unwrap();
        core.on_batch(&Batch { deliveries, through }, &|_, _| Ok(Vec::new())).unwrap();
        core.state().flush().unwrap();
    }
    assert!(registry_of(open().unwrap().context()) == stage.registry);
}

#[test]
fn retired_keys_do_not_open_later_changes_to_the_directory() {
    let (mut stage, mut roster) = (Stage::default(), commit::Roster::default());
    stage.govern(&add_party("early", "b")).unwrap();
    stage.rotate_keys("a");
    stage.govern(&add_party("d", "b")).unwrap();

    let (thief, mut key) = (commit::Keyring::new(member("a"), keys(member("a"))), None);
    let mut directory = seal::Directory::default();
    for entry in stage.log.iter().filter(|it| it.sender == MemberId::GOVERNANCE) {
        let delivery =
            entry.submission.delivery_to(member("a"), entry.sender, entry.timestamp).unwrap();
        let founder = keys(MemberId::GOVERNANCE).public();
        let amended = roster.amended(&delivery, &founder).unwrap().unwrap();
        key = seal::DirectoryKey::open(&delivery.part, &thief).ok().or(key);
        if let Some((change, key)) = amended.directory.zip(key.as_ref()) {
            key.open_changes(&[change]).into_iter().for_each(|it| directory.amend(it).unwrap());
        }
        roster = amended.roster;
    }
    assert!(directory.host(&party("early")).is_ok() && directory.host(&party("d")).is_err());
    for node in ["a", "b"] {
        assert_eq!(registry_at(&stage, node), stage.registry);
    }
}

#[test]
fn a_node_reads_the_names_that_it_missed_once_the_keys_that_it_lacks_are_given_up() {
    let mut stage = Stage::default();
    stage.rotate_keys("a");
    let lost = *stage.registry.roster.keys(member("a")).unwrap();
    stage.govern(&add_party("d", "b")).unwrap();
    stage.rotate_keys("b");
    stage.govern(&add_party("e", "b")).unwrap();
    stage.rotate_giving_up("a", vec![lost]);
    stage.restart_without_lost_keys("a");
    assert_eq!(registry_at(&stage, "a"), stage.registry);
    stage.govern(&add_party("f", "b")).unwrap();
    assert_eq!(registry_at(&stage, "a"), stage.registry);
}

/// The member's word that no replica has the keys is wrong, and the one that has them reads their time afterwards (bug 117).
#[test]
fn twins_vote_alike_though_one_has_keys_that_were_given_up() {
    let mut stage = Stage::default();
    stage.fund("a", "10 EUR");
    stage.pause("mint");
    stage.rotate_keys("mint");
    let lost = *stage.registry.roster.keys(member("mint")).unwrap();
    stage.trust("a", "b", Amount::MAX);
    stage.rotate_giving_up("mint", vec![lost]);
    stage.wake("mint");
    let mut twin = stage.fork();
    twin.restart_without_lost_keys("mint");

    let outcomes = [stage, twin].map(|mut stage| {
        stage.submit(&trade("b/t1", "a pays b 1 EUR")).unwrap();
        stage.outcome("a", "b/t1").expect("it is decided")
    });
    assert_eq!(outcomes[0], outcomes[1]);
}

/// The one that has them has only read under them, before they were given up.
#[test]
fn no_replica_passes_over_what_its_twin_has_read_with_keys_that_were_given_up() {
    let mut stage = Stage::default();
    stage.rotate_keys("mint");
    let lost = *stage.registry.roster.keys(member("mint")).unwrap();
    stage.trust("a", "b", Amount::MAX);
    stage.rotate_giving_up("mint", vec![lost]);
    assert_eq!(stage.halted("mint"), None);
    stage.restart_without_lost_keys("mint");
    assert!(matches!(stage.halted("mint"), Some(participant::Fault::MissingKey(_))));
}

/// Its claim is on its way when the keys are given up, and it restarts at each step of its reading.
#[test]
fn twins_store_alike_if_a_claim_comes_too_late() {
    let mut stage = Stage::default();
    stage.delay("mint");
    stage.rotate_keys("mint");
    let (lost, rotated_at) = (*stage.registry.roster.keys(member("mint")).unwrap(), stage.now());
    stage.trust("a", "b", Amount::MAX);
    stage.pause("mint");
    stage.rotate_giving_up("mint", vec![lost]);
    stage.let_through("mint");
    for _ in 0..2 {
        stage.read("mint", stage.now());
    }
    let whole = stage.disk("mint");
    stage.restart("mint", MemoryStore::default());
    stage.stop_reading_at("mint", rotated_at);
    stage.restart("mint", stage.disk("mint"));
    stage.wake("mint");
    let resumed = stage.disk("mint");
    stage.restart_without_lost_keys("mint");
    let rows = |disk: MemoryStore| {
        let rows = store::Store::snapshot(&disk);
        Vec::from_iter(rows.scan(vec![]..vec![backup::OWN_ROWS]).map(Result::unwrap))
    };
    let lacking = rows(stage.disk("mint"));
    assert!(rows(whole) == lacking && rows(resumed) == lacking);
}

/// Bug 250.
#[test]
fn a_claim_that_was_lost_with_its_history_is_made_again_and_no_store_outlives_another_outcome() {
    lose_a_claim(Abandoned::between);
}

/// Bug 916.
#[test]
fn so_is_one_whose_offset_is_in_doubt() {
    lose_a_claim(in_doubt_between);
}

fn in_doubt_between(after: Offset, before: Offset) -> Abandoned {
    let doubted_through = Offset(before.0 - 1);
    Abandoned { doubted_through, ..Abandoned::between(after, Offset(after.0 + 1)) }
}

/// Bug 916. Each search ends with a new connection, on which the node is told the ranges again.
#[test]
fn a_claim_in_doubt_that_stands_holds_no_node_up() {
    let (mut stage, mint) = (Stage::default(), member("mint"));
    stage.delay("mint");
    stage.rotate_keys("mint");
    let after = stage.now();
    stage.pause("mint");
    stage.let_through("mint");
    stage.stop_reading_at("mint", after);
    let through = Position { offset: stage.now(), ..Position::default() };
    let later = stage.log.iter().filter(|it| it.timestamp > after);
    let later = later.filter_map(|it| it.submission.delivery_to(mint, it.sender, it.timestamp));
    let batch = Batch { deliveries: later.collect(), through };

    let (held, governance) = (stage.keyring(mint), keys(MemberId::GOVERNANCE).public());
    let mut core =
        Participant::open(mint, held.keychain().clone(), governance, Arc::new(stage.disk("mint")))
            .unwrap();
    for searches in [true, false] {
        core.on_abandoned(vec![in_doubt_between(after, Offset::MAX)]);
        core.on_head(through.offset);
        assert_eq!(core.on_batch(&batch, &|_, _| Ok(Vec::new())).unwrap().rewinds, searches);
    }
    assert_eq!(core.position(), through);
}

#[test]
fn a_lost_claim_is_made_again_by_a_node_that_has_passed_its_offset_on_the_other_branch() {
    let (mut stage, mint) = (Stage::default(), member("mint"));
    stage.delay("mint");
    stage.rotate_keys("mint");
    let after = stage.now();
    stage.pause("mint");
    stage.let_through("mint");
    stage.stop_reading_at("mint", after);

    let (held, governance) = (stage.keyring(mint), keys(MemberId::GOVERNANCE).public());
    let disk = Arc::new(stage.disk("mint"));
    let mut core = Participant::open(mint, held.keychain().clone(), governance, disk).unwrap();
    let [passed, resumed] = [1, 2].map(|it| stage.now().plus(Duration::from_secs(it)));
    let read_nothing = |core: &mut Participant, offset| {
        let through = Position { offset, ..Position::default() };
        core.on_head(offset);
        core.on_batch(&Batch { deliveries: Vec::new(), through }, &|_, _| Ok(Vec::new())).unwrap()
    };
    read_nothing(&mut core, passed);
    core.on_abandoned(vec![in_doubt_between(after, resumed)]);
    assert_eq!(read_nothing(&mut core, resumed).notices.len(), 1);
}

/// No order has put any offset in doubt, and the surrender comes before the offset of the lost claim.
#[test]
fn a_node_that_read_by_a_lost_claim_stops_where_the_other_branch_gives_its_keys_up() {
    let (mut stage, mint) = (Stage::default(), member("mint"));
    stage.delay("mint");
    stage.rotate_keys("mint");
    let (lost, after) = (*stage.registry.roster.keys(mint).expect("a member"), stage.now());
    let mut kept = Stage::default();
    kept.delay("mint");
    kept.rotate_keys("mint");
    kept.rotate_giving_up("mint", vec![lost]);
    stage.pause("mint");
    stage.pass_to(after.plus(Duration::from_secs(1)));
    stage.let_through("mint");
    stage.stop_reading_at("mint", after);

    kept.restart("mint", stage.disk("mint"));
    let Some(participant::Fault::ReadByAbandonedFate(range)) = kept.halted("mint") else {
        panic!("it reads on with keys that its twin ignores");
    };
    assert!(range.contains(after));
}

/// The node has applied its rotation, and the claim that it had read ahead to is given up with this `range`.
fn lose_a_claim(range: fn(Offset, Offset) -> Abandoned) {
    let (mut stage, mint) = (Stage::default(), member("mint"));
    stage.delay("mint");
    stage.rotate_keys("mint");
    let (lost, after) = (*stage.registry.roster.keys(mint).expect("a member"), stage.now());
    stage.pause("mint");
    stage.let_through("mint");
    stage.stop_reading_at("mint", after);
    let before = stage.now().plus(std::time::Duration::from_secs(1));
    stage.pass_to(before);
    stage.rotate_giving_up("mint", vec![lost]);

    let (held, governance) = (stage.keyring(mint), keys(MemberId::GOVERNANCE).public());
    let disk = Arc::new(stage.disk("mint"));
    let mut core =
        Participant::open(mint, held.keychain().clone(), governance, disk).expect("a store");
    core.on_abandoned(vec![range(after, before)]);
    core.on_head(before);
    let mut read = |offset| {
        let resumed = stage.log.iter().filter(|it| (before..=offset).contains(&it.timestamp));
        let resumed =
            resumed.filter_map(|it| it.submission.delivery_to(mint, it.sender, it.timestamp));
        let through = Position { offset, ..Position::default() };
        core.on_batch(&Batch { deliveries: resumed.collect(), through }, &|_, _| Ok(Vec::new()))
    };
    assert_eq!(read(before).expect("it reads").notices.len(), 1);
    let Err(participant::Fault::ReadByAbandonedFate(range)) = read(stage.now()) else { panic!() };
    assert!(range.contains(after));
}

/// Bug 9400.
#[test]
fn a_node_claims_its_new_keys_although_either_of_its_lanes_is_blocked() {
    for blocked in [Class::Urgent, Class::Completion] {
        let (mut stage, mint) = (Stage::default(), member("mint"));
        stage.pause("mint");
        stage.rotate_keys("mint");
        let keychain = stage.keyring(mint).keychain().clone();
        let (governance, disk) = (keys(MemberId::GOVERNANCE).public(), stage.disk("mint"));
        let mut core = Participant::open(mint, keychain, governance, Arc::new(disk)).unwrap();
        core.on_head(stage.now());
        let mut read = core.position().offset;
        let has_claimed = (0..3).any(|_| {
            let unread = stage.log.iter().filter(|it| it.timestamp > read);
            let deliveries =
                unread.filter_map(|it| it.submission.delivery_to(mint, it.sender, it.timestamp));
            let through = Position { offset: stage.now(), ..Position::default() };
            let batch = Batch { deliveries: deliveries.collect(), through };
            let effects = core.on_batch(&batch, &|_, _| Ok(Vec::new())).unwrap();
            read = through.offset;
            for claim in effects.notices.into_iter().filter(|it| it.class != blocked) {
                stage.send(mint, claim).unwrap();
            }
            stage.pass_to(stage.now().plus(Duration::from_millis(250)));
            effects.rewinds
        });
        assert!(has_claimed, "{blocked:?}");
    }
}

#[test]
fn a_newcomer_claims_its_new_keys_before_it_reads_on_wherever_its_batches_end() {
    let mut stage = Stage::default();
    let me = stage.registry.roster.next_member();
    let [old, new] = [me, MemberId(900)].map(keys);
    let (name, certificates, parties, quota) = ("d".into(), vec![], vec![], Default::default());
    stage
        .govern(&Change::Admit { name, keys: old.public(), certificates, parties, quota })
        .unwrap();
    let (to, overlap) = (Announcement::from(&new), *Change::OVERLAPS.start());
    stage.govern(&Change::RotateKeys { name: "d".into(), to, overlap, lost: vec![] }).unwrap();
    let keychain = envelope::Keychain::from(old).with(new);
    let stream =
        stage.log.iter().filter_map(|it| it.submission.delivery_to(me, it.sender, it.timestamp));
    let stream = Vec::from_iter(stream);
    for split in 1..stream.len() {
        let (governance, disk) = (keys(MemberId::GOVERNANCE).public(), MemoryStore::default());
        let mut core = Participant::open(me, keychain.clone(), governance, Arc::new(disk)).unwrap();
        core.on_head(stream[stream.len() - 1].timestamp);
        let claims = [&stream[..split], &stream[split..]].map(|part| {
            let through =
                Position { offset: part[part.len() - 1].timestamp, ..Position::default() };
            let batch = Batch { deliveries: part.to_vec(), through };
            core.on_batch(&batch, &|_, _| Ok(Vec::new())).unwrap().notices.len()
        });
        assert_eq!((claims, core.position().offset), ([0, 1], stream[split - 1].timestamp));
    }
}
