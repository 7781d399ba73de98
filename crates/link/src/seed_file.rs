//! How a node reads its member's seed file.

use std::path::Path;
use std::time::Duration;

use base::NodeError;
use commit::{Lost, Roster, passes};
use envelope::{Keychain, PublicKeys};
use parking_lot::Mutex;
use shell::TlsFiles;
use shell::secret::Secret;
use stream::{Event, RotationSecret, Start, Timestamp};

const READ_AHEAD_PATIENCE: Duration = Duration::from_secs(30);

/// For a node's shell: the keys that its seed file stands for.
pub fn read_keys(seed_file: &Path) -> Result<Keychain, NodeError> {
    Secret::read(seed_file)?.text.parse().map_err(|error| NodeError::bad_key_file(seed_file, error))
}

/// For a node that has its keys, and looks for newer ones. If the file cannot be read it goes on with
/// those that it has, and so stops only if the registry announces others.
pub fn reread_keys(seed_file: &Path) -> Option<Keychain> {
    read_keys(seed_file)
        .inspect_err(|error| tracing::warn!(%error, "going on with the keys at hand"))
        .ok()
}

/// For a node that has met an announcement of keys that it lacks. It reads the registry ahead, to the head
/// of the log, for the keys that governance has given up since. If it cannot, it knows of none.
pub async fn read_lost_keys(
    sequencers: &[String],
    tls: &TlsFiles,
    seed_file: &Path,
    founder: &PublicKeys,
) -> Vec<Lost> {
    let read = async {
        let (passes, start) = (passes_in(seed_file), Start::Recent(Duration::ZERO));
        let (link, mut events) =
            crate::connect_near(sequencers.to_vec(), None, tls, passes, start).ok()?;
        let (mut roster, mut head, mut offset) =
            (Roster::default(), Timestamp::MAX, Timestamp::ZERO);
        while offset < head {
            match events.recv().await? {
                Event::Head(confirmed) => head = confirmed,
                Event::Batch(batch) => {
                    for delivery in &batch.deliveries {
                        if let Some(amended) = roster.amended(delivery, founder).ok()? {
                            roster = amended.roster;
                        }
                    }
                    offset = batch.through.offset;
                    link.has_read(&batch);
                }
                Event::Abandoned(_) | Event::Epochs(_) | Event::Disconnected => {}
                Event::Broken(_) => return None,
            }
        }
        Some(roster.lost)
    };
    tokio::time::timeout(READ_AHEAD_PATIENCE, read).await.ok().flatten().unwrap_or_default()
}

/// For a node's link. It reads the file afresh, since keys are added to it while the node runs.
pub fn passes_in(seed_file: &Path) -> impl Fn() -> Vec<RotationSecret> + use<> {
    let last_read = Mutex::new(read_keys(seed_file).map(|keys| passes(&keys)).unwrap_or_default());
    let seed_file = seed_file.to_owned();
    move || {
        let mut last_read = last_read.lock();
        if let Ok(keys) = read_keys(&seed_file) {
            *last_read = passes(&keys);
        }
        last_read.clone()
    }
}
