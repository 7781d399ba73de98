//! `harbourline govern`: changes to the consortium, while trades flow.

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use cluster::{
    Address, Application, ClusterError, Endpoint, Governance, Made, NewKeys, Quota, Resumed,
};
use ledger::{Instrument, InstrumentKind, Offset, Party};
use serde_json::json;

use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::output::Output;
use crate::process::{block_on, this_binary};

#[derive(clap::Args)]
#[command(after_help = "\
Each change goes through the log, so all nodes take it at one offset. If a command is cut short, run it again.

Examples:
  harbourline govern admit bank-d --parties bank-d,fund-d
  harbourline govern add-party fund-a --host bank-a
  harbourline govern add-instrument USD --kind cash --issuer central-bank
  harbourline govern rotate-keys bank-a
  harbourline govern move-sequencer sequencer-1 127.0.0.1:7103
  harbourline govern set-timeout 5s
  harbourline govern set-quota bank-a --bytes-per-s 1000000 --burst-bytes 1000000000
  harbourline govern release-archive bank-c
  harbourline govern resume-log")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Admit a participant, with its parties
    Admit {
        name: String,
        /// The parties that it hosts
        #[arg(long, value_name = "PARTY", value_delimiter = ',')]
        parties: Vec<Party>,
        /// How many replicas it has
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
        replicas: u8,
        /// What `harbourline apply` printed on the participant's machine [default: make it all here]
        #[arg(long, value_name = "FILE", conflicts_with_all = ["replicas", "parties"])]
        application: Option<PathBuf>,
        #[command(flatten)]
        governed: Governed,
    },
    /// Add a party to a participant, for good
    AddParty {
        party: Party,
        /// The participant that hosts it
        #[arg(long)]
        host: String,
        #[command(flatten)]
        governed: Governed,
    },
    /// Add an instrument, for good
    AddInstrument {
        instrument: Instrument,
        #[arg(long)]
        kind: Kind,
        #[arg(long, value_name = "PARTY")]
        issuer: Party,
        #[command(flatten)]
        governed: Governed,
    },
    /// Give a member new keys, and shut out whoever has only its old ones
    RotateKeys {
        /// A participant, or `mediator`
        member: String,
        /// What `harbourline new-keys` printed on the member's machine [default: make them here]
        #[arg(long, value_name = "FILE")]
        to: Option<PathBuf>,
        /// How long what was already made with the old keys stays good, such as a waiting instruction
        #[arg(long, default_value = "10m", value_parser = humantime::parse_duration, value_name = "SPAN")]
        overlap: Duration,
        #[command(flatten)]
        governed: Governed,
    },
    /// Move a sequencer replica to a new address
    MoveSequencer {
        /// Such as sequencer-1
        node: String,
        /// HOST:PORT, where the other nodes will dial it
        address: Address,
        /// Where it listens [default: at that address]
        #[arg(long, value_name = "HOST:PORT")]
        listen: Option<Address>,
        /// Where its health check moves to, on the same host as it listens [default: it stays]
        #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
        health_port: Option<u16>,
        #[command(flatten)]
        governed: Governed,
    },
    /// Change how long a trade waits for a silent confirmer. Trades in flight keep their deadlines
    SetTimeout {
        /// From 500ms to 60s
        #[arg(value_parser = humantime::parse_duration, value_name = "SPAN")]
        timeout: Duration,
        #[command(flatten)]
        governed: Governed,
    },
    /// Let four of five sequencers restart without one that is gone
    RetireSequencer {
        /// Such as sequencer-4
        node: String,
        #[command(flatten)]
        governed: Governed,
    },
    /// Count on a retired sequencer again, once it or its replacement runs
    ReinstateSequencer {
        node: String,
        #[command(flatten)]
        governed: Governed,
    },
    /// Change how much a participant may put into the log. Its votes are never held back
    SetQuota {
        /// A participant, by its name or as an alarm names it
        member: String,
        /// How much it may send each second, for ever [default: the consortium's]
        #[arg(long, value_name = "BYTES")]
        bytes_per_s: Option<NonZero<u64>>,
        /// How far it may run ahead of that rate [default: the consortium's]
        #[arg(long, value_name = "BYTES")]
        burst_bytes: Option<NonZero<u64>>,
        #[command(flatten)]
        governed: Governed,
    },
    /// Prune the archive without waiting for a participant's backups, from now on
    ///
    /// If the participant has not read what is pruned, or loses its disk and has no backup that covers
    /// it, its node can never serve again. Read docs/recovery.md first.
    ReleaseArchive {
        /// A participant, by its name or as an alarm names it
        member: String,
        /// Wait for its backups again. What has been pruned stays gone
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        governed: Governed,
    },
    /// Let a participant go on without legs that it was never sent, and that no other node can give it
    ///
    /// Its node never applies those legs. Read KEYS_STOLEN in docs/runbook.md first.
    WaiveLegs {
        /// A participant, by its name or as an alarm names it
        member: String,
        /// The request that its node says it is waiting for
        #[arg(long, value_name = "OFFSET")]
        request: u64,
        #[command(flatten)]
        governed: Governed,
    },
    /// Go on from the best log that is left, after the sequencers have halted with LOG_LOST
    ///
    /// Without --lost-after it changes nothing, names the offset after which commits may be lost,
    /// and exits with 1. Read docs/recovery.md first.
    ResumeLog {
        /// Give up every commit after this offset, which must be the one that the command named
        #[arg(long, value_name = "OFFSET")]
        lost_after: Option<u64>,
        #[command(flatten)]
        governed: Governed,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    Cash,
    Bond,
    Fund,
}

