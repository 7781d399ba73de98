//! A trade whose sides fall into groups that share no leg, under careless and hostile coordinators.

use std::time::Duration;

use commit::codec::encode;
use commit::{BlindTree, Vouched};
use harbourline_simulator::hostile::{Attack, Cover};
use harbourline_simulator::stage::{key, legs, member, party};
use ledger::{Code, Instruction, InstructionState, Obstacle, Outcome, Sides, Term, TradeState};
use seal::{Change, Contribution};
use stream::MemberId;

use crate::Scene;
use crate::instructions::contributions;

const HOUR: Duration = Duration::from_secs(3600);
const KINDS: [Option<Duration>; 2] = [None, Some(HOUR)];
const CASH: &str = "a pays c 10 EUR";

/// The bond's group is on nodes of its own, on the cash group's nodes, on the cash issuer's node, or
/// has a side on the hostile node.
const BONDS: [&str; 4] = [
    "b pays registrar 1 BOND",
    "a-depot pays c-depot 1 BOND",
    "mint-depot pays mint 1 BOND",
    "b pays mallory 1 BOND",
];

/// A cash leg and a bond leg with no party in common, under one id.
struct Dvp {
    scene: Scene,
    name: String,
    bond: &'static str,
    within: Option<Duration>,
}

impl Dvp {
    fn new(coordinator: &str, bond: &'static str, within: Option<Duration>) -> Self {
        let mut scene = Scene::new();
        for host in ["a", "c", "mint"] {
            let party = party(&format!("{host}-depot"));
            scene.stage.govern(&Change::AddParty { party, host: host.into() }).unwrap();
        }
        scene.stage.brief_the_hostile();
        for depot in ["a-depot", "mint-depot"] {
            scene.stage.fund(depot, "1 BOND");
        }
        Self { scene, name: format!("{coordinator}/t1"), bond, within }
    }

    /// The cash group, and then the bond's.
    fn sides(&self) -> [&'static str; 4] {
        let words = Vec::from_iter(self.bond.split(' '));
        ["a", "c", words[0], words[2]]
    }

    fn named(&self, secret: &str) -> Option<Sides> {
        Some(Sides { secret: secret.parse().unwrap(), parties: self.sides().map(party).into() })
    }

    fn instruction(&self, side: &str, sides: Option<Sides>) -> Instruction {
        let mut legs = legs(&format!("{CASH}, {}", self.bond));
        legs.retain(|leg| leg.has_side(&party(side)));
        Instruction { party: party(side), key: key(&self.name), legs, sides }
    }

    /// The cash group gives the first of `named`, and the bond's group the second.
    fn instruct(&mut self, named: [Option<Sides>; 2]) {
        for (place, side) in self.sides().into_iter().enumerate() {
            let instruction = self.instruction(side, named[place / 2].clone());
            self.scene.stage.hand_in(instruction, self.within).unwrap();
        }
    }

    fn instruct_alike(&mut self) {
        self.instruct([self.named("secret"), self.named("secret")]);
    }

    fn coordinate(&mut self, sides: &[&str]) -> Result<TradeState, Code> {
        self.scene.stage.coordinate_within(self.within, &self.name, sides).map_err(|it| it.code)
    }

    /// Those of the cash group, and those of the bond's.
    fn contributions(&self) -> (Vec<Contribution>, Vec<Contribution>) {
        let all = contributions(&self.scene, &self.name);
        all.into_iter().partition(|it| ["a", "c"].contains(&it.party.as_str()))
    }

    /// Whether the cash has moved, and whether the bond has.
    fn moved(&mut self) -> (bool, bool) {
        self.scene.let_deadlines_pass();
        let stage = &self.scene.stage;
        let bonds = stage.balance(self.sides()[3], "BOND", "registrar");
        (stage.balance("c", "EUR", "mint") > 0, bonds > 0)
    }
}

#[test]
fn groups_that_name_the_sides_settle_together_and_have_receipts() {
    for (bond, within) in BONDS[..3].iter().flat_map(|bond| KINDS.map(|kind| (bond, kind))) {
        let mut dvp = Dvp::new("c", bond, within);
        dvp.instruct_alike();
        dvp.coordinate(&dvp.sides()).unwrap();
        assert_eq!(dvp.moved(), (true, true), "{bond}");

        let (mint, stage) = (party("mint"), &dvp.scene.stage);
        let key = key("c/t1");
        let asked = stage
            .ask(&mint, |snapshot| Ok((snapshot.receipt(&mint, &key)?, snapshot.public_keys()?)));
        let (receipt, keys) = asked.unwrap();
        receipt.verify(&keys).unwrap();
    }
}

#[test]
fn a_careless_coordinator_settles_nothing_and_can_put_it_right() {
    let mut dvp = Dvp::new("c", BONDS[0], None);
    dvp.instruct_alike();
    assert_eq!(dvp.coordinate(&["a", "c"]), Err(Code::InstructionMismatch));
    assert_eq!(dvp.moved(), (false, false));
    dvp.coordinate(&dvp.sides()).unwrap();
    assert_eq!(dvp.moved(), (true, true));
}

