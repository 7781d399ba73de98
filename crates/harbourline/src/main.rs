//! The one binary: nodes, a local cluster, the client's commands and the benchmark.

mod calls;
mod cluster_dir;
mod commands;
mod failure;
mod logging;
mod output;
mod process;

use std::process::ExitCode;
use std::sync::LazyLock;

use base::version::Version;
use clap::Parser;

use crate::commands::Command;
use crate::failure::Failure;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

static VERSIONS: LazyLock<String> = LazyLock::new(|| {
    format!("{} (format version {})", env!("CARGO_PKG_VERSION"), Version::newest())
});

/// A settlement ledger in which each party sees only its own part of a trade.
#[derive(Parser)]
#[command(name = "harbourline", version = VERSIONS.as_str(), help_template = commands::help_template())]
struct Arguments {
    /// Print JSON for scripts, rather than text for people
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,

    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let output = |json| if json { Output::Json } else { Output::Text };
    let (result, output) = match Arguments::try_parse() {
        Ok(Arguments { json, command }) => (command.run(output(json)), output(json)),
        Err(error) => {
            let output = output(std::env::args_os().any(|argument| argument == "--json"));
            (Err(Failure::of_usage(&error, output)), output)
        }
    };
    result.unwrap_or_else(|failure| failure.report(output))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn no_two_arguments_of_a_command_clash() {
        super::Arguments::command().debug_assert();
    }
}
