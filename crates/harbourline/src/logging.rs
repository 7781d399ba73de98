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
    pub fn start(&self) {
        let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
        let lines = tracing_subscriber::fmt()
            .with_env_filter(filter.parse_lossy(&self.log))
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
