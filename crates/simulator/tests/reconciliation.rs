//! What reconciliation finds on a disk that has been altered, and what it costs.

#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use harbourline_simulator::stage::{Stage, key, keys, legs, member, party, trade};
use ledger::{Account, Amount, Leg, LegKind, Offset, Trade};
use participant::{Digest, Notice, Participant, ROUNDS_PER_SCRUB, Reconciler, Statement};
use store::{MemoryStore, Row, Store};
use stream::{Batch, MemberId, Position, Submission};

const CONTRACTS: u32 = 20_000;

/// `a` has many contracts of `EUR`, and a lot of `BOND`.
fn market() -> Stage {
    let mut stage = Stage::default();
    stage.fund("a", "5 BOND as L1");
    stage.trust("a", "mint", Amount::MAX);
    stage.trust("b", "a", Amount::MAX);
    let kind = LegKind::Issue { contracts: CONTRACTS };
    let legs = vec![Leg { kind, ..legs("mint issues a 200000 EUR").remove(0) }];
    stage.submit(&Trade { key: key("mint/many"), legs }).unwrap();
    stage
}

/// Returns the statements of one round, and how many rows it read.
fn round(
    stage: &Stage,
    name: &str,
    reconciler: &mut Reconciler,
    disk: &MemoryStore,
) -> (Vec<Submission>, usize) {
    let (db, context) = (disk.snapshot(), stage.context(name));
    reconciler.begin_round(&*db, &context).unwrap();
    let steps =
        Vec::from_iter(std::iter::from_fn(|| reconciler.step(&*db, &context, 100).unwrap()));
    assert!(steps.iter().all(|step| step.rows < 1_300), "a step is not bounded");
    let rows = steps.iter().map(|step| step.rows).sum();
    (steps.into_iter().filter_map(|step| Some(step.send?.1)).collect(), rows)
}

/// What each recipient finds to differ, once it has read the submissions.
fn alarms(stage: &Stage, sender: &str, submissions: Vec<Submission>) -> Vec<String> {
    let mut alarms = Vec::new();
    for name in ["a", "b", "mint", "registrar"] {
        let (me, disk, offset) = (member(name), Arc::new(stage.disk(name)), stage.now().0 + 1);
        let governance = keys(MemberId::GOVERNANCE).public();
        let mut core = Participant::open(me, keys(me), governance, disk).unwrap();
        let deliveries =
            submissions.iter().filter_map(|it| it.delivery_to(me, member(sender), Offset(offset)));
        let through = Position { offset: Offset(offset), ..Position::default() };
        let effects = core
            .on_batch(&Batch { deliveries: deliveries.collect(), through }, &|_, _| Ok(Vec::new()))
            .unwrap();

        let mut reconciler = Reconciler::new(0);
        effects.statements.into_iter().for_each(|(from, it)| reconciler.on_statement(from, it));
        let db = core.state().snapshot();
        while let Some(step) = reconciler.step(&*db, core.context(), 100).unwrap() {
            let differing =
                step.found.into_iter().flat_map(|(_, found)| found).filter(|it| !it.agrees);
            alarms.extend(differing.map(|it| format!("{name}: {} {}", it.owner, it.instrument)));
        }
        assert!(reconciler.is_idle());
    }
    alarms
}

/// The rows of a table, which its tag and the account name.
fn rows(disk: &MemoryStore, prefix: &str) -> Vec<Row> {
    let end = [prefix.as_bytes(), &[u8::MAX]].concat();
    disk.snapshot().scan(prefix.into()..end).collect::<Result<_, _>>().unwrap()
}

fn row(disk: &MemoryStore, prefix: &str) -> Row {
    let mut rows = rows(disk, prefix);
    rows.swap_remove(rows.len() / 2)
}

fn alter(disk: &MemoryStore, prefix: &str) {
    let (key, mut value) = row(disk, prefix);
    value[0] ^= 2;
    disk.write(&[(key, Some(value))].into()).unwrap();
}

