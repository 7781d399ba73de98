//! The feed reaches its database as `psql` would, and through what banks put in front of one.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use api::token::{Claims, Parties};
use base64::prelude::{BASE64_STANDARD, Engine};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, SigningKey};
use x509_cert::der::asn1::BitString;
use x509_cert::der::{Decode, Encode};

use crate::support::{PATIENCE, consortium, eventually};
use crate::{BackOffice, Feed};

const ENCRYPTED: &str = "connected by TLS";
const PLAIN: &str = "connected in the clear";

impl BackOffice {
    /// `settings` has keywords for the address, options and variables. Returns how the feed has connected,
    /// as the server sees it, or else the error with which it has ended.
    async fn connect(&self, settings: &str) -> String {
        let (name, mut command) = (rand::random::<u64>(), self.bare_command("bank-c"));
        let mut address = self.database.address();
        for (key, value) in settings.split(' ').filter_map(|it| it.split_once('=')) {
            match key {
                "host" => address = address.replace("host=", &format!("host={value} hostaddr=")),
                _ if key.starts_with("--") => _ = command.args([key, value]),
                _ if key.starts_with(char::is_uppercase) => _ = command.env(key, value),
                _ => address += &format!(" {key}={value}"),
            }
        }
        command.env("HARBOURLINE_DATABASE", address).env("PGAPPNAME", name.to_string());
        let sql = format!(
            "SELECT CASE WHEN ssl THEN 'connected by ' || version ELSE '{PLAIN}' END
             FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE application_name = '{name}'"
        );
        self.first_answer(command, &sql).await
    }

    /// Runs a feed until `sql` returns a row, or else returns the error with which the feed has ended.
    pub async fn first_answer(&self, mut command: Command, sql: &str) -> String {
        let log = self.test.dir().join("feed.log");
        command.current_dir(self.test.dir()).stderr(fs::File::create(&log).unwrap());
        let mut feed = Feed(command.spawn().unwrap());
        eventually("the feed gets there or ends", async || match feed.0.try_wait().unwrap() {
            Some(_) => fs::read_to_string(&log).ok(),
            None => self.database.try_query(sql).filter(|it| !it.is_empty()),
        })
        .await
    }

    async fn assert_connections(&self, cases: &[(&str, &str)]) {
        for (settings, expected) in cases {
            let outcome = self.connect(settings).await;
            assert!(
                outcome.contains(expected) && !outcome.contains("canary"),
                "{settings}: {outcome}"
            );
        }
    }

    /// The file is in the feed's working folder, which is also its home.
    fn save(&self, name: &str, text: &str) {
        let path = self.test.dir().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, text).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
    }

    async fn serve(&mut self, certificate: &rcgen::Certificate, key: &KeyPair) {
        let (certificate, key) = (certificate.pem(), key.serialize_pem());
        self.database.restart_with(&[("certificate.pem", &certificate), ("key.pem", &key)]).await;
    }
}

