//! Making a consortium, and running and watching its nodes.

mod demo;
mod down;
mod found;
mod init;
mod label_store;
mod node;
mod run;
mod status;
mod targets;
mod token;
mod up;

use std::process::ExitCode;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small consortium with some traffic and a web console, and show who holds what
    Demo(demo::Arguments),
    /// Make every node's keys and configuration from one file
    Init(init::Arguments),
    /// Start a whole cluster on this machine, and leave it running
    Up(up::Arguments),
    /// Stop a cluster's nodes on this machine, and keep their data
    Down(down::Arguments),
    /// Ready a machine's disk for the ledger's very first start
    Found(found::Arguments),
    /// Run a machine's nodes from its bundle, in the foreground, and restart any that ends
    Run(run::Arguments),
    /// Run one node, in the foreground
    Node(node::Arguments),
    /// Accept an empty or older object store in place of one that is lost for good
    LabelStore(label_store::Arguments),
    /// Show what is wrong with a cluster, and what each node is waiting for
    Status(status::Arguments),
    /// List the nodes for Prometheus to scrape
    Targets(targets::Arguments),
    /// Issue a token for a participant's API, or revoke one
    Token(token::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> Result<ExitCode, Failure> {
        match self {
            Self::Demo(arguments) => demo::run(arguments, output),
            Self::Init(arguments) => init::run(arguments, output),
            Self::Up(arguments) => up::run(arguments, output),
            Self::Down(arguments) => down::run(arguments, output),
            Self::Found(arguments) => found::run(arguments, output),
            Self::Run(arguments) => run::run(arguments, output),
            Self::Node(arguments) => node::run(arguments, output),
            Self::LabelStore(arguments) => label_store::run(arguments, output),
            Self::Status(arguments) => status::run(arguments, output),
            Self::Targets(arguments) => targets::run(arguments, output),
            Self::Token(arguments) => token::run(arguments, output),
        }
    }
}
