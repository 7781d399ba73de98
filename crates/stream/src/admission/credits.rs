//! Credit-based flow control for the readers that lag, so that new work for one holds up none for another.
//!
//! The leader takes a lane in order. When the first in it must wait for such a reader, the member recalls
//! all that the leader has yet to take, and from then on keeps back whatever that reader has no room for.

use std::collections::BTreeMap;

use crate::wire::Credit;
use crate::{MemberId, Submission};

/// Work for a reader is turned away while this weight of it is waiting.
const MAX_WAITING_WEIGHT: usize = 4 << 20;

struct Account {
    envelopes: u16,
    bytes: u32,
    waiting_weight: usize,
}

/// A reader that has no account here has no limit.
#[derive(Default)]
pub(crate) struct Credits {
    accounts: BTreeMap<MemberId, Account>,
    /// Of what was unsent at the last status and is for any of these readers.
    pub waiting_weight: usize,
    pub waiting_count: usize,
}

impl Credits {
    /// The leader's `credits` take no account of what it has been `sent` and has yet to settle.
    pub fn new<'a>(
        credits: &[Credit],
        sent: impl Iterator<Item = &'a Submission>,
        unsent: impl Iterator<Item = &'a Submission>,
    ) -> Self {
        if credits.is_empty() {
            return Self::default();
        }
        let accounts = credits.iter().map(|&Credit { reader, envelopes, bytes }| {
            (reader, Account { envelopes, bytes, waiting_weight: 0 })
        });
        let mut this = Self { accounts: accounts.collect(), ..Self::default() };
        sent.for_each(|submission| this.spend(submission));
        for submission in unsent {
            let mut is_limited = false;
            for (reader, _) in &submission.parts {
                if let Some(account) = this.accounts.get_mut(reader) {
                    account.waiting_weight += submission.weight();
                    is_limited = true;
                }
            }
            this.waiting_weight += if is_limited { submission.weight() } else { 0 };
            this.waiting_count += usize::from(is_limited);
        }
        this
    }

    fn accounts_of(&self, submission: &Submission) -> impl Iterator<Item = &Account> {
        submission.parts.iter().filter_map(|(reader, _)| self.accounts.get(reader))
    }

    pub fn limit(&self, submission: &Submission) -> bool {
        self.accounts_of(submission).next().is_some()
    }

    /// As at the leader, a window that is not full takes an envelope of any size.
    pub fn cover(&self, submission: &Submission) -> bool {
        self.accounts_of(submission).all(|it| it.envelopes > 0 && it.bytes > 0)
    }

    pub fn spend(&mut self, submission: &Submission) {
        for (reader, part) in &submission.parts {
            if let Some(account) = self.accounts.get_mut(reader) {
                let bytes = u32::try_from(submission.window_bytes(part)).unwrap_or(u32::MAX);
                account.envelopes = account.envelopes.saturating_sub(1);
                account.bytes = account.bytes.saturating_sub(bytes);
            }
        }
    }

    pub fn has_too_much_waiting(&self, submission: &Submission) -> bool {
        self.accounts_of(submission).any(|it| it.waiting_weight >= MAX_WAITING_WEIGHT)
    }
}
