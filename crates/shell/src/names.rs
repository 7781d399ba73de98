//! Host names, served stale while they are looked up again.
//!
//! **Invariant.** A slow name server holds up only the first dials of a name. It holds because a look-up outlives
//! the dial that began it, and later dials make do with its answer. A stale address misleads nobody, since
//! whoever answers there must still prove who it is.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::watch;

/// A sound name server answers within this, so a name that has moved is followed at once.
const WAIT_FOR_FRESH: Duration = Duration::from_millis(50);

static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// From the last look-up that succeeded.
    addresses: Vec<SocketAddr>,
    problem: String,
    is_being_looked_up: bool,
}

impl Name {
    fn hear(&mut self, answer: io::Result<Vec<SocketAddr>>) {
        self.is_being_looked_up = false;
        match answer {
            Ok(addresses) => self.addresses = addresses,
            Err(error) => self.problem = error.to_string(),
        }
    }
}

/// Where `host:port` is, or was last known to be.
pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(numeric) => Ok(vec![numeric]),
        Err(_) => resolve_with(address, |it| Ok(it.to_socket_addrs()?.collect())).await,
    }
}

async fn resolve_with(
    address: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let name = NAMES
        .lock()
        .expect("nothing panics while it holds the names")
        .entry(address.to_owned())
        .or_default()
        .clone();
    if name.send_if_modified(|it| !std::mem::replace(&mut it.is_being_looked_up, true)) {
        let (asked, address) = (name.clone(), address.to_owned());
        // A runtime would wait for a thread of its own before it stopped.
        let thread = std::thread::Builder::new().spawn(move || {
            let answer = look_up(&address);
            asked.send_modify(|it| it.hear(answer));
        });
        if let Err(error) = thread {
            name.send_modify(|it| it.hear(Err(error)));
        }
    }
    let patience = if name.borrow().addresses.is_empty() { Duration::MAX } else { WAIT_FOR_FRESH };
    let mut changes = name.subscribe();
    let _ = tokio::time::timeout(patience, changes.wait_for(|it| !it.is_being_looked_up)).await;
    let Name { addresses, problem, .. } = &*name.borrow();
    if addresses.is_empty() {
        Err(io::Error::other(problem.clone()))
    } else {
        Ok(addresses.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn dials_get_through_although_each_ends_before_its_own_look_up() {
        let found = vec![SocketAddr::from(([127, 0, 0, 1], 1))];
        let dialling = async {
            loop {
                let ((_dial, ended), found) = (mpsc::channel::<()>(), found.clone());
                let slow = move |_: &str| ended.recv().map_or(Ok(found), |()| unreachable!());
                if let Ok(it) = timeout(4 * WAIT_FOR_FRESH, resolve_with("slow:1", slow)).await {
                    break it.unwrap();
                }
            }
        };
        assert_eq!(timeout(Duration::from_secs(30), dialling).await.unwrap(), found);
    }

    #[tokio::test]
    async fn a_name_is_followed_when_it_moves_and_kept_when_a_look_up_fails() {
        let at = |host| vec![SocketAddr::from(([127, 0, 0, host], 1))];
        let fail = |_: &str| Err(io::Error::other("no name server"));
        assert_eq!(resolve_with("moving:1", fail).await.unwrap_err().to_string(), "no name server");
        assert_eq!(resolve_with("moving:1", move |_| Ok(at(1))).await.unwrap(), at(1));
        assert_eq!(resolve_with("moving:1", fail).await.unwrap(), at(1));
        let following =
            async { while resolve_with("moving:1", move |_| Ok(at(2))).await.unwrap() != at(2) {} };
        timeout(Duration::from_secs(30), following).await.unwrap();
    }
}
