//! A proposal that has a quorum's signatures, and that the governors have since overtaken or taken back.

use std::fs;

use crate::council::Office;
use crate::support::{self, TestCluster, failure, success};

/// Any two of alice, bob and the first governor are a quorum.
fn two_of_three(test: &TestCluster) -> Office<'_> {
    let office = Office { dir: test.dir(), cluster: test.dir() };
    ["alice", "bob"].iter().for_each(|name| office.make_keys(name));
    let appoint = "govern set-governors --add alice.governor bob.governor --threshold 2 --dir .";
    success(&mut office.command(appoint));
    ["alice", "bob"].iter().for_each(|name| office.equip(name));
    office
}

fn sign(office: &Office, words: &str, file: &str) {
    success(&mut office.at_home("alice", &format!("{words} --propose {file}")));
    success(&mut office.at_home("bob", &format!("sign {file}")));
}

/// Bug 2502.
#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_correction_does_not_undo_a_later_one() {
    let test = TestCluster::start_with(&support::consortium(3)).await;
    let office = two_of_three(&test);
    let euro = "add-instrument EUR --kind cash --issuer central-bank --correct";
    let bank = "add-party bank-a --host bank-a --correct";
    let rows = "name,kind,issuer,decimals\nLU0001,fund,registrar,1\nEUR,cash,central-bank,5\n";
    fs::write(test.dir().join("two.csv"), rows).unwrap();
    sign(
        &office,
        "add-instrument XS0001 --kind bond --issuer registrar --correct --decimals 1",
        "other",
    );
    for (abandoned, later) in [
        (format!("{euro} --decimals 3"), format!("{euro} --decimals 2")),
        (format!("{euro} --isin US0378331005"), format!("{euro} --isin DE000BAY0017")),
        (format!("{bank} --bic DEUTDEFF"), format!("{bank} --bic COBADEFF")),
        ("add-instruments two.csv --correct".to_owned(), format!("{euro} --decimals 4")),
    ] {
        sign(&office, &abandoned, "abandoned");
        office.carry(&later);
        for words in ["show abandoned", "submit abandoned"] {
            let (code, _) = failure(&mut office.at_the_records("bob", words));
            assert_eq!(code, "STALE_PROPOSAL", "{abandoned}");
        }
    }
    success(&mut office.at_the_records("bob", "submit other"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_describes_a_name_in_two_of_its_pieces_does_not_overtake_itself() {
    let test = TestCluster::start().await;
    let office = two_of_three(&test);
    let between = String::from_iter((0..3_000).map(|it| format!("B{it},bond,registrar,,\n")));
    let rows = format!(
        "name,kind,issuer,decimals,isin\nEUR,cash,central-bank,2,\n{between}\
         EUR,cash,central-bank,,US0378331005\n"
    );
    fs::write(test.dir().join("many.csv"), rows).unwrap();
    office.carry("add-instruments many.csv");
    let found = success(&mut office.command("registry --isin US0378331005 --as bank-a --dir ."));
    assert_eq!(found["instruments"][0]["decimals"], 2);
}

/// Bug 2503. It is the replicas that refuse, since the command reads no log for an order.
#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_was_signed_before_all_proposals_were_voided_is_not_obeyed() {
    let test = TestCluster::start_with(&support::consortium(4)).await;
    let office = two_of_three(&test);
    for words in ["retire-sequencer sequencer-3", "reinstate-sequencer sequencer-3"] {
        sign(&office, words, "voided");
        office.carry("void-proposals");
        assert_eq!(failure(&mut office.at_home("bob", "submit voided")).0, "STALE_PROPOSAL");
        sign(&office, words, "wanted");
        office.carry(&format!("add-party {} --host bank-a", words.split(' ').next().unwrap()));
        success(&mut office.at_home("bob", "submit wanted"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_has_lapsed_is_said_to_have() {
    let test = TestCluster::start_with(&support::consortium(4)).await;
    let office = Office { dir: test.dir(), cluster: test.dir() };
    let govern = |words: &str| office.command(&format!("govern {words} --dir ."));
    success(&mut govern("retire-sequencer sequencer-3 --propose order"));
    let proposal = fs::read_to_string(test.dir().join("order")).unwrap();
    let term = proposal.lines().find(|it| it.starts_with("valid_until")).unwrap();
    fs::write(test.dir().join("order"), proposal.replace(term, "valid_until = 1")).unwrap();
    for step in ["sign order", "submit order"] {
        assert_eq!(failure(&mut govern(step)).0, "STALE_PROPOSAL", "{step}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_governors_removal_can_be_run_again_and_a_misspelt_one_is_refused() {
    let test = TestCluster::start_with(&support::consortium(3)).await;
    let office = Office { dir: test.dir(), cluster: test.dir() };
    let set = |words: &str| office.command(&format!("govern set-governors {words} --dir ."));
    ["alice", "bob"].iter().for_each(|name| office.make_keys(name));
    success(&mut set("--add alice.governor"));
    for _ in 0..2 {
        let made = success(&mut set("--remove alice --add bob.governor"));
        assert!(made.to_string().contains("governors/bob"), "{made}");
    }
    assert_eq!(failure(&mut set("--remove alise")).0, "BAD_CONFIG");
}
