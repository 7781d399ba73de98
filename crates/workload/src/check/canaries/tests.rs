use std::fs;

use proptest::prelude::*;

use super::{Canaries, Owed, Place, Search, search::CHUNK_BYTES};
use crate::{
    check::{Breach, Findings, tests::story::*},
    spill::Scratch,
    trace::{MAX_MEMO_BYTES, PartyId, Trade},
};

const CANARY: &str = "canary-5f1c";

/// A payment from Alice (`p2`) to each receiver, in the euros of the bank (`p0`).
fn with_canaries<T>(payments: &[(PartyId, &str)], test: impl FnOnce(&Canaries) -> T) -> T {
    let payment = |&(to, memo): &(PartyId, &str)| {
        let mut trade = Trade { id: "order-2027-17".into(), ..TRADES[PAYMENT].clone() };
        (trade.submitter, trade.legs[0].to, trade.legs[0].memo) = (REGISTRAR, to, memo.into());
        trade
    };
    let trades: Vec<_> = payments.iter().map(payment).collect();
    test(&Canaries::new(&WORLD, &trades, &Scratch::default()))
}

fn count(findings: &Findings, kind: Breach) -> u64 {
    findings.counts().get(&kind).copied().unwrap_or(0)
}

fn leaks(canaries: &Canaries, node: &str, bytes: impl AsRef<[u8]>) -> u64 {
    count(&search_stores(canaries, &[(node, bytes.as_ref())], false), Breach::LeakedCanary)
}

/// Searches these nodes' stores, and holds all participants to having the memos if `committed`.
fn search_stores(canaries: &Canaries, stores: &[(&str, &[u8])], committed: bool) -> Findings {
    let search = Search::new(canaries);
    for &(node, bytes) in stores {
        search.examine(Place { kind: (), node, name: "its store" }, bytes).unwrap();
    }
    let hosts = Vec::from_iter(WORLD.participant_ids());
    search.finish(Some(Owed { kind: (), hosts: &hosts, is_committed: &|_| committed })).0
}

fn search_nodes(canaries: &Canaries, nodes: &std::path::Path) -> std::io::Result<Findings> {
    let search = Search::new(canaries);
    search.examine_nodes((), nodes)?;
    Ok(search.finish(None).0)
}

#[test]
fn a_leaked_canary_is_caught_on_every_node_but_its_stakeholders() {
    let nodes = tempfile::tempdir().unwrap();
    let stakeholders = ["p0", "p2", "p3", "p3-1"];
    // `p1` hosts the submitter, which gives it no right to the leg. `p3` has no replica 2.
    let others = ["mediator-1", "p1", "p3-2", "p5-1", "sequencer-0"];
    for node in stakeholders.iter().chain(&others) {
        let data = nodes.path().join(node).join("data/deep");
        fs::create_dir_all(&data).unwrap();
        fs::write(data.join("7.log"), [b"\0\xff", CANARY.as_bytes()].concat()).unwrap();
    }
    let findings = with_canaries(&[(BOB, CANARY)], |it| search_nodes(it, nodes.path()).unwrap());
    let expected = others.map(|node| {
        format!("the memo of leg 1 of order-2027-17 is in {node}/data/deep/7.log at byte 2")
    });
    assert_eq!(findings.violations().map(|it| it.message.clone()).collect::<Vec<_>>(), expected);
}

#[test]
fn a_canary_in_a_log_is_a_leak_even_at_its_stakeholder() {
    let nodes = tempfile::tempdir().unwrap();
    fs::create_dir(nodes.path().join("p3")).unwrap();
    fs::write(nodes.path().join("p3/node.log"), CANARY).unwrap();
    let findings = with_canaries(&[(BOB, CANARY)], |it| search_nodes(it, nodes.path()).unwrap());
    assert_eq!(count(&findings, Breach::LeakedCanary), 1);
}

#[test]
fn a_missing_folder_is_an_error_and_not_a_clean_search() {
    assert!(with_canaries(&[(BOB, CANARY)], |it| search_nodes(it, "no/nodes".as_ref()).is_err()));
}

