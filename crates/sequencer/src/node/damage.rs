//! The alarm for files that a start has set aside. It lasts until an operator has taken them away.

use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;

use crate::Directory;
use crate::storage::files_set_aside;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Keeps the alarm's text up to date. Only a start sets files aside, so this ends once there are none.
pub async fn watch(data_dir: PathBuf, alarm: watch::Sender<Option<String>>) {
    loop {
        let mut disk = Directory::new(&data_dir);
        let listed = tokio::task::spawn_blocking(move || files_set_aside(&mut disk)).await;
        if let Ok(Ok(names)) = listed {
            let Some(first) = names.iter().min() else { break };
            let count = names.len();
            alarm.send_replace(Some(format!(
                "its log was damaged, and files have been set aside: {count}, from {first} on"
            )));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    alarm.send_replace(None);
}
