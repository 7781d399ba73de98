//! One thread for all the files that a process must notice being replaced.
//!
//! A slow disk then holds up no connection, and an idle node wakes once for all of them.

use std::time::Duration;

use base::NodeError;
use parking_lot::Mutex;

const POLL_EVERY: Duration = Duration::from_millis(500);

type Poll = Box<dyn FnMut() -> bool + Send>;

/// These are the polls that the thread has yet to take up. It is `None` until the thread runs.
static ADDED: Mutex<Option<Vec<Poll>>> = Mutex::new(None);

/// Calls `poll` twice a second, for as long as it returns true.
pub fn keep_polling(poll: impl FnMut() -> bool + Send + 'static) -> Result<(), NodeError> {
    let mut added = ADDED.lock();
    if added.is_none() {
        std::thread::Builder::new().name("files".into()).spawn(run).map_err(|error| {
            let message = format!("cannot start a thread ({error}); raise the process's limits");
            NodeError::transient("OUT_OF_RESOURCES", message)
        })?;
    }
    added.get_or_insert_default().push(Box::new(poll));
    Ok(())
}

fn run() {
    let mut polls = Vec::new();
    loop {
        std::thread::sleep(POLL_EVERY);
        polls.append(ADDED.lock().get_or_insert_default());
        polls.retain_mut(|poll| poll());
    }
}
