//! `harbourline consortium`: describes a cluster that a trace can be replayed against.

use std::path::PathBuf;
use std::process::ExitCode;

use cluster::{Consortium, Fleet};
use workload::driver;
use workload::spill::Scratch;
use workload::trace::Trace;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The trace whose participants, parties and instruments the consortium is to have
    trace: PathBuf,
    /// Spread the nodes over these machines, such as examples/machines.toml, by the trace's traffic
    #[arg(long, value_name = "FILE")]
    machines: Option<PathBuf>,
    /// Sequencer replicas: from 3 to 6 [default: 4, or the most of 6, 4 and 3 that the machines allow]
    #[arg(long)]
    sequencers: Option<usize>,
}

/// Without machines, the addresses are free ones on this one.
pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let fleet = arguments.machines.as_deref().map(Fleet::load).transpose()?;
    let trace = Trace::load(&arguments.trace, &Scratch::default())?;
    let usual = fleet.as_ref().map_or(Consortium::DEFAULT_SEQUENCERS, Fleet::sequencer_count);
    let mut consortium = driver::consortium(&trace, arguments.sequencers.unwrap_or(usual))?;
    if let Some(fleet) = fleet {
        let legs = legs_by_participant(&trace);
        let traffic =
            |name: &str| trace.world.participant_id(name).map_or(0, |id| legs[id.index()]);
        consortium = fleet.spread(consortium, traffic)?;
    }
    let text = toml::to_string(&consortium).expect("a consortium is plain data");
    output.print(text, serde_json::to_value(&consortium).expect("a consortium is plain data"))?;
    Ok(ExitCode::SUCCESS)
}

/// How often one of each participant's parties is a stakeholder of a leg.
fn legs_by_participant(trace: &Trace) -> Vec<u64> {
    let world = &trace.world;
    let mut legs = vec![0; world.participants().len()];
    for leg in trace.trades().flat_map(|(_, trade)| trade.legs) {
        for party in leg.stakeholders(world) {
            legs[world[party].participant.index()] += 1;
        }
    }
    legs
}
