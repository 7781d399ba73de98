//! An operator is warned of a certificate or a token before it runs out.

use std::fs;
use std::path::Path;
use std::time::Duration;

use api::token::{Claims, Parties};
use cluster::Consortium;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use serde_json::Value;

use crate::helpers::*;
use crate::support::{consortium, harbourline, instruments, participants};

/// Returns the subject of each finding of `status` that has this code.
fn found(test: &TestCluster, code: &str) -> Vec<Value> {
    let status =
        harbourline().args(["status", "--json", "--dir"]).arg(test.dir()).output().unwrap();
    let status: Value = serde_json::from_slice(&status.stdout).unwrap();
    let findings = status["findings"].as_array().unwrap().iter();
    findings.filter(|it| it["code"] == code).map(|it| it["subject"].clone()).collect()
}

#[tokio::test]
async fn a_replica_with_an_expired_certificate_is_reported_and_python_takes_its_twin() {
    let mut participants = participants();
    participants[0].replicas = 2;
    let test = TestCluster::init(&Consortium::local(3, participants, instruments()).unwrap());
    let (profile, key) = (test.profile("central-bank"), KeyPair::generate().unwrap());
    let mut own = CertificateParams::default();
    own.distinguished_name.push(DnType::CommonName, "the bank's authority");
    own.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    own.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    fs::write(&profile.authority, own.self_signed(&key).unwrap().pem()).unwrap();
    let issuer = Issuer::new(own, key);
    for (node, year) in [("central-bank", 2020), ("central-bank-1", 3000)] {
        let mut params = CertificateParams::new([profile.server_name().unwrap()]).unwrap();
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        params.use_authority_key_identifier_extension = true;
        let (keys, key) =
            (test.cluster().node_dir(node).join("keys"), KeyPair::generate().unwrap());
        fs::write(keys.join("api.pem"), params.signed_by(&key, &issuer).unwrap().pem()).unwrap();
        fs::write(keys.join("api.key"), key.serialize_pem()).unwrap();
    }
    test.nodes.start_all().await.unwrap();

    let warned = async || Some(found(&test, "CERTIFICATE_EXPIRING")).filter(|it| !it.is_empty());
    assert_eq!(eventually("`status` says so", warned).await, ["central-bank"]);
    let mut python = tokio::process::Command::new("python3");
    python.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../clients/python"));
    python.args([
        "-Bc",
        "import harbourline, sys; harbourline.Client.from_profile(sys.argv[1]).offset()",
    ]);
    python.arg(test.cluster().party_profile("central-bank")).kill_on_drop(true);
    assert!(in_time(python.status()).await.unwrap().success());
}

#[test]
fn status_and_a_command_warn_of_a_profile_whose_token_is_running_out() {
    let test = TestCluster::init(&consortium(3));
    let claims = Claims::new(Parties::All, Parties::NONE, Duration::ZERO);
    let token = cluster::issue_token(&test.cluster().node_file("bank-a"), &claims).unwrap();
    let profile = client::Profile { token, ..test.profile("bank-a") };
    fs::write(test.cluster().party_profile("bank-a"), profile.to_toml().unwrap()).unwrap();
    assert_eq!(found(&test, "TOKEN_EXPIRING"), ["clients/bank-a.toml"]);
    for (party, is_warned) in [("bank-a", true), ("bank-c", false)] {
        let words = ["balances", "--timeout", "1ms", "--as", party, "--dir"];
        let said = harbourline().args(words).arg(test.dir()).output().unwrap().stderr;
        assert_eq!(said.starts_with(b"warning[TOKEN_EXPIRING]"), is_warned);
    }
}

#[test]
fn status_warns_once_of_an_authority_that_runs_out_and_has_no_successor() {
    let test = TestCluster::init(&consortium(3));
    let file = test.profile("bank-a").authority;
    let mut params = CertificateParams::default();
    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let expired = params.self_signed(&KeyPair::generate().unwrap()).unwrap().pem();
    fs::write(&file, expired.clone() + &fs::read_to_string(&file).unwrap()).unwrap();
    assert!(found(&test, "CERTIFICATE_EXPIRING").is_empty());
    fs::write(&file, expired).unwrap();
    assert_eq!(found(&test, "CERTIFICATE_EXPIRING"), ["clients/authority.pem"]);
}
