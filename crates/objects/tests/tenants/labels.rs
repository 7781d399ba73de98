//! A new store gets its labels however often that is cut short, and no other folder gets any.

use shell::objects::{ARCHIVE, BACKUPS, Label};

use super::*;

/// Starts a server on a bucket with these files and folders, and returns the labels that it then has.
async fn labels_after_a_start_on(entries: &[&str]) -> [Option<Label>; 2] {
    let dir = tempfile::tempdir().unwrap();
    let bucket = dir.path().join(BUCKET);
    for entry in entries {
        let (folder, file) = entry.rsplit_once('/').unwrap();
        fs::create_dir_all(bucket.join(folder)).unwrap();
        if !file.is_empty() {
            fs::write(bucket.join(entry), "test 7\n").unwrap();
        }
    }
    let _running = start_in(dir).await;
    let store = ObjectStoreConfig::Directory { path: bucket }.open().unwrap();
    [Label::read(&*store, BACKUPS).await.unwrap(), Label::read(&*store, ARCHIVE).await.unwrap()]
}

#[tokio::test]
async fn labelling_that_was_cut_short_at_any_step_is_finished() {
    let steps: [&[&str]; 5] = [
        &["backups/"],
        &["backups/label#1"],
        &["backups/label"],
        &["backups/label", "archive/"],
        &["backups/label", "archive/label#1"],
    ];
    for left in steps {
        let [backups, archive] = labels_after_a_start_on(left).await;
        assert!(archive.is_some() && backups == archive, "{left:?}");
    }
}

#[tokio::test]
async fn a_folder_with_any_other_object_or_two_empty_mount_points_is_never_labelled() {
    let folders: [&[&str]; 4] = [
        &["backups/label", "backups/member-1/backup"],
        &["backups/label", "archive/segment"],
        &["other/object"],
        &["backups/", "archive/"],
    ];
    for found in folders {
        assert_eq!(labels_after_a_start_on(found).await[1], None, "{found:?}");
    }
    let labels = labels_after_a_start_on(&["backups/label", "archive/label"]).await;
    assert_eq!(labels.map(|label| label.unwrap().serial), [7, 7]);
}
