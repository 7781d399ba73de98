//! Verifies a batch's signatures on a second thread, ahead of the core.
//!
//! Signatures are a third of the work of the core's thread, and the only large part that needs no
//! state. The keyring remembers the good ones, so the core finds them done. It still asks about
//! each, and never waits for this thread, so nothing here can change what it decides.

use commit::Message;
use commit::codec::{Malformed, decode};
use stream::Delivery;
use tokio::task::JoinHandle;

use crate::Context;

/// The core is busy with these before a second thread has woken.
const HEAD_START: usize = 1;
/// Fewer are not worth a wake-up. So only a node that has a backlog spends a second thread.
const MIN_DELIVERIES: usize = 3;

#[derive(Default)]
pub struct Lookahead(Option<JoinHandle<()>>);

impl Lookahead {
    /// Does nothing while the last batch is still in hand, as on a machine with no core to spare.
    pub fn start(&mut self, deliveries: &[Delivery], context: &Context) {
        let ahead = deliveries.get(HEAD_START..).unwrap_or_default();
        if ahead.len() >= MIN_DELIVERIES && self.0.as_ref().is_none_or(JoinHandle::is_finished) {
            let (ahead, context) = (ahead.to_vec(), context.clone());
            self.0 = Some(tokio::task::spawn_blocking(move || {
                ahead.iter().for_each(|delivery| _ = verify(delivery, &context));
            }));
        }
    }
}

fn verify(delivery: &Delivery, context: &Context) -> Result<(), Malformed> {
    let Context { keyring, directory } = context;
    match decode(&delivery.common)? {
        Message::Request { signature } => {
            let view = seal::open(&delivery.part, keyring, directory)?;
            view.root.check_vouched(delivery.sender, &signature, keyring)
        }
        Message::Verdict(verdict) => verdict.authenticate(delivery.sender, keyring),
        _ => Ok(()),
    }
}