#[test]
fn an_altered_or_missing_contract_lot_or_balance_is_found_by_the_one_peer_that_shares_it() {
    let stage = market();
    let found = |disk: &MemoryStore| {
        alarms(&stage, "a", round(&stage, "a", &mut Reconciler::new(0), disk).0)
    };
    assert!(found(&stage.disk("a")).is_empty());
    for (prefix, alarm) in
        [("ca\0EUR", "mint: a EUR"), ("ha\0EUR", "mint: a EUR"), ("La\0BOND", "registrar: a BOND")]
    {
        let disk = stage.disk("a");
        alter(&disk, prefix);
        assert_eq!(found(&disk), [alarm]);
        if !prefix.starts_with('h') {
            disk.write(&[(row(&disk, prefix).0, None)].into()).unwrap();
            assert_eq!(found(&disk), [alarm]);
        }
    }
}

/// The balance stays as it was, so only the digest of the contracts can tell.
#[test]
fn one_contract_among_thousands_is_found_whichever_of_its_bytes_is_altered_on_either_disk() {
    let mut stage = market();
    ["7 EUR", "8 EUR", "9 EUR"].into_iter().for_each(|amount| stage.fund("a", amount));
    for (name, alarm) in [("a", "mint: a EUR"), ("mint", "a: a EUR")] {
        let found = |key: &[u8], value: Vec<u8>| {
            let disk = stage.disk(name);
            disk.write(&[(key.to_vec(), Some(value))].into()).unwrap();
            alarms(&stage, name, round(&stage, name, &mut Reconciler::new(0), &disk).0)
        };
        // A row ends with the number of its contracts, as a varint.
        let rows = rows(&stage.disk(name), "ca\0EUR");
        let (key, single) = &rows[rows.len() - 2];
        assert!(single.ends_with(&[0, 1]) && found(key, single.clone()).is_empty());
        for index in 0..single.len() {
            let mut altered = single.clone();
            altered[index] ^= 1;
            assert_eq!(found(key, altered), [alarm], "byte {index}");
        }
        let (key, span) = &rows[1];
        let rest = span.strip_suffix(&[0x80, 8]).expect("a span of 1,024");
        assert_eq!(found(key, [rest, &[0xff, 7]].concat()), [alarm], "a span of 1,023");
    }
}

#[test]
fn a_node_that_has_lost_a_whole_account_learns_it_from_its_peer() {
    let mut stage = market();
    let disk = stage.disk("a");
    disk.write(&[(row(&disk, "ha\0EUR").0, None)].into()).unwrap();
    stage.restart("a", disk);
    let (statements, _) = round(&stage, "mint", &mut Reconciler::new(0), &stage.disk("mint"));
    assert_eq!(alarms(&stage, "mint", statements), ["a: a EUR"]);
}

#[test]
fn commits_after_a_statement_make_no_difference() {
    let mut stage = market();
    let (statements, _) = round(&stage, "a", &mut Reconciler::new(0), &stage.disk("a"));
    stage.submit(&trade("a/t1", "a pays b 15005 EUR, a pays b 5 BOND as L1")).unwrap();
    stage.fund("a", "7 BOND as L2");
    assert_eq!(stage.balance("b", "EUR", "mint"), 15_005);
    assert!(alarms(&stage, "a", statements).is_empty());
}

#[test]
fn a_round_reads_a_share_of_the_rows_and_a_few_rounds_find_a_row_altered_since_it_was_read() {
    let (mut stage, mut reconciler) = (market(), Reconciler::new(0));
    let (_, first) = round(&stage, "a", &mut reconciler, &stage.disk("a"));
    assert!(first > CONTRACTS as usize);

    stage.submit(&trade("a/t1", "a pays b 25 EUR")).unwrap();
    let disk = stage.disk("a");
    alter(&disk, "ca\0EUR");
    let rounds = (0..ROUNDS_PER_SCRUB).map(|_| round(&stage, "a", &mut reconciler, &disk));
    let (mut statements, rows): (Vec<_>, Vec<_>) = rounds.unzip();
    assert!(rows.iter().sum::<usize>() < first * 3 / 2, "{rows:?} after {first}");
    assert_eq!(alarms(&stage, "a", statements.pop().unwrap()), ["mint: a EUR"]);
}

