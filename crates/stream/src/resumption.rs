//! The record with which a resumed log begins.
//!
//! The sequencer writes it into the very entry that gives the lost history up, so no log goes on without it. It is
//! kept and delivered as a change to the registry is, so every reader has it, however late it joins. No governor can
//! send one, since a leader orders only signed [amendments](crate::Amendment) for them.

use std::fmt;
use std::str::FromStr;

use base::version::{Feature, Protocol, Version};
use serde::{Deserialize, Serialize};

use crate::{Amendment, Approval, Class, Delivery, MemberId, Submission, Timestamp};

/// No message of a member or a governor begins so.
const PREFIX: &[u8] = b"\xff\xffresumed";

/// Names one resumption of the log. Whoever names it has heard of the loss, and has decided since. It is drawn
/// at random, because a resumption can be lost in turn, and a count would then be used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Ticket(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a ticket has 16 hexadecimal digits")]
pub struct NoTicket;

/// The governors' order, which a record carries after its ticket. See [`Renewal`](crate::Renewal).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SignedResumption {
    pub lost_after: Timestamp,
    pub approval: Approval,
}

impl SignedResumption {
    /// With its [succession](crate::Charter::succeeded), which follows the format's mark if there is any.
    pub fn in_record(common: &[u8]) -> Option<(Self, Vec<Amendment>)> {
        let (order, rest) = Self::with_rest(common)?;
        Some((order, postcard::from_bytes(Version::split(rest).1).unwrap_or_default()))
    }

    fn with_rest(common: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(common.strip_prefix(PREFIX)?.get(size_of::<Ticket>()..)?).ok()
    }
}

impl Ticket {
    pub fn record(self, order: &SignedResumption) -> Submission {
        self.record_with(order, &[])
    }

    pub fn record_with(self, order: &SignedResumption, succession: &[Amendment]) -> Submission {
        let ticket = [PREFIX, &self.0.to_be_bytes()].concat();
        let mut common = postcard::to_extend(order, ticket).expect("it always encodes");
        common.extend(Version::newest().mark());
        if !succession.is_empty() {
            common = postcard::to_extend(succession, common).expect("it always encodes");
        }
        Submission {
            class: Class::Registry,
            expires_at: Timestamp::MAX,
            once: None,
            common: common.into(),
            parts: Vec::new(),
        }
    }

    /// `common` is that of a change to the registry.
    pub fn in_record(common: &[u8]) -> Option<Self> {
        Some(Self(u64::from_be_bytes(*common.strip_prefix(PREFIX)?.first_chunk()?)))
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Ticket {
    type Err = NoTicket;

    fn from_str(text: &str) -> Result<Self, NoTicket> {
        let is_well_spelt = text.len() == 16 && text.bytes().all(|it| it.is_ascii_hexdigit());
        u64::from_str_radix(text, 16).ok().filter(|_| is_well_spelt).map(Self).ok_or(NoTicket)
    }
}

impl From<Ticket> for String {
    fn from(ticket: Ticket) -> Self {
        ticket.to_string()
    }
}

impl TryFrom<String> for Ticket {
    type Error = NoTicket;

    fn try_from(text: String) -> Result<Self, NoTicket> {
        text.parse()
    }
}

/// All consent from before it is frozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastResumption {
    pub at: Timestamp,
    pub ticket: Ticket,
}

impl LastResumption {
    pub fn of(delivery: &Delivery) -> Option<Self> {
        let common = (delivery.sender == MemberId::GOVERNANCE).then_some(&delivery.common)?;
        Some(Self { at: delivery.timestamp, ticket: Ticket::in_record(common)? })
    }

    /// The oldest under which the log goes on after this `record`: that of the build which wrote it. Format 7 left no mark.
    pub fn protocol(record: &[u8]) -> Protocol {
        let marked =
            SignedResumption::with_rest(record).and_then(|(_, rest)| Version::split(rest).0);
        Protocol::of(marked.unwrap_or(Version::OLDEST).max(Feature::LiveRules.since()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_is_read_only_as_it_is_written() {
        assert_eq!(Ticket(0xab).to_string().parse(), Ok(Ticket(0xab)));
        for wrong in ["", "ab", "+00000000000000b", "00000000000000ab0", "00000000000000ag"] {
            assert_eq!(wrong.parse::<Ticket>(), Err(NoTicket));
        }
    }

    #[test]
    fn a_record_puts_the_format_of_its_own_build_in_force() {
        let record = Ticket(7).record(&SignedResumption::default()).common;
        assert_eq!(LastResumption::protocol(&record), Protocol::default());
        let of_format_7 = record.strip_suffix(&Version::newest().mark()).unwrap();
        assert_eq!(LastResumption::protocol(of_format_7), Protocol::of(Version(7)));
    }

    #[test]
    fn no_member_can_pass_a_record_off_as_the_sequencers() {
        let from = |sender| {
            let record = Ticket(7).record(&SignedResumption::default());
            let delivery = record.delivery_to(MemberId(3), sender, Timestamp(5));
            LastResumption::of(&delivery.unwrap()).map(|it| it.ticket)
        };
        assert_eq!(from(MemberId::GOVERNANCE), Some(Ticket(7)));
        assert_eq!(from(MemberId::FIRST_PARTICIPANT), None);
    }
}
