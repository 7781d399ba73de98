//! `harbourline govern`: changes to the consortium, while trades flow.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use cluster::{
    Address, Application, Candidate, Cluster, ClusterError, Destination, Enacted, Endpoint,
    Governance, Motion, NamesFile, NewKeys, NewSequencers, Order, Proposal, Relocated,
    SequencerKey,
};
use ledger::{Bic, Decimals, Instrument, InstrumentKind, Isin, Offset, Party};
use seal::{Additions, Change, NewInstrument, NewParty, Subject};

use super::{calendar_file, report};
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
  harbourline govern add-instrument USD --kind cash --issuer central-bank --decimals 2
  harbourline govern add-parties accounts.csv
  harbourline govern add-instruments securities.csv
  harbourline govern rotate-keys bank-a
  harbourline govern move-sequencer sequencer-1 127.0.0.1:7103
  harbourline govern set-timeout 5s
  harbourline govern set-calendar calendar.json
  harbourline govern set-netting-agent registrar
  harbourline govern set-maturity XS0001 --at 2031-03-14T08:00:00Z --currency EUR --price 100/1
  harbourline govern set-quota bank-a --bytes-per-s 1000000 --burst-bytes 1000000000
  harbourline govern release-archive bank-c
  harbourline govern suspend --instrument USD
  harbourline govern set-governors --add alice.governor bob.governor --threshold 2
  harbourline govern vouch-for-log
  harbourline govern resume-log
  harbourline govern upgrade

