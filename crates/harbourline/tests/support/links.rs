//! A test's own link to the sequencers, in the name of one of the cluster's nodes.

use std::time::Duration;

use cluster::{NodeFile, Role, RoleConfig};
use shell::TlsFiles;
use stream::Start;

use super::TestCluster;

pub fn sequencers(test: &TestCluster) -> Vec<String> {
    test.cluster().nodes_with(Role::Sequencer).flat_map(|node| node.address.clone()).collect()
}

pub fn role(test: &TestCluster, node: &str) -> RoleConfig {
    NodeFile::load(&test.cluster().node_file(node)).expect("init wrote it").role
}

pub fn credentials(test: &TestCluster, node: &str) -> TlsFiles {
    let TlsFiles { authority, certificate, key } = match role(test, node) {
        RoleConfig::Sequencer(config) => config.tls,
        RoleConfig::Mediator(config) => config.tls,
        RoleConfig::Participant(config) => config.tls,
        RoleConfig::Objects(_) => panic!("an object server has no certificate"),
    };
    let dir = test.cluster().node_dir(node);
    TlsFiles {
        authority: dir.join(authority),
        certificate: dir.join(certificate),
        key: dir.join(key),
    }
}

pub fn link(test: &TestCluster, node: &str) -> (link::Sender, link::Receiver) {
    let start = Start::Recent(Duration::ZERO);
    link::connect(sequencers(test), &credentials(test, node), start).expect("its keys load")
}