#[derive(clap::Args)]
struct Governed {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The folder with the governance key [default: `governance`, in the cluster's folder]
    #[arg(long, value_name = "DIR")]
    key: Option<PathBuf>,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    match arguments.action {
        Action::Admit { name, parties, replicas, application, governed } => {
            let application = application.as_deref().map(Application::load).transpose()?;
            governed.make(&format!("{name} is a member"), output, async |it| match application {
                Some(application) => it.admit(&name, application).await,
                None => it.admit_here(&name, &parties, replicas.into()).await,
            })
        }
        Action::AddParty { party, host, governed } => {
            let done = format!("{host} hosts {party}");
            governed.make(&done, output, async |it| it.add_party(party, &host).await)
        }
        Action::AddInstrument { instrument, kind, issuer, governed } => {
            let kind = match kind {
                Kind::Cash => InstrumentKind::Cash,
                Kind::Bond => InstrumentKind::Bond,
                Kind::Fund => InstrumentKind::Fund,
            };
            let done = format!("{issuer} issues {instrument}");
            governed
                .make(&done, output, async |it| it.add_instrument(instrument, kind, issuer).await)
        }
        Action::RotateKeys { member, to, overlap, governed } => {
            let keys = to.as_deref().map(NewKeys::load).transpose()?;
            let done = format!("{member} has new keys");
            governed.make(&done, output, async |it| it.rotate_keys(&member, keys, overlap).await)
        }
        Action::MoveSequencer { node, address, listen, health_port, governed } => {
            let done = format!("Nodes look for {node} at {address}");
            let address =
                Endpoint { listen: listen.unwrap_or(address.clone()), advertised: address };
            let health = health_port.map(|port| address.at_port(port));
            governed.make(&done, output, async |it| it.move_sequencer(&node, address, health).await)
        }
        Action::SetTimeout { timeout, governed } => {
            let done = format!("The decision timeout is {timeout:?}");
            governed.make(&done, output, async |it| it.set_decision_timeout(timeout).await)
        }
        Action::RetireSequencer { node, governed } => governed.set_retired(&node, true, output),
        Action::ReinstateSequencer { node, governed } => governed.set_retired(&node, false, output),
        Action::SetQuota { member, bytes_per_s, burst_bytes, governed } => {
            governed.make_and_describe(output, async |it| {
                let name = it.name_of(&member);
                let (quota, made) = it.set_quota(&name, bytes_per_s, burst_bytes).await?;
                let Quota { bytes_per_s, burst_bytes } = quota;
                Ok((format!("{name} may send {bytes_per_s} bytes a second, and {burst_bytes} more in a burst"), made))
            })
        }
        Action::ReleaseArchive { member, undo, governed } => {
            governed.make_and_describe(output, async |it| {
                let name = it.name_of(&member);
                let waits = if undo { "waits" } else { "no longer waits" };
                let made = it.release_archive(&name, !undo).await?;
                Ok((format!("Pruning {waits} for the backups of {name}"), made))
            })
        }
        Action::WaiveLegs { member, request, governed } => {
            governed.make_and_describe(output, async |it| {
                let name = it.name_of(&member);
                let made = it.waive_legs(&name, Offset(request)).await?;
                Ok((format!("{name} no longer waits for its legs of the request at {request}"), made))
            })
        }
        Action::ResumeLog { lost_after, governed } => {
            governed.resume_log(lost_after.map(Offset), output)
        }
    }
}

impl Governed {
    fn folder(&self) -> PathBuf {
        self.key.clone().unwrap_or_else(|| self.cluster.dir.join("governance"))
    }