#[test]
fn an_honest_coordinator_makes_no_trade_of_groups_that_are_not_tied_together() {
    for (bond, within) in BONDS[..3].iter().flat_map(|bond| KINDS.map(|kind| (bond, kind))) {
        for secrets in [[None, None], [Some("one"), None], [Some("one"), Some("another")]] {
            let mut dvp = Dvp::new("c", bond, within);
            dvp.instruct(secrets.map(|secret| dvp.named(secret?)));
            let answer = dvp.coordinate(&dvp.sides());
            assert_eq!(dvp.moved(), (false, false), "{bond} with {secrets:?}");
            let state = dvp.scene.stage.instruction("c", "c/t1").unwrap().state;
            match within {
                None => assert_eq!(answer, Err(Code::InstructionMismatch)),
                Some(_) => assert_eq!(state, InstructionState::Mismatched),
            }
        }
    }
}

#[test]
fn a_side_is_shown_that_its_counterparty_has_not_named_the_sides() {
    let mut dvp = Dvp::new("c", BONDS[0], Some(HOUR));
    for (side, named) in [("a", dvp.named("")), ("c", None)] {
        dvp.scene.stage.hand_in(dvp.instruction(side, named), Some(HOUR)).unwrap();
    }
    dvp.scene.let_deadlines_pass();
    let shown = dvp.scene.stage.instruction("c", "c/t1").unwrap();
    assert_eq!(shown.waiting_for, [Obstacle::InstructedOtherwise(party("a"))]);
    assert!(shown.allegements[0].names_sides);
}

#[test]
fn a_hostile_coordinator_cannot_leave_a_named_group_out() {
    // The hostile node's core follows nothing up, so its side takes part only without a time.
    let cases = BONDS.iter().flat_map(|bond| KINDS.map(|kind| (bond, kind))).take(7);
    for ((bond, within), cover) in cases.flat_map(|case| Cover::ALL.map(|cover| (case, cover))) {
        let mut dvp = Dvp::new("mallory", bond, within);
        dvp.instruct_alike();
        let (cash, bonds) = dvp.contributions();
        let request = dvp.scene.stage.hostile().coordinate(&cash, &bonds, cover);
        dvp.scene.send(request);
        assert_eq!(dvp.moved(), (false, false), "{bond} under {cover:?}");
        dvp.scene.assert_unharmed();
    }
}

/// The other tests of a hostile coordinator rest on this: only its tampering stops its trades.
#[test]
fn a_hostile_coordinator_can_settle_exactly_the_named_sides() {
    for bond in BONDS {
        let mut dvp = Dvp::new("mallory", bond, None);
        dvp.instruct_alike();
        let (cash, bonds) = dvp.contributions();
        let all = [cash, bonds].concat();
        let request = dvp.scene.stage.hostile().coordinate(&all, &[], Cover::OwnLeaves);
        dvp.scene.send(request);
        assert_eq!(dvp.moved(), (true, true), "{bond}");
    }
}

#[test]
fn a_hostile_coordinator_cannot_join_sides_that_disagree() {
    for (bond, within) in BONDS[..3].iter().flat_map(|bond| KINDS.map(|kind| (bond, kind))) {
        for case in 0..4 {
            let mut dvp = Dvp::new("mallory", bond, within);
            let only = |sides: &[&str]| Some(sides.iter().copied().map(party).collect());
            let (sides, all) = (dvp.sides(), dvp.named("one"));
            dvp.instruct(match case {
                0 => [all, None],
                1 => [all, dvp.named("another")],
                2 => [only(&sides[..2]), None],
                _ => [only(&sides[..2]), only(&sides[2..])],
            });
            let (cash, bonds) = dvp.contributions();
            let (kept, cover) = ([cash, bonds].concat(), Cover::OwnLeaves);
            let request = dvp.scene.stage.hostile().coordinate(&kept, &[], cover);
            dvp.scene.send(request);
            assert_eq!(dvp.moved(), (false, false), "{bond} in case {case}");
        }
    }
}

/// No named side sees the added leg, so only its issuer can object.
#[test]
fn a_hostile_coordinator_cannot_add_a_leg_of_its_own() {
    for within in KINDS {
        let mut dvp = Dvp::new("mallory", BONDS[0], within);
        dvp.scene.stage.trust("a", "mallory", ledger::Amount::MAX);
        dvp.scene.attack(Attack::AsItIs, "mallory/gift", "a pays mallory 1 EUR");
        assert_eq!(dvp.scene.stage.outcome("a", "mallory/gift"), Some(Outcome::Committed));
        dvp.instruct_alike();
        let ((cash, bonds), own) =
            (dvp.contributions(), legs("mallory pays mallory 1 EUR").remove(0));
        let request =
            dvp.scene.stage.hostile().coordinate_with_a_stranger(&[cash, bonds].concat(), own);
        dvp.scene.send(request);
        assert_eq!(dvp.moved(), (false, false));
    }
}

