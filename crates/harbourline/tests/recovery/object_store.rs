//! An object store whose place is taken by an empty folder, for a while or for good.

use std::fs;

use shell::Health;

use crate::business::{Business, Objects, consortium};
use crate::disks::wipe;
use crate::support;

fn is_refusing(code: &str) -> impl Fn(&Health) -> bool {
    move |health| health.alarms.get(code).is_some_and(|it| it.contains("WRONG_OBJECT_STORE"))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_store_is_refused_until_it_is_labelled_and_is_then_filled_again() {
    let business = Business::open(Objects::Directory, consortium()).await;
    business.pruned_past(business.more_commits(20).await).await;

    let share = business.objects_folder();
    fs::rename(&share, share.with_extension("lost")).unwrap();
    ["archive", "backups"].iter().for_each(|part| fs::create_dir_all(share.join(part)).unwrap());
    business.health_when("sequencer-0", "it refuses", is_refusing("ARCHIVE_FAILING")).await;
    business.health_when("bank-a", "it refuses", is_refusing("BACKUP_FAILING")).await;

    let file = business.cluster().node_file("sequencer-0");
    support::success(support::harbourline().arg("label-store").arg(file));
    business.pruned_past(business.more_commits(20).await).await;
    for node in &business.cluster().nodes {
        business.health_when(&node.name, "its alarms clear", |it| it.alarms.is_empty()).await;
    }
    business.test.nodes.kill("custodian").unwrap();
    wipe(&business.cluster().data_dir("custodian"));
    business.test.bring_up("custodian").await;
    business.close().await;
}