Where a change takes more than one governor:
  harbourline govern set-timeout 5s --propose timeout.proposal
  harbourline govern show timeout.proposal
  harbourline govern sign timeout.proposal
  harbourline govern submit timeout.proposal")]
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
        /// Its business identifier code
        #[arg(long)]
        bic: Option<Bic>,
        #[command(flatten)]
        correction: Correction,
        #[command(flatten)]
        governed: Governed,
    },
    /// Add an instrument, for good
    AddInstrument {
        instrument: Instrument,
        /// cash, bond, fund or equity
        #[arg(long)]
        kind: InstrumentKind,
        #[arg(long, value_name = "PARTY")]
        issuer: Party,
        /// How many of an amount's last digits people write behind the point
        #[arg(long, value_name = "COUNT")]
        decimals: Option<Decimals>,
        #[arg(long)]
        isin: Option<Isin>,
        #[command(flatten)]
        correction: Correction,
        #[command(flatten)]
        governed: Governed,
    },
    /// Add all the parties of a CSV file, for good
    AddParties {
        /// With the columns name and host, and perhaps bic
        file: PathBuf,
        /// How many rows the file has below its header. It is needed if a cell has several lines
        #[arg(long, value_name = "COUNT")]
        rows: Option<u64>,
        #[command(flatten)]
        correction: Correction,
        #[command(flatten)]
        governed: Governed,
    },
    /// Add all the instruments of a CSV file, for good
    AddInstruments {
        /// With the columns name, kind and issuer, and perhaps decimals and isin
        file: PathBuf,
        /// How many rows the file has below its header. It is needed if a cell has several lines
        #[arg(long, value_name = "COUNT")]
        rows: Option<u64>,
        #[command(flatten)]
        correction: Correction,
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
        /// Do not ask the member's nodes whether they have the new seed, or any earlier one that the file lacks
        #[arg(long, requires = "to")]
        trust_file: bool,
        #[command(flatten)]
        governed: Governed,
    },
    /// Grow to four or six sequencer replicas. It takes effect once every node has been started again
    AddSequencers {
        /// A [[sequencer]] for each new replica, and any new [[machine]], as in a consortium's file
        file: PathBuf,
        #[command(flatten)]
        governor: Governor,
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
        /// Where its health check moves to, on the same host as it listens [default: the same port]
        #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
        health_port: Option<u16>,
        /// The machine that is to run it [default: one of its own, if it leaves a host that it shares]
        #[arg(long, value_name = "NAME")]
        machine: Option<String>,
        #[command(flatten)]
        governed: Governed,
    },
    /// Replace the key of a sequencer replica's certificate, as after a theft
    RekeySequencer {
        /// Such as sequencer-1
        node: String,
        /// What `harbourline new-keys` printed on its machine [default: make a key here]
        #[arg(long, value_name = "FILE")]
        to: Option<PathBuf>,
        #[command(flatten)]
        governor: Governor,
    },
    /// Change how long a trade waits for a silent confirmer. Trades in flight keep their deadlines
    SetTimeout {
        /// From 500ms to 60s
        #[arg(value_parser = humantime::parse_duration, value_name = "SPAN")]
        timeout: Duration,
        #[command(flatten)]
        governed: Governed,
    },
    /// List the business days, to which instructions with a settlement date keep. Those that have closed stay
    SetCalendar {
        /// The days, as `harbourline calendar --json` prints them
        file: PathBuf,
        #[command(flatten)]
        governed: Governed,
    },
    /// Give a security its maturity, for good. From then on it can only be redeemed
    SetMaturity {
        instrument: Instrument,
        /// An offset, or a time with its zone. It must lie ahead
        #[arg(long, value_name = "OFFSET", value_parser = crate::calls::dates::offset_or_time)]
        at: Offset,
        /// The cash in which it is repaid
        #[arg(long)]
        currency: Instrument,
        /// So many of the currency's smallest units for so many of the instrument's
        #[arg(long, value_name = "N/D")]
        price: ledger::Rate,
        #[command(flatten)]
        governed: Governed,
    },
    /// Name the participant that makes batches of the trades that may be netted. It is shown no leg
    SetNettingAgent {
        /// A participant, by its name or as an alarm names it
        member: String,
        #[command(flatten)]
        governed: Governed,
    },
    /// Let the other sequencers restart without one that is gone, if there are more than three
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
        /// How far it may run ahead of that rate: more than 4 MiB [default: the consortium's]
        #[arg(long, value_name = "BYTES")]
        burst_bytes: Option<NonZero<u64>>,
        #[command(flatten)]
        governed: Governed,
    },
    /// Prune the archive without waiting for a suspended participant's backups, from now on
    ///
    /// If the participant has not read what is pruned, or loses its disk and has no backup that covers
    /// it, its node can never serve again. Read docs/operate/recovery.md first.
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
    /// Its node never applies those legs. Read KEYS_STOLEN in docs/operate/runbook.md first.
    WaiveLegs {
        /// A participant, by its name or as an alarm names it
        member: String,
        /// The last request to waive, as its node names it. Every earlier one is waived too
        #[arg(long, value_name = "OFFSET")]
        request: u64,
        #[command(flatten)]
        governed: Governed,
    },
    /// Let a whole log go on after a restart, if the sequencers wait for witnesses that are absent
    ///
    /// It gives nothing up and freezes nothing. Without options it changes nothing, names who has not been
    /// heard, and exits with 1. Never vouch if a sequencer may run on an old copy of its disk.
    VouchForLog {
        /// Where the log ends, as the command named it
        #[arg(long, value_name = "OFFSET", requires = "hearing")]
        through: Option<u64>,
        /// The number of this wait, as the command named it. An order serves no other
        #[arg(long, value_name = "NUMBER", requires = "through", value_parser = clap::value_parser!(u64).range(..1 << 63))]
        hearing: Option<u64>,
        #[command(flatten)]
        governed: Governed,
    },
    /// Go on from the best log that is left, after the sequencers have halted with LOG_LOST
    ///
    /// Without --lost-after it changes nothing, names the offset after which commits may be lost
    /// and the last that is kept, and exits with 1. Read docs/operate/recovery.md first.
    ResumeLog {
        /// Give up every commit after this offset, which must be the one that the command named
        #[arg(long, value_name = "OFFSET")]
        lost_after: Option<u64>,
        #[command(flatten)]
        governed: Governed,
    },
    /// Abort every new trade of a member, a party or an instrument. Trades in flight go on
    Suspend {
        #[command(flatten)]
        subject: Suspended,
        #[command(flatten)]
        governed: Governed,
    },
    /// End a suspension
    Restore {
        #[command(flatten)]
        subject: Suspended,
        #[command(flatten)]
        governed: Governed,
    },
    /// Appoint and remove governors, and set how many must sign a change
    SetGovernors {
        /// What `harbourline new-governor` printed on that governor's machine
        #[arg(long, value_name = "FILE", num_args = 1..)]
        add: Vec<PathBuf>,
        #[arg(long, value_name = "NAME", num_args = 1..)]
        remove: Vec<String>,
        /// [default: as many as before]
        #[arg(long, value_name = "COUNT")]
        threshold: Option<usize>,
        #[command(flatten)]
        governed: Governed,
    },
    /// Put this build's format version in force, and name the nodes that still run an older build
    ///
    /// Until then nothing trades on this build, and the previous release can be put back. A node with
    /// an older build is cut off, and catches up once it has been replaced. Read docs/operate/upgrade.md first.
    Upgrade {
        /// Give the present default quota to each member that still has the one from before format 7
        #[arg(long)]
        lower_quotas: bool,
        #[command(flatten)]
        governed: Governed,
    },
    /// Take back every signature so far, on any proposal
    VoidProposals {
        #[command(flatten)]
        governed: Governed,
    },
    /// List the governors, and say how many must sign a change
    Governors {
        #[command(flatten)]
        governor: Governor,
    },
    /// Say in plain words what a proposal would do, and who has signed it
    Show {
        proposal: PathBuf,
        #[command(flatten)]
        governor: Governor,
    },
    /// Add this governor's signature to a proposal's file
    Sign {
        proposal: PathBuf,
        #[command(flatten)]
        governor: Governor,
    },
    /// Carry out a proposal that enough governors have signed
    Submit {
        /// The proposal, or copies of it that different governors have signed
        #[arg(required = true, value_name = "PROPOSAL")]
        copies: Vec<PathBuf>,
        #[command(flatten)]
        governor: Governor,
    },
}