#[test]
fn a_canary_is_found_once_wherever_it_lies_across_two_chunks() {
    let longest = &"0123456789 abcdef".repeat(300)[..MAX_MEMO_BYTES];
    with_canaries(&[(BOB, CANARY), (BOB, longest)], |canaries| {
        for memo in [CANARY, longest] {
            for edge in [CHUNK_BYTES - MAX_MEMO_BYTES, CHUNK_BYTES, 2 * CHUNK_BYTES] {
                for before_edge in [0, 1, 5, memo.len() - 1, memo.len(), memo.len() + 1] {
                    let bytes = [&vec![0; edge - before_edge], memo.as_bytes()].concat();
                    assert_eq!(leaks(canaries, "p5", bytes), 1, "{edge} {before_edge}");
                }
            }
        }
    });
}

#[test]
fn a_repeated_memo_may_be_at_the_stakeholders_of_any_of_its_legs() {
    with_canaries(&[(BOB, CANARY), (CAROL, CANARY)], |canaries| {
        assert_eq!(["p3", "p4", "p5"].map(|node| leaks(canaries, node, CANARY)), [0, 0, 1]);
    });
}

#[test]
fn a_memo_that_is_part_of_a_nodes_own_is_no_leak_there() {
    with_canaries(
        &[(BOB, "canary-12"), (CAROL, "canary-123"), (CAROL, "re canary-12, again")],
        |it| {
            assert_eq!(leaks(it, "p4", "canary-123 and re canary-12, again"), 0);
            assert_eq!(leaks(it, "p4", "canary-123 and canary-12"), 1);
            assert_eq!(leaks(it, "p3", ["canary-12", "3rd field"].concat()), 0);
            assert_eq!(leaks(it, "p3", "re canary-12, again"), 1);
        },
    );
}

#[test]
fn memos_that_could_be_there_by_chance_are_skipped_and_counted() {
    let ordinary = [
        "fee",
        "settlement",
        "2027-01-04",
        "deadbeef01",
        &"0".repeat(64),
        "sider-no-1",
        "order-2027-17",
    ];
    let memos: Vec<_> = ordinary.iter().chain(&["", CANARY]).map(|memo| (BOB, *memo)).collect();
    with_canaries(&memos, |canaries| {
        assert_eq!((canaries.searched(), canaries.skipped()), (1, ordinary.len()));
        assert_eq!(leaks(canaries, "p5", ordinary.join(" ")), 0);
    });
}

#[test]
fn a_search_that_misses_a_canary_at_a_stakeholder_is_caught() {
    with_canaries(&[(BOB, CANARY)], |canaries| {
        let stores = ["p0", "p2", "p3-1"].map(|node| (node, CANARY.as_bytes()));
        let found = |nodes: usize, committed| search_stores(canaries, &stores[..nodes], committed);
        assert_eq!(found(2, true).counts(), &[(Breach::CanaryNotFound, 1)].into());
        assert!(found(2, false).is_clean());
        assert!(found(3, true).is_clean());
    });
}

#[test]
fn a_memo_in_another_kind_of_place_does_not_stand_in_for_the_one_that_is_owed() {
    with_canaries(&[(BOB, CANARY)], |canaries| {
        let search = Search::new(canaries);
        search
            .examine(Place { kind: "file", node: "p3", name: "a file" }, CANARY.as_bytes())
            .unwrap();
        let owed =
            Owed { kind: "store", hosts: &[WORLD[BOB].participant], is_committed: &|_| true };
        assert_eq!(count(&search.finish(Some(owed)).0, Breach::CanaryNotFound), 1);
    });
}

proptest! {
    #[test]
    fn the_search_finds_what_a_naive_one_does(
        memos in prop::collection::btree_set("(wxyz-)?[xy]{3,9}(é|wxyz-)vwxz-", 1..20),
        pieces in prop::collection::vec((any::<prop::sample::Index>(), "[xyq]{0,3}", 0..3usize), 0..30),
    ) {
        let memos: Vec<_> = memos.iter().map(|memo| (BOB, memo.as_str())).collect();
        let piece = |(memo, gap, cut): &(prop::sample::Index, String, usize)| {
            [&memo.get(&memos).1[*cut..], gap].concat()
        };
        let text = pieces.iter().map(piece).collect::<String>().into_bytes();
        let naive = memos.iter().map(|(_, memo)| {
            text.windows(memo.len()).filter(|&window| window == memo.as_bytes()).count() as u64
        });
        prop_assert_eq!(with_canaries(&memos, |it| leaks(it, "p5", &text)), naive.sum::<u64>());
    }
}
