//! A test's own link to the sequencers, in the name of one of the cluster's nodes.

use std::time::Duration;

use cluster::{NodeFile, Role, RoleConfig};
use shell::TlsFiles;
use stream::{Event, Start};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::{PATIENCE, TestCluster};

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

/// Reads the log in a participant's name until it is dropped, and neither votes nor stores anything.
/// So a trade that needs the participant is not turned away while its node is stopped.
pub async fn read_in_place_of(test: &TestCluster, node: &str) -> AbortOnDropHandle<()> {
    let ((sender, mut events), (has_read, mut first)) = (link(test, node), watch::channel(()));
    let reader = tokio::spawn(async move {
        while let Some(event) = events.recv().await {
            if let Event::Batch(batch) = event {
                sender.has_read(&batch);
                has_read.send_replace(());
            }
        }
    });
    timeout(PATIENCE, first.changed()).await.expect("a batch comes").expect("the link lasts");
    AbortOnDropHandle::new(reader)
}