#[derive(clap::Args)]
struct Correction {
    /// Replace decimals, an ISIN or a BIC that the registry has otherwise
    #[arg(long)]
    correct: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Suspended {
    /// A participant, by its name or as an alarm names it
    #[arg(long)]
    member: Option<String>,
    #[arg(long)]
    party: Option<Party>,
    #[arg(long)]
    instrument: Option<Instrument>,
}

#[derive(clap::Args)]
struct Governor {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The folder with this governor's key [default: `governance`, in the cluster's folder]
    #[arg(long, value_name = "DIR")]
    key: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Governed {
    #[command(flatten)]
    governor: Governor,
    /// Change nothing yet, but write a signed proposal for the other governors to sign
    #[arg(long, value_name = "FILE")]
    propose: Option<PathBuf>,
    /// How long the proposal and its signatures hold
    #[arg(long, default_value = "7d", value_parser = humantime::parse_duration, value_name = "SPAN", requires = "propose")]
    valid_for: Duration,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    match arguments.action {
        Action::Admit { name, parties, replicas, application, governed } => {
            let application = application.as_deref().map(Application::load).transpose()?;
            governed.change(output, |it| match application {
                Some(application) => it.admit(&name, application),
                None => it.admit_here(&name, &parties, replicas.into()),
            })
        }
        Action::AddParty { party, host, bic, correction, governed } => {
            let parties = vec![NewParty { name: party, host, bic }];
            let rows = Additions { corrects: correction.correct, parties, instruments: Vec::new() };
            governed.change(output, |_| Ok(Change::Add(rows).into()))
        }
        Action::AddInstrument {
            instrument,
            kind,
            issuer,
            decimals,
            isin,
            correction,
            governed,
        } => {
            let instruments =
                vec![NewInstrument { name: instrument, kind, issuer, decimals, isin }];
            let rows = Additions { corrects: correction.correct, parties: Vec::new(), instruments };
            governed.change(output, |_| Ok(Change::Add(rows).into()))
        }
        Action::AddParties { file, rows, correction, governed } => {
            governed.add_names(NamesFile::of_parties(&file, rows)?, &correction, output)
        }
        Action::AddInstruments { file, rows, correction, governed } => {
            governed.add_names(NamesFile::of_instruments(&file, rows)?, &correction, output)
        }
        Action::VoidProposals { governed } => governed.change(output, |it| Ok(it.void_proposals())),
        Action::RotateKeys { member, to, overlap, trust_file, governed } => {
            let keys = to.as_deref().map(NewKeys::load).transpose()?;
            governed.change_after(output, async |it| {
                it.rotate_keys(&member, keys, overlap, trust_file).await
            })
        }
        Action::MoveSequencer { node, address, listen, health_port, machine, governed } => {
            let address =
                Endpoint { listen: listen.unwrap_or(address.clone()), advertised: address };
            let health = health_port.map(|port| address.at_port(port));
            governed.move_sequencer(output, &node, Destination { address, health, machine })
        }
        Action::SetTimeout { timeout, governed } => {
            governed.change(output, |it| it.set_decision_timeout(timeout))
        }
        Action::SetCalendar { file, governed } => {
            let calendar = calendar_file::read(&file)?;
            governed.change(output, |it| it.set_calendar(&calendar))
        }
        Action::SetMaturity { instrument, at, currency, price, governed } => {
            let maturity = ledger::Maturity { at, currency, price };
            governed.change(output, |it| it.set_maturity(instrument, maturity))
        }
        Action::SetNettingAgent { member, governed } => governed
            .change(output, |it| Ok(Change::SetNettingAgent { name: it.name_of(&member)? }.into())),
        Action::SetQuota { member, bytes_per_s, burst_bytes, governed } => {
            governed.change(output, |it| it.set_quota(&member, bytes_per_s, burst_bytes))
        }
        Action::ReleaseArchive { member, undo, governed } => governed.change(output, |it| {
            Ok(Change::ReleaseArchive { name: it.name_of(&member)?, is_released: !undo }.into())
        }),
        Action::WaiveLegs { member, request, governed } => governed.change(output, |it| {
            Ok(Change::WaiveLegs { name: it.name_of(&member)?, requested_at: Offset(request) }
                .into())
        }),
        Action::Suspend { subject, governed } => {
            governed.change(output, |it| subject.motion(it, true))
        }
        Action::Restore { subject, governed } => {
            governed.change(output, |it| subject.motion(it, false))
        }
        Action::SetGovernors { add, remove, threshold, governed } => {
            let add = add.iter().map(|it| Candidate::load(it)).collect::<Result<_, _>>()?;
            governed.change(output, |it| it.set_governors(add, remove, threshold))
        }
        Action::Upgrade { lower_quotas, governed } => {
            governed.governor.act(async |cluster, key| {
                cluster::check_log_is_vouched_for(&cluster, key).await?;
                let draft = async |it: &Governance| {
                    if !lower_quotas {
                        it.check_quotas_are_chosen().await?;
                    }
                    Ok(it.upgrade())
                };
                governed.enact(cluster, key, output, draft).await
            })
        }
        Action::VouchForLog { through: Some(through), hearing: Some(hearing), governed } => {
            governed.order(output, async |_, _| {
                Ok(Order::VouchForLog { through: Offset(through), hearing })
            })
        }
        Action::VouchForLog { governed, .. } => governed.governor.act(async |cluster, key| {
            report::vouching(cluster::preview_vouching(&cluster, key).await?, output)
        }),
        Action::RetireSequencer { node, governed } => governed
            .order(output, async |cluster, key| {
                cluster::retirement(cluster, key, &node, true).await
            }),
        Action::ReinstateSequencer { node, governed } => governed
            .order(output, async |cluster, key| {
                cluster::retirement(cluster, key, &node, false).await
            }),
        Action::ResumeLog { lost_after: Some(offset), governed } => {
            governed.order(output, async |_, _| Ok(Order::ResumeLog { lost_after: Offset(offset) }))
        }
        Action::ResumeLog { lost_after: None, governed } => {
            governed.governor.act(async |cluster, key| {
                report::resumption(cluster::preview_resumption(&cluster, key).await?, output)
            })
        }
        Action::AddSequencers { file, governor } => governor.act(async |cluster, key| {
            let grown = cluster::add_sequencers(&cluster, key, NewSequencers::load(&file)?).await?;
            report::growth(&cluster, grown, output)
        }),
        Action::RekeySequencer { node, to, governor } => governor.act(async |cluster, key| {
            let to = to.as_deref().map(SequencerKey::load).transpose()?;
            report::rekeying(
                &node,
                cluster::rekey_sequencer(&cluster, key, &node, to).await?,
                output,
            )
        }),
        Action::Governors { governor } => governor.act(async |cluster, key| {
            report::governors(&Governance::open(cluster, key).await?, output)
        }),
        Action::Show { proposal: file, governor } => governor.act(async |cluster, key| {
            report::review(&Proposal::load(&[&file])?.review(&cluster, key).await?, &file, output)
        }),
        Action::Sign { proposal: file, governor } => governor.act(async |cluster, key| {
            sign(Proposal::load(&[&file])?, &file, &cluster, key, output).await
        }),
        Action::Submit { copies, governor } => governor.act(async |cluster, key| {
            match Proposal::load(&copies)?.submit(cluster, key).await? {
                Enacted::Change(cluster, made) => report::change(&cluster, made, output).await,
                Enacted::Order(obeyed) => report::order(obeyed, output),
            }
        }),
    }
}

impl Suspended {
    fn motion(self, governance: &Governance, is_suspended: bool) -> Result<Motion, ClusterError> {
        let member =
            self.member.map(|it| governance.name_of(&it).map(Subject::Member)).transpose()?;
        let subject =
            member.or(self.party.map(Subject::Party)).or(self.instrument.map(Subject::Instrument));
        Ok(Change::Suspend { subject: subject.expect("one of them is required"), is_suspended }
            .into())
    }
}

impl Governor {
    fn act(
        &self,
        action: impl AsyncFnOnce(Cluster, &Path) -> Result<ExitCode, Failure>,
    ) -> Result<ExitCode, Failure> {
        let key = self.key.clone().unwrap_or_else(|| self.cluster.dir.join("governance"));
        block_on(action(self.cluster.load()?, &key))
    }
}

impl Governed {
    fn add_names(
        self,
        file: NamesFile,
        correction: &Correction,
        output: Output,
    ) -> Result<ExitCode, Failure> {
        output.note_unused_columns(&file.unused_headings);
        self.change(output, |it| it.add_names(file, correction.correct))
    }