#[test]
fn other_sides_under_the_same_id_are_other_terms() {
    for within in KINDS {
        let mut dvp = Dvp::new("c", BONDS[0], within);
        dvp.instruct_alike();
        let (a, key) = (party("a"), dvp.instruction("a", None).key);
        let filed = dvp.scene.stage.ask(&a, |snapshot| snapshot.instruction(&a, &key, &|_| false));
        let term = filed.unwrap().term.unwrap();
        for is_settled in [false, true] {
            if is_settled {
                dvp.coordinate(&dvp.sides()).unwrap();
            }
            for (named, is_retry) in
                [(dvp.named("secret"), true), (dvp.named(""), false), (None, false)]
            {
                let answer = dvp.scene.stage.instruct_until(dvp.instruction("a", named), term);
                assert_eq!(answer.err().map(|it| it.code), (!is_retry).then_some(Code::IdConflict));
            }
        }
        assert_eq!(dvp.moved(), (true, true));
    }
}

/// The cash issuer and the mediator must not learn of the depots, nor be able to test a guess at them.
#[test]
fn no_other_node_gets_a_name_or_a_salt_beyond_its_own_legs() {
    let tags_of_a_run = |seed: u8| {
        let mut dvp = Dvp::new("c", BONDS[1], None);
        dvp.scene.stage.rng = rand::SeedableRng::from_seed([seed; 32]);
        dvp.instruct([dvp.named(""), dvp.named("")]);
        let before = dvp.scene.stage.log.len();
        dvp.coordinate(&dvp.sides()).unwrap();
        let (stage, mint) = (&dvp.scene.stage, member("mint"));
        let request = &stage.log[before];
        let [issuers, mediators] = [mint, MemberId::MEDIATOR].map(|to| {
            request.submission.delivery_to(to, request.sender, request.timestamp).unwrap()
        });

        let sealed = Vouched::of(&issuers).unwrap().sealed;
        let view = seal::open(sealed, &stage.keyring(mint), &stage.registry.directory).unwrap();
        let seen = view.sides.unwrap();
        assert_eq!(Vec::from_iter(seen.salts.keys()), [&party("a"), &party("c")]);
        assert!(seen.seed.is_none());
        let tree = BlindTree::open(&mediators, &stage.keyring(MemberId::MEDIATOR)).unwrap();
        assert!(!encode(&(tree, &seen)).windows(5).any(|bytes| bytes == b"depot"));
        seen.tags
    };
    // Even without a secret, the same sides under the same id get other tags.
    let (first, second) = (tags_of_a_run(1), tags_of_a_run(2));
    assert!(first.len() == 4 && first.iter().all(|tag| !second.contains(tag)));
}

#[test]
fn counterparties_are_still_seen_to_share_a_leg_across_a_rotation() {
    let mut dvp = Dvp::new("b", BONDS[0], None);
    let (payee, end) = (dvp.instruction("c", None), dvp.scene.stage.now().plus(HOUR));
    dvp.scene.stage.instruct_until(payee, Term::Once(end)).unwrap();
    ["a", "c"].into_iter().for_each(|node| dvp.scene.stage.rotate_keys(node));
    dvp.scene.stage.pass_to(dvp.scene.stage.now().plus(HOUR / 2));
    dvp.scene.stage.hand_in(dvp.instruction("a", None), None).unwrap();
    dvp.coordinate(&["a", "c"]).unwrap();
    assert_eq!(dvp.moved(), (true, false));
}

/// Each request takes the id at every honest node that it reaches, and a commit needs all of its own.
#[test]
fn an_id_that_a_hostile_host_uses_twice_never_commits_for_one_named_side_and_aborts_for_another() {
    for is_decoy_first in [true, false] {
        let mut dvp = Dvp::new("mallory", BONDS[0], None);
        dvp.instruct_alike();
        let (cash, bonds) = dvp.contributions();
        let hostile = dvp.scene.stage.hostile();
        let mut requests = [
            hostile.coordinate(&[cash.clone(), bonds.clone()].concat(), &[], Cover::OwnLeaves),
            hostile.coordinate(&bonds, &cash, Cover::NoLeaves),
        ];
        requests.rotate_left(is_decoy_first.into());
        requests.into_iter().for_each(|request| _ = dvp.scene.send(request));
        assert_eq!(dvp.moved(), (!is_decoy_first, !is_decoy_first));
        for side in ["a", "c", "b", "registrar", "mint"] {
            let outcome = dvp.scene.stage.outcome(side, "mallory/t1").unwrap();
            assert_eq!(outcome == Outcome::Committed, !is_decoy_first, "{side}");
        }
    }
}