    fn set_retired(
        self,
        node: &str,
        is_retired: bool,
        output: Output,
    ) -> Result<ExitCode, Failure> {
        let (key, cluster) = (self.folder(), self.cluster.load()?);
        block_on(async { Ok(cluster::set_retired(&cluster, &key, node, is_retired).await?) })?;
        let text = match is_retired {
            true => format!("{node} is retired. The others restart without it."),
            false => {
                format!("{node} is reinstated. Wait until it is ready before you restart another.")
            }
        };
        output.print(text, json!({ "node": node, "retired": is_retired }))?;
        Ok(ExitCode::SUCCESS)
    }

    fn resume_log(self, lost_after: Option<Offset>, output: Output) -> Result<ExitCode, Failure> {
        let (key, cluster) = (self.folder(), self.cluster.load()?);
        match block_on(async { Ok(cluster::resume_log(&cluster, &key, lost_after).await?) })? {
            Resumed::NotYet { lost_after, source } => {
                let text = format!(
                    "The log can go on from {source}. Commits after offset {lost_after} may be lost.\n\
                     Nothing has been given up. If no lost disk can be put back, run:\n  \
                     harbourline govern resume-log --lost-after {lost_after}"
                );
                let json = json!({ "resumed": false, "lost_after": lost_after, "source": source });
                output.print(text, json)?;
                Ok(ExitCode::FAILURE)
            }
            Resumed::At(offset) => {
                let lost_after = lost_after.expect("nothing is resumed without it");
                let text = format!(
                    "The log goes on at offset {offset}. Tell every member that commits after offset \
                     {lost_after} may be lost.\nStart any node that has ended with LOG_FORKED."
                );
                let json = json!({ "resumed": true, "lost_after": lost_after, "offset": offset });
                output.print(text, json)?;
                Ok(ExitCode::SUCCESS)
            }
        }
    }

    fn make(
        self,
        done: &str,
        output: Output,
        change: impl AsyncFnOnce(&mut Governance) -> Result<Made, ClusterError>,
    ) -> Result<ExitCode, Failure> {
        self.make_and_describe(output, async |it| Ok((done.to_owned(), change(it).await?)))
    }

    /// For a change whose description depends on the registry.
    fn make_and_describe(
        self,
        output: Output,
        change: impl AsyncFnOnce(&mut Governance) -> Result<(String, Made), ClusterError>,
    ) -> Result<ExitCode, Failure> {
        let (key, cluster) = (self.folder(), self.cluster.load()?);
        block_on(async {
            let mut governance = Governance::open(cluster, &key).await?;
            let (done, Made { offset, profiles, to_start, warning }) =
                change(&mut governance).await?;
            let (cluster, mut text) =
                (governance.cluster(), format!("{done}, as of offset {offset}."));
            for profile in &profiles {
                text += &format!("\nA client's profile is in {}.", profile.display());
            }
            let (mut started, mut to_copy) = (Vec::new(), Vec::new());
            for name in to_start {
                let Some(machine) = &cluster.node(&name)?.machine else {
                    cluster::restart(&this_binary()?, cluster, &name).await?;
                    text += &format!("\nStarted {name}, and it is ready.");
                    started.push(name);
                    continue;
                };
                let bundle = cluster.bundle_dir(machine);
                text += &format!(
                    "\nFor {name}: copy {} over the bundle on {machine}, and `run` it afresh.",
                    bundle.display()
                );
                to_copy.push(json!({ "node": name, "machine": machine, "bundle": bundle }));
            }
            if let Some(warning) = &warning {
                text += &format!("\nWarning: {warning}");
            }
            let json = json!({
                "offset": offset,
                "profiles": profiles,
                "started": started,
                "to_copy": to_copy,
                "warning": warning,
            });
            output.print(text, json)?;
            Ok(ExitCode::SUCCESS)
        })
    }
}
