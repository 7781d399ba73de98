//! A token reaches the parties that it names, and no others on the same node.

use std::time::Duration;

use api::token::{Claims, Parties};
use api::v1;
use client::{Client, Holdings, Order, Profile, TradeQuery, Wait};
use futures::{StreamExt, TryStreamExt};
use ledger::{Coordination, Instruction};

use crate::helpers::*;
use crate::support::{consortium, failure, harbourline, success};

/// A client of the custodian's node, with a token of the test's own making.
async fn holder_of(test: &TestCluster, claims: Claims) -> Client {
    let token = cluster::issue_token(&test.cluster().node_file("custodian"), &claims).unwrap();
    Client::connect(&Profile { token, ..test.profile("bank-b") }).await.unwrap()
}

/// How each call that reads `bank-b` fails, if it does.
async fn reads(client: &Client) -> Vec<Option<Code>> {
    let owner = party("bank-b");
    let results = [
        client.balances(&Holdings::of(&owner)).await.err(),
        client.contract_page(&Holdings::of(&owner), 10, None).await.err(),
        client.trade(&TradeQuery::new(&owner, &key("bank-a", "t1"))).await.err(),
        client.mandates(&owner, None).await.err(),
        in_time(client.follow(&owner, Offset::ZERO).try_next()).await.err(),
    ];
    results.into_iter().map(|problem| Some(problem?.code)).collect()
}

/// How each call that acts for `bank-b` fails, if it does. Their expiry has passed.
async fn acts(client: &Client, sealer: &Client) -> Vec<Option<Code>> {
    let (owner, expires_at) = (party("bank-b"), sealer.offset().await.unwrap());
    let whole = trade("bank-b", "theft", vec![leg("bank-b", "pension-fund", "XS0001", 1)]);
    let (key, legs) = (whole.key.clone(), whole.legs.clone());
    let sealed = sealer.seal(&whole, expires_at).await.unwrap();
    let mut results = vec![
        client.send_sealed(&owner, sealed, Wait::No).await.err(),
        client.set_mandates(&owner, &[], &[]).await.err(),
    ];
    for order in [
        Order::Plain(whole),
        Instruction { party: owner.clone(), key: key.clone(), legs, sides: None }.into(),
        Coordination { key, sides: [owner].into() }.into(),
    ] {
        results.push(client.send(&order, expires_at, Wait::No).await.err());
    }
    results.into_iter().map(|problem| Some(problem?.code)).collect()
}

#[tokio::test]
async fn two_parties_on_one_node_do_not_see_or_act_for_each_other() {
    let test = market().await;
    trust(test.cluster(), "pension-fund", "bank-a", &["EUR"]).await;
    let pension = leg("bank-a", "pension-fund", "EUR", 7);
    let mut both = purchase("t1", 900);
    both.legs.push(pension.clone());
    let offset = commit(test.cluster(), both).await.offset;

    let [update] = <[_; 1]>::try_from(history(&test, "pension-fund", offset).await).unwrap();
    assert_eq!((update.legs, update.consumed), (vec![pension], Vec::new()));
    assert!(update.created.iter().all(|run| run.owner == party("pension-fund")));
    let as_issuer = Holdings::issued_by(&party("pension-fund")).only(&"EUR".parse().unwrap());
    let neighbour = test.client("pension-fund").await;
    assert_eq!(failed(neighbour.contract_page(&as_issuer, 10, None).await), Code::NotIssuer);

    assert_eq!(reads(&neighbour).await, [Some(Code::PermissionDenied); 5]);
    assert_eq!(acts(&neighbour, &neighbour).await, [Some(Code::PermissionDenied); 5]);

    // Nor by sealing a trade in the other's name, and handing it in under its own.
    let theft = trade("bank-b", "theft", vec![leg("bank-b", "pension-fund", "XS0001", 1)]);
    let sealed = neighbour.seal(&theft, neighbour.expiry().await.unwrap()).await.unwrap();
    let status = neighbour.send_sealed(&party("pension-fund"), sealed, Wait::ForOutcome).await;
    assert_eq!(failed(status), Code::PermissionDenied);
}

#[tokio::test]
async fn a_token_allows_what_it_names_at_its_own_node_until_it_expires() {
    let test = market().await;
    let owner = test.client("bank-b").await;
    assert_eq!((reads(&owner).await, acts(&owner, &owner).await), (vec![None; 5], vec![None; 5]));

    let crowd = (0..5_000).map(|number| party(&format!("party-{number}"))).chain([party("bank-b")]);
    let auditor = holder_of(&test, Claims::new(crowd.collect(), Parties::NONE, PATIENCE)).await;
    assert_eq!(reads(&auditor).await, [None; 5]);
    assert_eq!(acts(&auditor, &owner).await, [Some(Code::PermissionDenied); 5]);

    let operator = holder_of(&test, Claims::new(Parties::All, Parties::All, PATIENCE)).await;
    assert_eq!(failed(operator.balances(&Holdings::of(&party("bank-a"))).await), Code::WrongNode);

    let expired = Claims {
        read: Parties::All,
        act: Parties::All,
        expires_at_s: 1,
        signer: Default::default(),
    };
    let mut strangers = vec![holder_of(&test, expired).await];
    for token in [test.profile("bank-a").token, "nonsense".into()] {
        strangers
            .push(Client::connect(&Profile { token, ..test.profile("bank-b") }).await.unwrap());
    }
    for stranger in strangers {
        assert_eq!(reads(&stranger).await, [Some(Code::Unauthenticated); 5]);
        assert_eq!(acts(&stranger, &owner).await, [Some(Code::Unauthenticated); 5]);
        assert_eq!(failed(stranger.registry().await), Code::Unauthenticated);
        assert_eq!(failed(stranger.offset().await), Code::Unauthenticated);
    }
    let raw = Raw::connect(test.profile("bank-b")).await;
    // It is turned away for that before its size is so much as looked at.
    let sealed = vec![0; api::MAX_REQUEST_BYTES + 1].into();
    let oversized = v1::SubmitSealedRequest { sealed, ..Default::default() };
    let without_token = raw.stub().submit_sealed(oversized).await;
    assert_eq!(trailer(without_token).code, Code::Unauthenticated);

    // A stream does not outlive the token that opened it.
    let brief = Claims::new(Parties::All, Parties::NONE, Duration::from_secs(3));
    let batches = holder_of(&test, brief).await.follow(&party("bank-b"), Offset::ZERO);
    let end = in_time(batches.collect::<Vec<_>>()).await.pop().unwrap();
    assert_eq!(failed(end), Code::Unauthenticated);
}

