//! The one way in which a command says that it failed.

use std::error::Error;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::error::ContextKind;
use ledger::{Problem, TradeId};
use serde_json::json;

use crate::output::Output;

/// A stable code, a sentence on what to do, and whether a retry can help.
#[derive(Debug)]
pub struct Failure {
    code: String,
    message: String,
    retryable: bool,
    /// The trade's id, if the command has made it up. The same command would make up another.
    own_id: Option<TradeId>,
    exit_code: u8,
}

impl Failure {
    /// A failure that running the same command again will not cure. It exits with 1.
    pub fn new(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self {
            code: code.into(),
            message: message.into(),
            retryable: false,
            own_id: None,
            exit_code: 1,
        }
    }

    pub fn retryable(self, retryable: bool) -> Self {
        Self { retryable, ..self }
    }

    pub fn with_code(self, code: &str) -> Self {
        Self { code: code.to_owned(), ..self }
    }

    pub fn has_one_of(&self, codes: &[ledger::Code]) -> bool {
        codes.iter().any(|it| it.as_str() == self.code)
    }

    pub fn under_own_id(self, id: TradeId) -> Self {
        Self { own_id: Some(id), ..self }
    }

    /// Begins the message with a sentence on what the command had done by then.
    pub fn after(self, sentence: &str) -> Self {
        Self { message: format!("{sentence} {}", self.message), ..self }
    }

    pub fn exit_code(self, exit_code: u8) -> Self {
        Self { exit_code, ..self }
    }

    /// The operating system would not give us the threads or descriptors for a runtime.
    pub fn no_runtime(error: io::Error) -> Self {
        let message = format!("Cannot start: {error}. Raise the limits on threads and open files.");
        Self::new("OUT_OF_RESOURCES", message).retryable(true)
    }

    /// A value that the ledger would refuse gets the ledger's code. For help, and for a person's
    /// other mistakes, clap's own words are best, and it exits here.
    pub fn of_usage(error: &clap::Error, output: Output) -> Self {
        if let Some(problem) = error.source().and_then(|cause| cause.downcast_ref::<Problem>()) {
            let argument = error.get(ContextKind::InvalidArg).map(|name| format!("{name}: "));
            let message = argument.unwrap_or_default() + &problem.message;
            return Self::new(problem.code.as_str(), message);
        }
        if output == Output::Text || !error.use_stderr() {
            error.exit();
        }
        Self::new("INVALID_ARGUMENTS", error.to_string().trim_start_matches("error: ").trim_end())
            .exit_code(2)
    }

    pub fn json(&self) -> serde_json::Value {
        let Self { code, message, retryable, .. } = self;
        json!({ "error": { "code": code, "message": message, "retryable": retryable } })
    }

    /// Prints to standard error, so that standard output holds only results. No other thread can
    /// print there afterwards, since scripts read the last line and a node may still be logging.
    pub fn report(self, output: Output) -> ExitCode {
        std::mem::forget(io::stderr().lock());
        let Self { code, message, retryable, own_id, exit_code } = &self;
        let text = match output {
            Output::Json => self.json().to_string(),
            Output::Text => {
                let advice = match (retryable, own_id) {
                    (false, _) => "will not help".to_owned(),
                    (true, None) => "can help".to_owned(),
                    (true, Some(id)) => {
                        format!(
                            "can help, but only with --id {id}. Without it, that is another trade"
                        )
                    }
                };
                format!("error[{code}]: {message}\nTrying the same again {advice}.")
            }
        };
        // If this cannot be written, the exit code is all that the caller gets.
        let _ = writeln!(io::stderr(), "{text}");
        ExitCode::from(*exit_code)
    }
}

impl From<cluster::ClusterError> for Failure {
    fn from(error: cluster::ClusterError) -> Self {
        Self::new(error.code, error.message).retryable(error.retryable)
    }
}

impl From<Problem> for Failure {
    fn from(problem: Problem) -> Self {
        Self::new(problem.code.as_str(), problem.message).retryable(problem.code.retryable())
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;
    use std::{env, thread};

    use super::*;

    /// Bug 840. It runs itself again, as the process that ends. A slow machine can only hide a late line.
    #[test]
    fn no_line_of_the_log_follows_the_error_with_which_a_process_ends() {
        const IS_ENDING: &str = "IS_THE_PROCESS_THAT_ENDS";
        let failure = Failure::new("BAD_CONFIG", "its last words");
        if env::var_os(IS_ENDING).is_some() {
            failure.report(Output::Json);
            thread::spawn(|| eprintln!("a line of the log"));
            thread::sleep(Duration::from_millis(300));
            std::process::exit(1);
        }
        let mut itself = Command::new(env::current_exe().unwrap());
        let ended = itself.args(["no_line_of_the_log", "--nocapture"]).env(IS_ENDING, "1").output();
        let said = String::from_utf8(ended.unwrap().stderr).unwrap();
        assert_eq!(said.lines().last(), Some(&*failure.json().to_string()));
    }
}
