//! Watching for the upgrade on behalf of a node that still runs the previous build.

use std::time::Duration;

use base::NodeError;
use commit::Roster;
use stream::{Event, Start};

use crate::Config;

/// Returns once a sequencer has shown, signed by the governors, that this build's format is in force. It
/// touches none of the node's data. A sequencer of another format raises its alarm for as long as this dials it.
pub async fn until_format_is_in_force(config: &Config) -> Result<(), NodeError> {
    let (passes, start) = (link::passes_in(&config.seed), Start::Recent(Duration::ZERO));
    let (_link, mut events) =
        link::connect_near(config.sequencers.clone(), None, &config.tls, passes, start)?;
    let mut roster = Roster::default();
    loop {
        match events.recv().await {
            Some(Event::Batch(batch)) => {
                for delivery in &batch.deliveries {
                    let Some(amended) = roster.amended(delivery, &config.governance)? else {
                        continue;
                    };
                    roster = amended.roster;
                    if roster.protocol().is_current() {
                        return Ok(());
                    }
                }
            }
            Some(Event::Broken(error)) => return Err(error.into()),
            Some(_) => {}
            None => unreachable!("a link says so before it ends"),
        }
    }
}
