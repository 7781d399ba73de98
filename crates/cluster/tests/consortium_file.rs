//! A broken consortium file is refused, with the place or the name that is wrong.

use std::path::Path;

use harbourline_cluster::{ClusterError, Consortium, Fleet, LocalParticipant};

const EXAMPLE: &str = include_str!("../../../examples/consortium.toml");

fn load(text: &str) -> Result<Consortium, ClusterError> {
    let dir = tempfile::tempdir().expect("a temporary folder");
    let path = dir.path().join("consortium.toml");
    std::fs::write(&path, text).expect("room for a file");
    Consortium::load(&path)
}

#[test]
fn an_address_may_be_advertised_under_another_name_than_it_listens_on() {
    let split = r#"{ advertised = "ledger.bank-a.example:443", listen = "0.0.0.0:7400" }"#;
    let consortium = load(&EXAMPLE.replace(r#""127.0.0.1:7400""#, split)).unwrap();
    let api = &consortium.participants[1].replicas[0].api;
    assert_eq!(api.advertised.to_string(), "ledger.bank-a.example:443");
    assert_eq!(api.listen.to_string(), "0.0.0.0:7400");
    assert_eq!(load(&toml::to_string(&consortium).unwrap()).unwrap(), consortium);
}

#[test]
fn the_example_keeps_the_default_retention_and_quota() {
    let example = load(EXAMPLE).unwrap();
    assert_eq!((example.retention, example.quota), Default::default());
}

#[test]
fn each_mistake_is_named() {
    let [third, fourth] = [2, 4].map(|port| {
        format!(
            "[[sequencer]]\naddress = \"127.0.0.1:710{port}\"\nhealth = \"127.0.0.1:711{port}\"\n\n"
        )
    });
    let (last_two, four_more) = (third + &fourth, fourth.repeat(4));
    let bank_a = r#"[{ api = "127.0.0.1:7400", health = "127.0.0.1:7410" }]"#;
    let mistakes = [
        ("decision_timeout_ms = 2000", "decision_timeout = 2000", "line 15: unknown field"),
        ("decision_timeout_ms = 2000", "decision_timeout_ms = ", "line 15"),
        ("decision_timeout_ms = 2000", "decision_timeout_ms = 2", "decision_timeout_ms"),
        (&last_two, "", "2 sequencers"),
        (&fourth, &four_more, "7 sequencers"),
        ("[[mediator]]\nhealth = \"127.0.0.1:7211\"", "", "1 mediators"),
        (bank_a, "[]", "`bank-a` has 0 replicas"),
        ("127.0.0.1:7100", "127.0.0.1", "`127.0.0.1` is not HOST:PORT"),
        ("127.0.0.1:7100", "0.0.0.0:7100", "nobody can dial 0.0.0.0:7100"),
        ("127.0.0.1:7100", "127.0.0.1:7400", "127.0.0.1:7400 is listed twice"),
        ("name = \"custodian\"", "name = \"../up\"", "`../up` cannot name a participant"),
        ("name = \"custodian\"", "name = \"bank-a\"", "named `bank-a`"),
        ("name = \"custodian\"", "name = \"central-bank-1\"", "named `central-bank-1`"),
        ("name = \"custodian\"", "name = \"sequencer-0\"", "named `sequencer-0`"),
        ("\"pension-fund\"", "\"Pension Fund\"", "`Pension Fund` cannot name a party"),
        ("\"pension-fund\"", "\"bank-a\"", "party `bank-a` is listed twice"),
        ("\"LU0001\"", "\"EUR\"", "instrument `EUR` is listed twice"),
        ("issuer = \"central-bank\"", "issuer = \"mint\"", "nobody hosts `mint`"),
        ("kind = \"cash\"", "kind = \"gold\"", "unknown variant `gold`"),
    ];
    for (right, wrong, named) in mistakes {
        let error = load(&EXAMPLE.replace(right, wrong)).expect_err(named);
        assert_eq!((error.code.as_str(), error.retryable), ("BAD_CONFIG", false), "{error}");
        assert!(error.message.contains(named), "{error} does not say {named}");
    }
}

#[test]
fn the_examples_have_four_sequencers_on_one_machine_and_two_in_each_of_three_sites() {
    assert_eq!(load(EXAMPLE).unwrap().sequencers.len(), Consortium::DEFAULT_SEQUENCERS);
    let fleet = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/machines.toml");
    let (fleet, bank) = (Fleet::load(&fleet).unwrap(), LocalParticipant::new("bank", &["bank"]));
    let local = Consortium::local(fleet.sequencer_count(), [bank], []).unwrap();
    let Consortium { sequencers, machines, .. } = fleet.spread(local, |_| 1).unwrap();
    let hosts = machines.iter().filter(|machine| {
        sequencers.iter().any(|plan| plan.machine.as_ref() == Some(&machine.name))
    });
    let mut sites = Vec::from_iter(hosts.map(|machine| machine.site.as_str()));
    sites.sort_unstable();
    assert_eq!(sites, ["amsterdam", "amsterdam", "frankfurt", "frankfurt", "paris", "paris"]);
}

#[test]
fn a_node_on_a_machine_needs_only_its_ports_and_each_mistake_there_is_named() {
    let fleet = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/machines.toml");
    let traffic = |name: &str| if name == "central-bank" { 100 } else { 10 };
    let spread = Fleet::load(&fleet).unwrap().spread(load(EXAMPLE).unwrap(), traffic).unwrap();
    let text = toml::to_string(&spread).unwrap();
    let consortium = load(&text).unwrap();
    let apis = consortium.participants.iter().flat_map(|it| &it.replicas).map(|it| &it.api);
    let apis: Vec<_> = apis.map(|api| format!("{} {}", api.advertised, api.listen)).collect();
    assert_eq!(
        apis[..3],
        [
            "fra-2.ledger.example:7000 0.0.0.0:7000",
            "10.2.0.2:7000 10.2.0.2:7000",
            "fra-2.ledger.example:7002 0.0.0.0:7002"
        ]
    );

    let server = "[[object_server]]\nmachine = \"par-1\"\naddress = 7004\nhealth = 7005\n";
    let mistakes = [
        ("machine = \"ams-2\"", "machine = \"ams-9\"", "no machine `ams-9`"),
        ("machine = \"ams-2\"\n", "", "central-bank-1 has no `machine`"),
        ("name = \"ams-2\"", "name = \"fra-2\"", "machine `fra-2` is listed twice"),
        ("name = \"ams-2\"", "name = \"../up\"", "`../up` cannot name a machine"),
        ("\"10.2.0.2\"", "\"10.2.0.2:80\"", "`ams-2` has no usable address"),
        ("api = 7002", "api = 7000", "fra-2.ledger.example:7000 is listed twice"),
        (server, "", "share no object store"),
    ];
    for (right, wrong, named) in mistakes {
        let error = load(&text.replace(right, wrong)).expect_err(named);
        assert!(error.message.contains(named), "{error} does not say {named}");
    }
}