#[test]
fn a_hostile_member_raises_an_alarm_only_about_what_it_could_share() {
    let stage = market();
    let accounts = [("a", "EUR"), ("b", "EUR"), ("mallory", "EUR"), ("a", "JUNK"), ("a", "NONE")];
    let lies = accounts
        .map(|(owner, it)| (Account::new(party(owner), it.parse().unwrap()), Digest::default()));
    let tell = |at| {
        let statement = Statement::new(7, at, &lies.clone().into(), Default::default());
        let mallory = stage.keyring(member("mallory"));
        let to = |name| {
            statement
                .clone()
                .submission(member(name), stage.now(), &mallory, Default::default())
                .unwrap()
        };
        alarms(&stage, "mallory", ["a", "b", "mint", "registrar"].map(to).into())
    };
    assert_eq!(tell(stage.now()), ["a: a JUNK", "mint: mallory EUR"]);
    assert_eq!(tell(Offset::ZERO), ["a: a JUNK", "mint: mallory EUR"]);
    assert!(tell(Offset::MAX).is_empty());
}

/// `a` has so many accounts at `mint` that their digests would not fit in one submission. They are
/// copies of one row, and the same on both disks.
fn with_many_accounts() -> (Stage, [MemoryStore; 2], Vec<String>) {
    let mut stage = Stage::default();
    stage.fund("a", "5 EUR as L1");
    let listing = stage.registry.directory.instruments.get(&"EUR".parse().unwrap()).unwrap();
    let names = Vec::from_iter((0..60_000).map(|number| format!("X{number:063}")));
    let instruments = names.iter().map(|it| (it.parse().unwrap(), listing.clone()));
    stage.registry.directory.instruments.extend(instruments);
    stage.publish_registry();
    let disks = ["a", "mint"].map(|node| {
        let disk = stage.disk(node);
        let (key, holding) = row(&disk, "ha\0EUR");
        let key = String::from_utf8(key).unwrap();
        let copies = names.iter().map(|it| (key.replace("EUR", it).into(), Some(holding.clone())));
        disk.write(&copies.collect()).unwrap();
        disk
    });
    (stage, disks, names)
}

#[test]
fn accounts_that_fill_several_statements_are_all_compared_and_a_missing_page_is_noticed() {
    let (stage, [owners, issuers], names) = with_many_accounts();
    alter(&owners, &format!("ha\0{}", names[50_000]));
    let run = |name, reconciler: &mut Reconciler, disk: &MemoryStore| {
        let (db, context) = (disk.snapshot(), stage.context(name));
        Vec::from_iter(std::iter::from_fn(|| reconciler.step(&*db, &context, 10_000).unwrap()))
    };
    let (mut owner, mut issuer) = (Reconciler::new(0), Reconciler::new(0));
    owner.begin_round(&*owners.snapshot(), &stage.context("a")).unwrap();
    let sent = run("a", &mut owner, &owners).into_iter().filter_map(|it| it.send);
    let statements = Vec::from_iter(sent.map(|(to, submission)| {
        assert_eq!(submission.check(member("a")), Ok(()));
        let delivery = submission.delivery_to(to, member("a"), stage.now()).unwrap();
        match Notice::open(&delivery, &stage.keyring(to), &stage.registry.directory)
            .unwrap()
            .remove(0)
        {
            Notice::Statement(statement) => statement,
            _ => panic!("it is no statement"),
        }
    }));

    let mut compare = |statements: &[Statement]| {
        issuer.begin_round(&*issuers.snapshot(), &stage.context("mint")).unwrap();
        statements.iter().for_each(|it| issuer.on_statement(member("a"), it.clone()));
        let found = run("mint", &mut issuer, &issuers).into_iter().filter_map(|it| it.found);
        (Vec::from_iter(found.flat_map(|(_, found)| found)), Vec::from_iter(issuer.uncompared(1)))
    };
    assert_eq!(compare(&[]).1, []);
    assert_eq!(compare(&[&statements[..2], &statements[3..]].concat()).1, [member("a")]);
    let (found, uncompared) = compare(&statements);
    let differing = found.iter().filter(|it| !it.agrees).map(|it| it.instrument.to_string());
    assert_eq!(Vec::from_iter(differing), [names[50_000].clone()]);
    assert_eq!((found.len(), uncompared), (names.len() + 1, Vec::new()));
}
