//! Urgent submissions that have gone out as ordinary work, so that the sequencer cannot tell them from that.
//!
//! **Invariant.** Each is kept here until its ordinary copy is settled, and goes out in the urgent lane if that copy
//! is hindered or passed over first. Both have one tag, so the log takes only one of them.

use std::collections::VecDeque;

use crate::Submission;

/// Oldest first. Of neighbours that are [alternatives](are_alternatives), only the first has an ordinary copy.
#[derive(Default)]
pub(super) struct Fallbacks {
    kept: VecDeque<Submission>,
    weight: usize,
}

impl Fallbacks {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn iter(&self) -> impl Iterator<Item = &Submission> {
        self.kept.iter()
    }

    /// Returns whether it needs an ordinary copy.
    pub fn keep(&mut self, submission: &Submission) -> bool {
        let is_alternative = self.kept.back().is_some_and(|it| are_alternatives(it, submission));
        self.weight += submission.weight();
        self.kept.push_back(submission.clone());
        !is_alternative
    }

    /// The oldest `copy` has been settled.
    pub fn forget(&mut self, copy: &Submission) {
        while self.kept.front().is_some_and(|it| are_alternatives(it, copy))
            && let Some(submission) = self.kept.pop_front()
        {
            self.weight -= submission.weight();
        }
    }

    pub fn take(&mut self) -> VecDeque<Submission> {
        std::mem::take(self).kept
    }
}

/// If the first has expired, or its tag is in the log, the second is of no use.
fn are_alternatives(first: &Submission, second: &Submission) -> bool {
    (first.once, first.expires_at) == (second.once, second.expires_at)
}
