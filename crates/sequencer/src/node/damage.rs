//! The alarm for files that have been set aside. It lasts until an operator has taken them away.

use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;

use crate::Directory;
use crate::storage::files_set_aside;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Keeps the alarm's text up to date.
pub async fn watch(data_dir: PathBuf, alarm: watch::Sender<Option<String>>) {
    loop {
        let mut disk = Directory::new(&data_dir);
        let listed = tokio::task::spawn_blocking(move || files_set_aside(&mut disk)).await;
        if let Ok(Ok(names)) = listed {
            let count = names.len();
            alarm.send_replace(names.iter().min().map(|first| {
                format!("files of its log have been set aside: {count}, from {first} on")
            }));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