/// Bug 417.
#[tokio::test]
async fn a_stolen_token_can_be_revoked_alone() {
    let test = TestCluster::start().await;
    let file = test.cluster().node_file("custodian");
    let claims = Claims::new(Parties::All, Parties::All, 100 * PATIENCE);
    let [token, alike] = [(); 2].map(|()| cluster::issue_token(&file, &claims).unwrap());
    let holder = async |token: &str| {
        let profile = Profile { token: token.to_owned(), ..test.profile("bank-b") };
        Client::connect(&profile).await.unwrap()
    };
    let (stolen, others) =
        (holder(&token).await, [holder(&alike).await, test.client("bank-b").await]);
    let mut batches = stolen.follow(&party("bank-b"), Offset::ZERO);
    in_time(batches.try_next()).await.unwrap();

    let raw = Raw::connect(Profile { token: token.clone(), ..test.profile("bank-b") }).await;
    let mut idle = raw.stub().exchange(raw.request(futures::stream::pending())).await.unwrap();

    let revoke = |token: &str| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_harbourline"));
        command.arg("token").arg(&file).args(["--revoke", token]).output().unwrap().status.success()
    };
    assert!(!revoke(&token[1..]), "a token that was copied wrongly passes for revoked");
    assert!(revoke(&token));
    let end = in_time(batches.collect::<Vec<_>>()).await.pop().unwrap();
    assert_eq!(failed(end), Code::Unauthenticated);
    in_time(idle.get_mut().message()).await.unwrap_err();

    let is_refused = async |client: &Client| match client.offset().await {
        Ok(_) => Some(false),
        Err(problem) => (problem.code == Code::Unauthenticated).then_some(true),
    };
    for is_restarted in [false, true] {
        if is_restarted {
            test.nodes.kill("custodian").unwrap();
            test.bring_up("custodian").await;
        }
        assert!(eventually("it is answered", async || is_refused(&stolen).await).await);
        for other in &others {
            assert!(!eventually("it is answered", async || is_refused(other).await).await);
        }
    }
}

/// Bug 420. The thief is another customer of the node, and shows its own token last.
#[tokio::test]
async fn no_other_token_on_its_connection_keeps_a_revoked_tokens_calls_open() {
    let test = TestCluster::start().await;
    let (stolen, own) = (test.profile("bank-b"), test.profile("pension-fund"));
    let [thief, proxy] = [Raw::connect(stolen.clone()).await, Raw::connect(stolen.clone()).await];
    let mut kept = thief.stub().exchange(thief.request(futures::stream::pending())).await.unwrap();
    proxy.stub().get_offset(proxy.request(v1::GetOffsetRequest::default())).await.unwrap();
    let own = Raw::connect(own).await;
    thief.stub().get_offset(own.request(v1::GetOffsetRequest::default())).await.unwrap();
    let follow = v1::FollowUpdatesRequest { party: "pension-fund".into(), ..Default::default() };
    let mut innocent = proxy.stub().follow_updates(own.request(follow)).await.unwrap();

    cluster::revoke_token(&test.cluster().node_file("custodian"), &stolen.token).unwrap();
    in_time(kept.get_mut().message()).await.unwrap_err();
    let later = test.client("pension-fund").await.offset().await.unwrap();
    while in_time(innocent.get_mut().message()).await.unwrap().unwrap().offset <= later.0 {}
}

#[tokio::test]
async fn no_token_is_issued_for_a_party_that_the_node_does_not_host() {
    let test = TestCluster::init(&consortium(3));
    let token = |scope: &str| {
        let mut command = harbourline();
        command.arg("token").arg(test.cluster().node_file("custodian")).args(scope.split(' '));
        command
    };
    let assert_checked = || {
        success(&mut token("--read bank-b --act pension-fund"));
        for scope in ["--read bank-b,pension-fnud", "--act bank-a", "--read all"] {
            assert_eq!(failure(&mut token(scope)).0, "UNKNOWN_PARTY", "{scope}");
        }
    };
    assert_checked();
    test.nodes.start_all().await.unwrap();

    // The file is made to look older than one of the parties, as a bundle's can be.
    let listing = test.dir().join("cluster.toml");
    let older = std::fs::read_to_string(&listing).unwrap().replace("pension-fund", "bank-b");
    std::fs::write(&listing, older).unwrap();
    assert_checked();
}

#[tokio::test]
async fn a_profile_needs_a_sealing_key_only_to_seal() {
    let test = market().await;
    let file = test.cluster().party_profile("bank-a");
    let without = std::fs::read_to_string(&file).unwrap().replace("sealing_key", "# sealing_key");
    std::fs::write(file, without).unwrap();
    let reader = test.client("bank-a").await;
    reader.balances(&Holdings::of(&party("bank-a"))).await.unwrap();
    assert_eq!(failed(settle(&reader, purchase("t1", 1)).await), Code::InvalidProfile);
}
