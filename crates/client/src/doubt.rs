//! What a call that is tried several times may claim when it fails.
//!
//! **Invariant: once any try may have taken effect, no error of the call says that it changed
//! nothing.** A node's refusal speaks only for the try that it answers. So all the tries of one call
//! share a [`Doubt`], and the error that the caller sees passes through it last.

use std::fmt::Display;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ledger::{Code, Problem, Term, TradeKey};

/// Whether one of a call's tries may have taken effect. A dial that failed is no such try.
#[derive(Default)]
pub(crate) struct Doubt(AtomicBool);

impl Doubt {
    pub fn raise(&self) {
        self.0.store(true, Relaxed);
    }

    /// For a try that reached a node, or may have.
    pub fn note(&self, problem: &Problem) {
        if leaves_it_open(problem.code) {
            self.raise();
        }
    }

    /// The error of the whole call, given that of its last try. `subject` is a sentence that says what
    /// the caller needs in order to find out. Do not retry by the result: it may be retryable although
    /// the last try, such as one with a token that has run out, is not.
    pub fn explain(&self, last: Problem, subject: impl Display) -> Problem {
        let is_raised = self.0.load(Relaxed);
        if leaves_it_open(last.code) || (is_raised && is_about_every_try(last.code)) {
            Problem { message: format!("{} {subject}", last.message), ..last }
        } else if is_raised {
            let Problem { code, message, retry_after, .. } = last;
            let message = format!(
                "The outcome is not known, as an earlier try may have taken effect. The last met \
                 {code}: {message} {subject}"
            );
            Problem { message, retry_after, ..Code::Unavailable.into() }
        } else {
            last
        }
    }

    pub fn explain_order(&self, last: Problem, key: &TradeKey, term: Term) -> Problem {
        let TradeKey { submitter, id } = key;
        let time = if term.retries() { "settle-by time" } else { "expiry" };
        let end = term.end();
        self.explain(last, format_args!("Its id is {id}, of {submitter}, and its {time} is {end}."))
    }
}

fn leaves_it_open(code: Code) -> bool {
    matches!(code, Code::Unavailable | Code::Internal)
}

/// These say what the log holds under the id, and not what became of one try. That it holds nothing
/// is not among them, since a try that is still on its way may find what is made later.
fn is_about_every_try(code: Code) -> bool {
    matches!(code, Code::IdConflict | Code::Cancelled | Code::TooLate | Code::InstructionMismatch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unknown_subject_says_nothing_of_a_try_that_is_still_on_its_way() {
        let doubt = Doubt::default();
        doubt.raise();
        for code in [Code::UnknownOffer, Code::UnknownInstruction] {
            assert_eq!(doubt.explain(code.into(), "It is t1.").code, Code::Unavailable);
        }
    }

    #[test]
    fn after_a_try_that_may_have_gone_out_no_error_says_that_nothing_changed() {
        let (certain, doubtful) = (Doubt::default(), Doubt::default());
        certain.note(&Code::NotReady.into());
        doubtful.note(&Code::Unavailable.into());
        for &code in Code::ALL {
            assert_eq!(certain.explain(code.into(), "It is t1.").code, code);
            let told = doubtful.explain(code.into(), "It is t1.");
            assert!(leaves_it_open(told.code) || is_about_every_try(told.code), "{told}");
            assert!(told.to_string().contains(code.as_str()) && told.message.ends_with("t1."));
        }
    }
}
