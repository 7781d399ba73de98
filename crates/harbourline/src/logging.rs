//! The options that say what a node logs, and in which form.

use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct Logging {
    /// What to log to standard error, such as `debug` or `info,harbourline_sequencer=debug`
    #[arg(long, env = "HARBOURLINE_LOG", default_value = "info")]
    log: String,

    /// The form of each line
    #[arg(long, env = "HARBOURLINE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    /// A sentence, and `key=value` pairs
    Text,
    /// One object, for a log collector
    Json,
}

impl Logging {
    /// `s3s` logs each refusal of a request that is out of date as an error, with no message. The object
    /// server logs its real failures itself.
    fn filter(&self) -> EnvFilter {
        let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
        filter
            .parse_lossy(&self.log)
            .add_directive("s3s::service=off".parse().expect("it is valid"))
    }

    pub fn start(&self) {
        let lines = tracing_subscriber::fmt()
            .with_env_filter(self.filter())
            .with_writer(io::stderr)
            // Its complaint about a full disk would itself be written there, and panic.
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => lines.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => lines.json().flatten_event(true).init(),
        }
    }

    /// What makes a child process log in the same way.
    pub fn environment(&self) -> [(&'static str, &str); 2] {
        let format = match self.log_format {
            LogFormat::Text => "text",
            LogFormat::Json => "json",
        };
        [("HARBOURLINE_LOG", &self.log), ("HARBOURLINE_LOG_FORMAT", format)]
    }
}

#[cfg(test)]
mod tests {
    use tracing::{Level, enabled};

    use super::*;

    /// Bug 604.
    #[test]
    fn a_refusal_that_a_node_cures_by_asking_again_is_not_logged_as_an_error() {
        let logging = Logging { log: "info".into(), log_format: LogFormat::Json };
        let lines = tracing_subscriber::fmt().with_env_filter(logging.filter()).finish();
        tracing::subscriber::with_default(lines, || {
            assert!(!enabled!(target: "s3s::service", Level::ERROR));
            assert!(enabled!(target: "harbourline_objects::bucket", Level::WARN));
        });
    }
}