    fn change(
        self,
        output: Output,
        draft: impl FnOnce(&Governance) -> Result<Motion, ClusterError>,
    ) -> Result<ExitCode, Failure> {
        self.change_after(output, async |it| draft(it))
    }

    fn change_after(
        self,
        output: Output,
        draft: impl AsyncFnOnce(&Governance) -> Result<Motion, ClusterError>,
    ) -> Result<ExitCode, Failure> {
        self.governor.act(async |cluster, key| self.enact(cluster, key, output, draft).await)
    }

    async fn enact(
        &self,
        cluster: Cluster,
        key: &Path,
        output: Output,
        draft: impl AsyncFnOnce(&Governance) -> Result<Motion, ClusterError>,
    ) -> Result<ExitCode, Failure> {
        let mut governance = Governance::open(cluster.clone(), key).await?;
        if let Some(file) = &self.propose {
            let motion = draft(&governance).await?;
            let proposal = governance.propose(motion, self.valid_for)?;
            return sign(proposal, file, &cluster, key, output).await;
        }
        governance.check_is_quorum()?;
        let made = governance.enact(draft(&governance).await?).await?;
        report::change(governance.cluster(), made, output).await
    }

    fn move_sequencer(
        self,
        output: Output,
        node: &str,
        to: Destination,
    ) -> Result<ExitCode, Failure> {
        self.governor.act(async |mut cluster, key| {
            if self.propose.is_none() {
                let (binary, to) = (this_binary()?, to.clone());
                match cluster::relocate_missing_sequencer(&binary, &cluster, key, node, to).await? {
                    Some(Relocated::ToCopy(bundle)) => {
                        return report::relocation(node, &bundle, output);
                    }
                    Some(Relocated::Started(moved)) => cluster = moved,
                    None => {}
                }
            }
            let cluster =
                cluster.find_moved_sequencer(key, node, &to.address.advertised.to_string()).await?;
            self.enact(cluster, key, output, async |it| it.move_sequencer(node, to)).await
        })
    }

    fn order(
        self,
        output: Output,
        draft: impl AsyncFnOnce(&Cluster, &Path) -> Result<Order, ClusterError>,
    ) -> Result<ExitCode, Failure> {
        self.governor.act(async |cluster, key| {
            let order = draft(&cluster, key).await?;
            match &self.propose {
                Some(file) => {
                    sign(
                        Proposal::of_order(&cluster, order, self.valid_for),
                        file,
                        &cluster,
                        key,
                        output,
                    )
                    .await
                }
                None => report::order(cluster::order_alone(&cluster, key, order).await?, output),
            }
        })
    }
}

async fn sign(
    mut proposal: Proposal,
    file: &Path,
    cluster: &Cluster,
    key: &Path,
    output: Output,
) -> Result<ExitCode, Failure> {
    let review = proposal.sign(cluster, key).await?;
    proposal.save(file, &review)?;
    report::review(&review, file, output)
}