/// As with `openssl req -x509 -subj /CN=NAME`, it is marked as an authority's and has no other name.
fn authority_named(name: &str) -> (CertificateParams, KeyPair) {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    (params, KeyPair::generate().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_sslmode_is_honoured_from_the_address_and_from_the_environment() {
    let mut office = BackOffice::open(&consortium(3)).await;
    office.save("own.pem", &fs::read_to_string(office.database.authority()).unwrap());
    office
        .assert_connections(&[
            ("", ENCRYPTED),
            ("sslmode=require ssl_max_protocol_version=TLSv1.2", "connected by TLSv1.2"),
            ("sslmode=allow", ENCRYPTED),
            ("PGSSLMODE=disable", "no encryption"),
            ("PGSSLMODE=verify-full PGSSLROOTCERT=own.pem", ENCRYPTED),
            ("PGSSLMODE=verify-full", "need `sslrootcert`"),
            ("sslmode=verify-full sslrootcert=own.pem host=other", "not valid for name"),
            ("sslmode=verify-ca sslrootcert=own.pem host=other", ENCRYPTED),
            (
                "sslmode=verify-ca sslrootcert=clients/authority.pem host=other",
                "invalid peer certificate",
            ),
            ("sslmode=require sslrootcert=clients/authority.pem", "invalid peer certificate"),
            ("sslmode=require sslrootcert=missing.pem", "missing.pem"),
            ("sslrootcert=system", "invalid peer certificate"),
            ("sslrootcert=system SSL_CERT_FILE=own.pem", ENCRYPTED),
            ("sslrootcert=system SSL_CERT_FILE=own.pem host=other", "not valid for name"),
            ("--database-authority=own.pem PGSSLMODE=verify-ca host=other", "not valid for name"),
            ("--database-authority=own.pem PGSSLMODE=disable", ENCRYPTED),
        ])
        .await;

    let without_tls =
        [("data/pg_hba.conf", "host all all all trust"), ("data/postgresql.auto.conf", "")];
    office.database.restart_with(&without_tls).await;
    office
        .assert_connections(&[
            ("", PLAIN),
            ("sslmode=disable PGSSLMODE=require", PLAIN),
            ("PGSSLMODE=require", "does not support TLS"),
            ("requiressl=1 PGSSLMODE=prefer", "does not support TLS"),
            ("sslmode='' PGSSLMODE=require", "`sslmode` must be"),
            ("PGSSLMODE=verify-full PGSSLROOTCERT=own.pem", "does not support TLS"),
        ])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_self_signed_server_is_trusted_by_its_own_certificate_until_that_expires() {
    let mut office = BackOffice::open(&consortium(3)).await;
    let (mut params, key) = authority_named(office.database.host());
    let certificate = params.self_signed(&key).unwrap();
    office.serve(&certificate, &key).await;
    office.save(".postgresql/root.crt", &certificate.pem());
    office.save("namesake.pem", &params.self_signed(&KeyPair::generate().unwrap()).unwrap().pem());
    office
        .assert_connections(&[
            ("sslmode=verify-full", ENCRYPTED),
            ("sslmode=verify-full host=other", "not valid for name"),
            ("sslmode=verify-full sslrootcert=namesake.pem", "invalid peer certificate"),
        ])
        .await;

    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let expired = params.self_signed(&key).unwrap();
    office.serve(&expired, &key).await;
    office.save(".postgresql/root.crt", &expired.pem());
    office.assert_connections(&[("sslmode=verify-ca", "expired")]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_feed_logs_in_by_password_or_certificate_and_heeds_a_revocation() {
    let mut office = BackOffice::open(&consortium(3)).await;
    office
        .database
        .query("CREATE USER clerk SUPERUSER PASSWORD 'canary:1'; CREATE USER robot SUPERUSER");
    let (params, key) = authority_named("bank");
    let (root, issuer) = (params.self_signed(&key).unwrap().pem(), Issuer::new(params, key));
    let mut params = CertificateParams::new([office.database.host().to_owned()]).unwrap();
    params.distinguished_name.push(DnType::CommonName, "robot");
    params.serial_number = Some(7.into());
    let key = KeyPair::generate().unwrap();
    let certificate = params.signed_by(&key, &issuer).unwrap().pem();
    let revoked = rcgen::RevokedCertParams {
        serial_number: 7.into(),
        revocation_time: params.not_before,
        reason_code: None,
        invalidity_date: None,
    };
    let list = rcgen::CertificateRevocationListParams {
        this_update: params.not_before,
        next_update: params.not_after,
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: vec![revoked],
        key_identifier_method: rcgen::KeyIdMethod::Sha256,
    };
    office.save("revoked.pem", &list.signed_by(&issuer).unwrap().pem().unwrap());
    office.save("root.pem", &root);
    office.save("robot.pem", &certificate);
    office.save("robot.key", &key.serialize_pem());
    office.save("passwords", "*:1:*:clerk:wrong\n*:15432:postgres:clerk:canary\\:1\n");
    let rules = "hostssl all clerk all scram-sha-256\nhostssl all robot all cert\nhostssl all feed all trust";
    office
        .database
        .restart_with(&[
            ("certificate.pem", &certificate),
            ("key.pem", &key.serialize_pem()),
            ("data/root.pem", &root),
            ("data/pg_hba.conf", rules),
            ("data/postgresql.auto.conf", "ssl = on\nssl_ca_file = 'root.pem'"),
        ])
        .await;
    office
        .assert_connections(&[
            ("user=clerk PGPASSWORD=canary:1 PGCHANNELBINDING=require", ENCRYPTED),
            ("user=clerk PGPASSWORD=canary:2", "password authentication failed"),
            ("user=clerk PGPASSFILE=passwords", ENCRYPTED),
            ("user=robot sslcert=robot.pem PGSSLKEY=robot.key", ENCRYPTED),
            ("user=robot", "client certificate"),
            ("sslmode=verify-full sslrootcert=root.pem", ENCRYPTED),
            ("sslmode=verify-full sslrootcert=root.pem PGSSLCRL=revoked.pem", "Revoked"),
        ])
        .await;
}

/// PostgreSQL's manual has certificates made with `openssl x509 -req`, which long gave that version.
#[tokio::test(flavor = "multi_thread")]
async fn certificates_of_version_1_encrypt_and_log_in_but_never_pass_for_verified() {
    let mut office = BackOffice::open(&consortium(3)).await;
    office.database.query("CREATE USER robot SUPERUSER");
    // In TLS 1.2, PostgreSQL takes a client's key only on this curve.
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let (params, _) = authority_named("robot");
    let mut old =
        x509_cert::Certificate::from_der(params.self_signed(&key).unwrap().der()).unwrap();
    (old.tbs_certificate.version, old.tbs_certificate.extensions) = (x509_cert::Version::V1, None);
    let signature = key.sign(&old.tbs_certificate.to_der().unwrap()).unwrap();
    old.signature = BitString::from_bytes(&signature).unwrap();
    let encoded = BASE64_STANDARD.encode(old.to_der().unwrap());
    let pem = format!("-----BEGIN CERTIFICATE-----\n{encoded}\n-----END CERTIFICATE-----\n");
    office.save("old.pem", &pem);
    office.save(".postgresql/postgresql.crt", &pem);
    office.save(".postgresql/postgresql.key", &key.serialize_pem());
    office
        .database
        .restart_with(&[
            ("certificate.pem", &pem),
            ("key.pem", &key.serialize_pem()),
            ("data/root.pem", &pem),
            ("data/pg_hba.conf", "hostssl all robot all cert\nhostssl all feed all trust"),
            ("data/postgresql.auto.conf", "ssl = on\nssl_ca_file = 'root.pem'"),
        ])
        .await;
    office
        .assert_connections(&[
            ("sslmode=require user=robot", "connected by TLSv1.3"),
            ("sslmode=require ssl_max_protocol_version=TLSv1.2", "connected by TLSv1.2"),
            ("sslmode=verify-ca sslrootcert=old.pem", "X.509 version 3"),
        ])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_passes_over_a_standby_for_the_primary() {
    let office = BackOffice::open(&consortium(3)).await;
    let standby = office.database.standby().await;
    let mut command = office.bare_command("bank-c");
    let hosts = format!("{}:15432,{}:15432", standby.host(), office.database.host());
    command.env("HARBOURLINE_DATABASE", format!("postgresql://feed@{hosts}/postgres"));
    office.pay("first", 7).await;
    assert_eq!(office.first_answer(command, "SELECT amount FROM balances").await, "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_works_through_a_pooler_that_keeps_no_session() {
    let office = BackOffice::open(&consortium(3)).await;
    let (pooler, mut command) = (office.database.pooler().await, office.bare_command("bank-c"));
    command.env("HARBOURLINE_DATABASE", pooler.address());
    office.pay("first", 7).await;
    assert_eq!(office.first_answer(command, "SELECT amount FROM balances").await, "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_outlives_its_token_only_if_its_profile_has_been_given_another() {
    let office = BackOffice::open(&consortium(3)).await;
    let (cluster, mut feed) = (office.test.cluster(), office.feed("bank-c"));
    office.has_reached("bank-c", office.pay("before", 1).await).await;

    let (node_file, old) = (cluster.node_file("bank-c"), office.test.profile("bank-c"));
    let holder_of_old = office.test.client("bank-c").await;
    let claims = Claims::new(Parties::All, Parties::All, 10 * PATIENCE);
    let token = cluster::issue_token(&node_file, &claims).unwrap();
    let renewed = client::Profile { token, ..old.clone() };
    fs::write(cluster.party_profile("bank-c"), renewed.to_toml().unwrap()).unwrap();
    cluster::revoke_token(&node_file, &old.token).unwrap();
    eventually("the old token is refused", async || holder_of_old.offset().await.err()).await;
    office.has_reached("bank-c", office.pay("after", 1).await).await;

    cluster::revoke_token(&node_file, &renewed.token).unwrap();
    assert!(!eventually("the feed ends", async || feed.0.try_wait().unwrap()).await.success());
}

/// The kernel takes 0.0.0.0 for 127.0.0.1, and the feed takes it for another machine.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_on_another_machine_is_verified_unless_the_sslmode_says_otherwise() {
    let office = BackOffice::open(&consortium(3)).await;
    office.save("own.pem", &fs::read_to_string(office.database.authority()).unwrap());
    let remote = office.database.relay_at("127.0.0.1").await.address + " hostaddr=0.0.0.0";
    for (settings, system, expected) in [
        ("", "clients/authority.pem", "invalid peer certificate"),
        ("", "own.pem", "connected"),
        ("sslrootcert=own.pem", "clients/authority.pem", "connected"),
        ("sslmode=require", "clients/authority.pem", "connected"),
    ] {
        let (name, mut command) = (rand::random::<u64>(), office.bare_command("bank-c"));
        command.env("HARBOURLINE_DATABASE", format!("{remote} application_name={name} {settings}"));
        command.env("SSL_CERT_FILE", system);
        let sql =
            format!("SELECT 'connected' FROM pg_stat_activity WHERE application_name = '{name}'");
        let outcome = office.first_answer(command, &sql).await;
        assert!(outcome.contains(expected), "{settings} {system}: {outcome}");
    }
}
