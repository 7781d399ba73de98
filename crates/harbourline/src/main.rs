//! The one binary: nodes, a local cluster, the client's commands and the benchmark.

mod calls;
mod commands;
mod failure;
mod output;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::failure::Failure;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A settlement ledger in which each party sees only its own part of a trade.
#[derive(Parser)]
#[command(name = "harbourline", version)]
struct Arguments {
    /// Print JSON for scripts, rather than text for people
    #[arg(long, global = true, help_heading = "Output")]
    json: bool,

    #[command(subcommand)]
    command: Command,
}

/// Each variant holds the `Arguments` of one module in `commands`, and calls its `run`.
#[derive(Subcommand)]
enum Command {
    // Running a consortium.
    /// Start a small consortium with some traffic and a web console, and show who holds what
    Demo(commands::demo::Arguments),
    /// Make every node's keys and configuration from one file
    Init(commands::init::Arguments),
    /// Ready a machine's disk for the ledger's very first start
    Found(commands::found::Arguments),
    /// Run a machine's nodes from its bundle, in the foreground, and restart any that ends
    Run(commands::run::Arguments),
    /// Run one node, in the foreground
    Node(commands::node::Arguments),
    /// Start a whole cluster on this machine, and leave it running
    Up(commands::up::Arguments),
    /// Stop a cluster's nodes on this machine, and keep their data
    Down(commands::down::Arguments),
    /// Show what is wrong with a cluster, and what each node is waiting for
    Status(commands::status::Arguments),
    /// List the nodes for Prometheus to scrape
    Targets(commands::targets::Arguments),
    /// Issue a token for a participant's API
    Token(commands::token::Arguments),
    /// Admit a participant, add a party or an instrument, rotate keys, move a sequencer, or set the timeout
    Govern(commands::govern::Arguments),
    /// Make a new participant's secrets on its own machine, for governance to admit it
    Apply(commands::apply::Arguments),
    /// Make a member's next keys on its own machine, for governance to announce
    NewKeys(commands::new_keys::Arguments),

    // Using the ledger.
    /// Hand in a whole trade
    Submit(commands::submit::Arguments),
    /// Create cash, bonds or fund units
    Issue(commands::issue::Arguments),
    /// Hand holdings back to their issuer
    Redeem(commands::redeem::Arguments),
    /// Tell your node your own side of a trade that nobody sees whole
    Instruct(commands::instruct::Arguments),
    /// Submit a trade once all of its sides have instructed
    Coordinate(commands::coordinate::Arguments),
    /// List, show or cancel instructions, and see what each is waiting for
    Instructions(commands::instructions::Arguments),
    /// Grant, revoke or list another party's right to submit your trades
    Mandate(commands::mandate::Arguments),
    /// Show what became of a trade, or whom it is waiting for
    Trade(commands::trade::Arguments),
    /// Show the outcomes of a party's trades, in order
    Updates(commands::updates::Arguments),
    /// Show what a party holds
    Balances(commands::balances::Arguments),
    /// List the live contracts behind the balances
    Contracts(commands::contracts::Arguments),
    /// Show the consortium's parties and instruments
    Registry(commands::registry::Arguments),
    /// Export proof that a party's legs of a trade committed
    Receipt(commands::receipt::Arguments),
    /// Export the consortium's public keys, for `verify`
    PublicKeys(commands::public_keys::Arguments),
    /// Check a receipt, offline
    Verify(commands::verify::Arguments),
    /// Show whether owner's and issuer's nodes hold the same contracts
    Reconciliation(commands::reconciliation::Arguments),
    /// Print a party's address, certificate authority and token, for curl or Python
    Env(commands::env::Arguments),

    // Measuring it.
    /// Generate a workload, and write it as a trace to standard output
    Trace(commands::trace::Arguments),
    /// Replay a trace on real nodes, and check every guarantee
    Replay(commands::replay::Arguments),
    /// Generate the workload `peak`, and replay it
    Bench(commands::bench::Arguments),
    /// Draw wait against load, from the reports of earlier runs
    Plot(commands::plot::Arguments),
    /// Show what faults that somebody else injected did to a replay
    Impact(commands::impact::Arguments),
    /// Search the nodes on this machine for a trace's memos, and fail if one has leaked
    Audit(commands::audit::Arguments),
    /// Print a consortium file for `init` that has all that a trace needs
    Consortium(commands::consortium::Arguments),
    /// Run the production cores under seeded faults, and check every guarantee
    Simulate(commands::simulate::Arguments),
}

impl Command {
    fn run(self, output: Output) -> Result<ExitCode, Failure> {
        match self {
            // Running a consortium.
            Self::Demo(arguments) => commands::demo::run(arguments, output),
            Self::Init(arguments) => commands::init::run(arguments, output),
            Self::Found(arguments) => commands::found::run(arguments, output),
            Self::Run(arguments) => commands::run::run(arguments, output),
            Self::Node(arguments) => commands::node::run(arguments, output),
            Self::Up(arguments) => commands::up::run(arguments, output),
            Self::Down(arguments) => commands::down::run(arguments, output),
            Self::Status(arguments) => commands::status::run(arguments, output),
            Self::Targets(arguments) => commands::targets::run(arguments, output),
            Self::Token(arguments) => commands::token::run(arguments, output),
            Self::Govern(arguments) => commands::govern::run(arguments, output),
            Self::Apply(arguments) => commands::apply::run(arguments, output),
            Self::NewKeys(arguments) => commands::new_keys::run(arguments, output),

            // Using the ledger.
            Self::Submit(arguments) => commands::submit::run(arguments, output),
            Self::Issue(arguments) => commands::issue::run(arguments, output),
            Self::Redeem(arguments) => commands::redeem::run(arguments, output),
            Self::Instruct(arguments) => commands::instruct::run(arguments, output),
            Self::Coordinate(arguments) => commands::coordinate::run(arguments, output),
            Self::Instructions(arguments) => commands::instructions::run(arguments, output),
            Self::Mandate(arguments) => commands::mandate::run(arguments, output),
            Self::Trade(arguments) => commands::trade::run(arguments, output),
            Self::Updates(arguments) => commands::updates::run(arguments, output),
            Self::Balances(arguments) => commands::balances::run(arguments, output),
            Self::Contracts(arguments) => commands::contracts::run(arguments, output),
            Self::Registry(arguments) => commands::registry::run(arguments, output),
            Self::Receipt(arguments) => commands::receipt::run(arguments, output),
            Self::PublicKeys(arguments) => commands::public_keys::run(arguments, output),
            Self::Verify(arguments) => commands::verify::run(arguments, output),
            Self::Reconciliation(arguments) => commands::reconciliation::run(arguments, output),
            Self::Env(arguments) => commands::env::run(arguments, output),

            // Measuring it.
            Self::Trace(arguments) => commands::trace::run(arguments, output),
            Self::Replay(arguments) => commands::replay::run(arguments, output),
            Self::Bench(arguments) => commands::bench::run(arguments, output),
            Self::Plot(arguments) => commands::plot::run(arguments, output),
            Self::Impact(arguments) => commands::impact::run(arguments, output),
            Self::Audit(arguments) => commands::audit::run(arguments, output),
            Self::Consortium(arguments) => commands::consortium::run(arguments, output),
            Self::Simulate(arguments) => commands::simulate::run(arguments, output),
        }
    }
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
