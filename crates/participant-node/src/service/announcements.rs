//! The call by which a party's users learn of each other's entries before they send their own.

use std::sync::Arc;

use api::v1;
use ledger::{Code, MAX_LEGS, Problem};
use participant::{Announce, Announcement};

use crate::service::Caller;
use crate::shared::Shared;

pub async fn announce_entry(
    shared: &Arc<Shared>,
    caller: Caller,
    body: v1::AnnounceEntryRequest,
) -> Result<v1::AnnounceEntryResponse, Problem> {
    caller.reading(&body.party)?;
    let party = caller.acting_for(&body.party)?;
    let v1::Announcement { author, submitter, id, leg_hashes } =
        body.announcement.unwrap_or_default();
    if leg_hashes.len() > MAX_LEGS {
        return Err(Problem::new(Code::TooLarge, format!("An entry has at most {MAX_LEGS} legs")));
    }
    let submitter = (!submitter.is_empty()).then(|| submitter.parse()).transpose()?;
    let own = Announcement { author, submitter, id: id.parse()?, leg_hashes };
    let all = shared.run(&caller, Announce::new(party, own)).await?;
    let shown = |Announcement { author, submitter, id, leg_hashes }| v1::Announcement {
        author,
        submitter: submitter.map(|it| it.to_string()).unwrap_or_default(),
        id: id.to_string(),
        leg_hashes,
    };
    Ok(v1::AnnounceEntryResponse { announcements: all.into_iter().map(shown).collect() })
}
