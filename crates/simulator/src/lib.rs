//! The production cores, Raft included, under a seeded clock, network and disk.
//!
//! A seed decides a consortium, a storm of faults and the trades that run into it. The cores are
//! the very ones that the nodes run, and only their shells are replaced. Nothing here reads a real
//! clock or waits for a thread, so a seed replays exactly.
//!
//! | part | what it does |
//! | --- | --- |
//! | `scenario`, `consortium`, `faults` | what a seed draws, with its `dice` |
//! | `schedule`, `network`, `disk`, `objects` | the world outside the processes, which `environment` holds together |
//! | `nodes` | a shell for each role's core |
//! | `clients` | trade, follow and read, and have [`workload::check`] judge what they saw |
//! | `witness` | checks what no client can see: the log, the disks, the votes, the ciphertext |
//! | `simulation` | one run, which must come to an end once the faults stop |
//! | `sweep`, `tally` | many runs side by side, and what they exercised |
//! | [`hostile`] | a member that cheats |
//! | [`stage`] | the same cores over an ideal log, which a test steps by hand |

mod clients;
mod consortium;
mod dice;
mod disk;
mod environment;
mod faults;
pub mod hostile;
mod network;
mod nodes;
mod objects;
mod scenario;
mod schedule;
mod simulation;
pub mod stage;
mod sweep;
mod tally;
mod witness;

pub use faults::Fault;
pub use scenario::{
    ACCOUNT_SEEDS, COMBINED_SEEDS, CONTROL_SEEDS, COUNCIL_SEEDS, CRAMPED_SEEDS, DAMAGE_SEEDS,
    DISASTER_SEEDS, EVENT_SEEDS, FIRST_BINDING_SEED, FIRST_EVEN_SEED, FIRST_GOVERNED_DISASTER_SEED,
    FIRST_GOVERNED_SEED, FIRST_MIXING_SEED, FIRST_RECONCILING_SEED, FIRST_SETTLE_BY_SEED,
    FIRST_STORAGE_SEED, FIRST_STRAGGLER_SEED, FIRST_THIEVING_SEED, GOVERNED_OFFER_SEEDS,
    HIDING_SEEDS, HOSTILE_AGENT_SEEDS, LONE_LEADER_SEEDS, LONG_OUTAGE_SEEDS, MOVING_SEEDS,
    NETTED_OFFER_SEEDS, NETTING_SEEDS, OFFER_SEEDS, OLD_DISK_SEEDS, OUTAGE_SEEDS, PREVIEW_SEEDS,
    PRUNED_HIDING_SEEDS, PUT_BACK_SEEDS, QUOTA_SEEDS, RECYCLING_SEEDS, SECOND_DISASTER_SEEDS,
    SITE_SEEDS, SLOW_RESUMPTION_SEEDS, TANGLED_DISASTER_SEEDS, UNREADABLE_SEEDS, UPGRADE_SEEDS,
    seeds_of_every_kind,
};
pub use sweep::{Failure, Sweep, running_seed, sweep};
pub use tally::{Group, Tally};
