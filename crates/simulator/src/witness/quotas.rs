//! No member has put more into the log than its quota allows, whoever led and however often that changed.

use stream::{Class, LEAST_ENVELOPE_BYTES, MemberId, Quota, Timestamp};

use super::TrueLog;
use crate::environment::{Checked, require};

/// Looks at every span between two of a member's submissions, and counts only their payloads. What may
/// be votes is left out for as long as the envelopes that the member was sent make up for it. Only a span
/// that ends in an urgent submission may have the quota's overdraft.
///
/// Returns whether the member came close to its quota.
pub fn check_quota(log: &TrueLog, member: MemberId, quota: Quota) -> Checked<bool> {
    let (mut credit, mut sent, mut is_close) = (0, Vec::<(Timestamp, u64)>::new(), false);
    for it in log.submissions.iter().filter(|it| it.submission.class != Class::Registry) {
        let (parts, bytes) = (&it.submission.parts, it.submission.payload_bytes() as u64);
        if it.sender == member {
            if matches!(parts[..], [(MemberId::MEDIATOR, _)]) && bytes <= credit {
                credit -= bytes;
                continue;
            }
            let is_urgent = it.submission.class == Class::Urgent;
            let room = if is_urgent { quota } else { quota.less_overdraft() };
            let (burst_bytes, bytes_per_s) = (room.burst_bytes.get(), room.bytes_per_s.get());
            let mut total = 0;
            for (since, bytes) in sent.iter().rev() {
                total += bytes;
                let span_s = it.timestamp.since(*since).as_secs_f64();
                let allowed = burst_bytes + (bytes_per_s as f64 * span_s) as u64;
                require!(total <= allowed + 1, "{it:?} follows {total} bytes since {since}");
                is_close |= 2 * total > allowed;
            }
            sent.push((it.timestamp, bytes));
        }
        if parts.iter().any(|(recipient, _)| *recipient == member) {
            credit += LEAST_ENVELOPE_BYTES;
        }
    }
    Ok(is_close)
}
