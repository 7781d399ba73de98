//! What a seed decides before its run begins.
//!
//! Each seed enables only some kinds of fault (swarm testing). With all of them at once the ledger
//! would mostly be down, and the bugs that need a long run of one kind would never be reached.

mod combined;

use std::ops::Range;
use std::time::Duration;

use backup::Limits;
use base::Scale;
use base::version::Protocol;
use ledger::Right;
use sequencer::Retention;
use store::lsm;
use stream::MemberId;
use stream::Quota;

use crate::dice::{Dice, micros, millis};
use crate::faults::Fault;
use crate::hostile::Attack;
use crate::schedule::ProcessId;

/// A restore fetches nothing before the node starts, and merged runs are stored a table at a time.
const LAZY_BACKUPS: Limits = Limits {
    eager_bytes: 0,
    fetched_last: participant::GROWING_TABLES,
    merged_bytes: 1,
    spare_bytes: 100_000,
    listed_parts: 64,
};

/// So small that a run sees tables cut, merged and pushed out of the cache.
fn store_limits(table_bytes: usize, fan_in: u64) -> lsm::Limits {
    let (buffer_bytes, cache_bytes) = (4 * table_bytes, 4 * table_bytes);
    lsm::Limits { buffer_bytes, cache_bytes, table_bytes, block_bytes: table_bytes / 40, fan_in }
}

pub const DECISION_TIMEOUTS: [Duration; 3] = [millis(400), millis(2_000), millis(2_000)];

/// From this seed on, governance also admits a participant, adds parties and instruments, and
/// rotates keys.
pub const FIRST_GOVERNED_SEED: u64 = 1_000_000_000;
/// From this seed on, participants also reconcile their contracts.
pub const FIRST_RECONCILING_SEED: u64 = 2_000_000_000;
/// From this seed on, there are also instructions with a settle-by time.
pub const FIRST_SETTLE_BY_SEED: u64 = 3_000_000_000;
/// From this seed on, back offices also hand an id in by the other ways, and again long afterwards.
pub const FIRST_MIXING_SEED: u64 = 5_000_000_000;
/// From this seed on, sides and coordinators slip in naming the sides, and the hostile member coordinates.
pub const FIRST_BINDING_SEED: u64 = 12_000_000_000;
/// In the billion seeds from this one on, restores outlast what the log keeps, and the object store is swapped or lost.
pub const FIRST_STORAGE_SEED: u64 = 9_000_000_000;
/// In these of them the disks are wiped, and replicas are paused or lose power just after the operator's
/// order, which is not given again.
pub const SLOW_RESUMPTION_SEEDS: Range<u64> = 10_300_000_000..OLD_DISK_SEEDS.start;
/// In these of them the disks come back old, and one kind of witness alone can tell.
pub const OLD_DISK_SEEDS: Range<u64> = 10_400_000_000..FIRST_GOVERNED_DISASTER_SEED;
/// From this one of them on, the store is always lost, and a participant is further behind than whole segments are kept.
pub const FIRST_STRAGGLER_SEED: u64 = 9_500_000_000;
/// In these the sequencers keep losing power, for long enough that their log's files are recycled.
pub const RECYCLING_SEEDS: Range<u64> = 37_000_000_000..38_000_000_000;
/// In these a leader is often cut off from its followers just as it previews votes, while keys are
/// rotated or, in every other seed, stolen.
pub const PREVIEW_SEEDS: Range<u64> = 43_000_000_000..44_000_000_000;
/// From this seed on, thieves also vote with the keys of two participants.
pub const FIRST_THIEVING_SEED: u64 = 13_000_000_000;
/// In these seeds the thieves also keep legs from the real nodes, and no history is pruned, since each
/// of those nodes must get such legs from the other's.
pub const HIDING_SEEDS: Range<u64> = 13_500_000_000..14_000_000_000;

/// These seeds end with the loss of a majority of the sequencers' disks, and an operator's recovery.
pub const DISASTER_SEEDS: Range<u64> = 10_000_000_000..11_000_000_000;
/// From this one of those on, the storm before it is that of a storage seed, and keys are rotated in
/// the history that is lost.
pub const FIRST_GOVERNED_DISASTER_SEED: u64 = 10_500_000_000;

/// In these seeds quotas are small, and the hostile member floods the log and never reports a backup.
pub const QUOTA_SEEDS: Range<u64> = 17_000_000_000..18_000_000_000;

/// In these seeds two of three governors sign each change. They replace one of themselves, and suspend
/// and restore members, parties and instruments.
pub const COUNCIL_SEEDS: Range<u64> = 31_000_000_000..32_000_000_000;

/// In these seeds replicas are moved while their old machines still run, and one of four or more is retired and reinstated.
pub const MOVING_SEEDS: Range<u64> = 50_000_000_000..51_000_000_000;
/// In these the object store is full or away from one node, participants' disks are full, and large packets are lost.
pub const CRAMPED_SEEDS: Range<u64> = 51_000_000_000..52_000_000_000;
/// In these objects are altered or cut short.
pub const DAMAGE_SEEDS: Range<u64> = 52_000_000_000..UNREADABLE_SEEDS.start;
/// In these some objects cannot be read for a while, and nodes lose their disks. A third end in a disaster.
pub const UNREADABLE_SEEDS: Range<u64> = 52_500_000_000..53_000_000_000;
/// These end with an outage of one node, link or disk, or of the object store, that outlasts every instruction.
pub const OUTAGE_SEEDS: Range<u64> = 53_000_000_000..54_000_000_000;
/// In these every process is down or frozen for many seconds, with right clocks, and faults follow as they come back.
pub const LONG_OUTAGE_SEEDS: Range<u64> = 54_000_000_000..55_000_000_000;
/// In these disasters the lost disks are put back, before the operator's order or after it.
pub const PUT_BACK_SEEDS: Range<u64> = 55_000_000_000..56_000_000_000;
/// In these one disaster follows another.
pub const SECOND_DISASTER_SEEDS: Range<u64> = 56_000_000_000..57_000_000_000;
/// In these the thieves keep legs from the real nodes while history is pruned.
pub const PRUNED_HIDING_SEEDS: Range<u64> = 57_000_000_000..58_000_000_000;
/// In these the leader is deposed just before the disaster, or the disk that takes the operator's order is lost with it and turns up later.
pub const TANGLED_DISASTER_SEEDS: Range<u64> = 58_000_000_000..59_000_000_000;
/// In these a leader's followers cannot sync or are down, and it then loses its disk.
pub const LONE_LEADER_SEEDS: Range<u64> = 59_000_000_000..60_000_000_000;
/// These end with the loss of a site, of the object store and of a member's node. The other replicas then fail in turn, and come back.
pub const SITE_SEEDS: Range<u64> = 60_000_000_000..61_000_000_000;

/// In these desks also trade by offers. Every fourth run ends in a disaster.
pub const OFFER_SEEDS: Range<u64> = 64_000_000_000..65_000_000_000;
/// In these of them, governance rotates keys, suspends or sets a calendar.
pub const GOVERNED_OFFER_SEEDS: Range<u64> = 64_500_000_000..64_600_000_000;

/// From this seed on, a run has four or six sequencers. It has the scenario of the seed that is so much smaller,
/// with one replica more.
pub const FIRST_EVEN_SEED: u64 = 100_000_000_000;
/// In these the ledger is founded in the oldest format, and governance upgrades it early in the storm.
pub const UPGRADE_SEEDS: Range<u64> = 70_000_000_000..71_000_000_000;
/// In these, instructions have dates, holds and priorities, are amended, and keep to a calendar. A fifth end in a disaster.
pub const CONTROL_SEEDS: Range<u64> = 72_000_000_000..73_000_000_000;
/// These are like those, and there is a netting agent. Most trades allow netting, and some form rings that need it.
pub const NETTING_SEEDS: Range<u64> = 74_000_000_000..75_000_000_000;
/// In these, the hostile member is that agent.
pub const HOSTILE_AGENT_SEEDS: Range<u64> = 75_000_000_000..76_000_000_000;
/// In these, desks trade by offers that allow netting, some of them in rings. Every fourth run has the hostile agent.
pub const NETTED_OFFER_SEEDS: Range<u64> = 76_000_000_000..77_000_000_000;
/// In these, custodians trade from sub-accounts, which they and the issuers freeze and close. Two in five end in a disaster.
pub const ACCOUNT_SEEDS: Range<u64> = 78_000_000_000..79_000_000_000;
/// These are like those, and an issuer pays coupons, cancels some, and redeems its bond at maturity. One in three is [combined](COMBINED_SEEDS).
pub const EVENT_SEEDS: Range<u64> = 79_000_000_000..80_000_000_000;
/// These take the faults of some other kind, and draw features and tiny bounds independently of them.
pub const COMBINED_SEEDS: Range<u64> = 80_000_000_000..81_000_000_000;

/// The first seed of every other kind of run. Each kind has at least a hundred million.
const KINDS: [u64; 38] = [
    0,
    FIRST_GOVERNED_SEED,
    FIRST_RECONCILING_SEED,
    FIRST_SETTLE_BY_SEED,
    FIRST_MIXING_SEED,
    FIRST_STORAGE_SEED,
    FIRST_STRAGGLER_SEED,
    DISASTER_SEEDS.start,
    SLOW_RESUMPTION_SEEDS.start,
    OLD_DISK_SEEDS.start,
    FIRST_GOVERNED_DISASTER_SEED,
    FIRST_BINDING_SEED,
    FIRST_THIEVING_SEED,
    HIDING_SEEDS.start,
    QUOTA_SEEDS.start,
    COUNCIL_SEEDS.start,
    RECYCLING_SEEDS.start,
    PREVIEW_SEEDS.start,
    MOVING_SEEDS.start,
    CRAMPED_SEEDS.start,
    DAMAGE_SEEDS.start,
    UNREADABLE_SEEDS.start,
    OUTAGE_SEEDS.start,
    LONG_OUTAGE_SEEDS.start,
    PUT_BACK_SEEDS.start,
    SECOND_DISASTER_SEEDS.start,
    PRUNED_HIDING_SEEDS.start,
    TANGLED_DISASTER_SEEDS.start,
    LONE_LEADER_SEEDS.start,
    UPGRADE_SEEDS.start,
    CONTROL_SEEDS.start,
    SITE_SEEDS.start,
    OFFER_SEEDS.start,
    NETTING_SEEDS.start,
    HOSTILE_AGENT_SEEDS.start,
    NETTED_OFFER_SEEDS.start,
    ACCOUNT_SEEDS.start,
    EVENT_SEEDS.start,
];

/// The seeds of all kinds of run in turn, beginning with this one of each kind, counted from zero.
/// Each round of the kinds is followed by one with an even count of sequencers. The first ends with two
/// [combined](COMBINED_SEEDS) runs, and the second with eight.
pub fn seeds_of_every_kind(first: u64) -> impl Iterator<Item = u64> {
    let rounds = (first..).flat_map(|nth| [(nth, 0..2), (FIRST_EVEN_SEED + nth, 2..10)]);
    rounds.flat_map(|(nth, tenths)| {
        let combined = tenths.map(|tenth| COMBINED_SEEDS.start + tenth * 100_000_000);
        KINDS.into_iter().chain(combined).map(move |kind| kind + nth)
    })
}

/// Seeds take these in turn. The first is shorter than a trade may be in flight.
const HISTORIES: [Option<Duration>; 5] = [Some(millis(100)), Some(millis(1_500)), None, None, None];

#[derive(Clone, Debug)]
pub struct Scenario {
    pub sequencers: usize,
    pub mediators: usize,
    /// For each participant, how many processes share its identity.
    pub twins: Vec<u8>,
    pub parties: usize,
    pub instruments: usize,
    pub decision_timeout: Duration,
    /// How often governance changes it.
    pub amendments: usize,
    /// Whether some of the consortium is missing from the registry at first.
    pub grows: bool,
    /// How often some member's keys are rotated.
    pub rotations: usize,
    pub has_a_council: bool,
    /// How often something is suspended for a while.
    pub suspensions: usize,
    /// If this is not the newest, governance puts that in force.
    pub founded_under: Protocol,
    /// Whether the registry has a certificate for each twin, from which a node knows that it has one.
    pub lists_twins: bool,
    pub scale: Scale,
    /// Whether some party gives many instructions that its counterparty never answers.
    pub exceeds_allowances: bool,
    /// How often governance lists the same days again, with earlier and later hours.
    pub calendar_moves: usize,
    /// Whether changes arrive again later, go on after they are given up, and lose their answers.
    pub has_late_copies: bool,
    /// Whether its plans are those with dates, holds and priorities.
    pub has_controls: bool,
    pub netting_agent: Option<MemberId>,
    pub retention: Retention,
    pub backup_interval: Duration,
    pub store_limits: lsm::Limits,
    pub backup_limits: Limits,
    /// How much longer than its requests alone a restore takes.
    pub restore_time: Duration,
    /// Whether the run must end with backups in place, the log being pruned, and no alarm about it.
    pub must_heal: bool,
    /// Whether a participant stops early on, and the object store is lost just before it is back.
    pub has_straggler: bool,
    /// How much of it participants keep, if not all.
    pub history: Option<Duration>,
    pub reconcile_interval: Option<Duration>,
    pub mixes_ways_in: bool,
    /// Whether mandates have only some rights, total limits and expiries, and change often.
    pub restricts_mandates: bool,
    /// The one right that the hostile member attacks with, and that nobody gives it.
    pub withheld_right: Right,
    pub binds_sides: bool,
    pub has_thieves: bool,
    pub thieves_hide_legs: bool,
    /// How many of a leader's previews are of entries that reach no follower.
    pub stranded_preview_percent: u32,

    /// The least that a packet, a sync and a turn of the processor take.
    pub network_delay: Duration,
    pub disk_delay: Duration,
    pub work_delay: Duration,
    /// How often a packet is lost, repeated or very late, outside any spell of bad weather.
    pub noise_percent: u32,
    pub clock_skew: Duration,

    pub faults: Vec<Fault>,
    /// Those that the hostile member makes. Without any, there is none.
    pub attacks: Vec<Attack>,
    /// Whether it also floods the sequencer.
    pub has_flood: bool,
    /// Whether it reports no backup, so that governance must release the archive from it.
    pub holds_the_archive: bool,
    /// Every participant's, the hostile member's included.
    pub quota: Quota,
    pub fault_count: usize,
    /// Whether one mediator is also cut off from the first trade until the calm.
    pub strands_a_mediator: bool,
    /// Whether most of the sequencers' disks are lost, after the calm.
    pub loses_a_majority: bool,
    /// Whether faults follow close upon the operator's order to resume the log.
    pub hinders_the_resumption: bool,
    /// If they come back old, and every other witness is away or has been rolled back too.
    pub sole_witness: Option<SoleWitness>,
    /// Whether the leader is frozen, cut off or kept from its answers when the disks are lost.
    pub deposes_the_leader: bool,
    pub aftermath: Option<Aftermath>,
    /// What fails after the calm, and is not mended while any instruction can still settle.
    pub outage: Option<Outage>,
    /// For how long every process is down or frozen, early in the run.
    pub long_outage: Duration,
    /// How many of the faults that need a victim choose a sequencer.
    pub sequencer_percent: u32,
    pub longest_fault: Duration,
    /// How many faults last nearly until the calm even so.
    pub lingering_percent: u32,
    pub trade_count: usize,
    /// How often the back offices think of something to settle by a time.
    pub plan_count: usize,
    /// How often the desks think of something to offer.
    pub offer_count: usize,
    /// How often the custodians think of a trade.
    pub custody_count: usize,
    /// How often their issuer thinks of an event.
    pub event_count: usize,
    /// When the last fault ends, and the last trade has been thought of.
    pub calm_at: Duration,
}

/// Who can tell that the log had gone further than old disks show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SoleWitness {
    /// A replica that stopped after the copies were made, and before the last commits.
    Survivor,
    ObjectStore,
    /// A participant that kept running.
    Member,
    /// Whoever comes back first, after the log has gone on with every witness away.
    Latecomer,
}

/// What follows a disaster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aftermath {
    /// Some or all of the lost disks are back before the operator gives any order.
    DisksPutBack,
    /// One is back once the ledger has gone on without it.
    DiskTurnsUp,
    /// The disk that takes the order is lost at once, and is back when the ledger has gone on without it.
    OrderCutShort,
    /// Old disks may then be from before the first, and hold what was given up.
    SecondDisaster,
}

/// All but `Member`, `Store` and `Site` befall one sequencer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// It is dead, frozen or cut off.
    Sequencer,
    /// The same for one of five or six, which is retired. The others then lose power.
    Retired,
    Mute,
    Deaf,
    /// No large packet leaves it.
    NarrowLink,
    FullDisk,
    HungDisk,
    StoreAwayFromOne,
    Store,
    /// One process of a mediator or a participant is dead, frozen or cut off.
    Member,
    /// The same befalls as many sequencers as can be spared too, and the object store is away.
    Site,
}

impl Scenario {
    pub fn process_count(&self) -> usize {
        let participants: usize = self.twins.iter().copied().map(usize::from).sum();
        let governance = 1;
        self.sequencers
            + self.mediators
            + participants
            + governance
            + usize::from(self.has_hostile_member())
            + 2 * usize::from(self.has_thieves)
            + usize::from(self.moves_replicas())
    }

    /// Which of its member's certificates a process has.
    pub fn listed_replica(&self, process: ProcessId) -> u8 {
        let mut replicas = self.twins.iter().flat_map(|count| 0..*count);
        let nth =
            process.checked_sub(self.sequencers + self.mediators).filter(|_| self.lists_twins);
        nth.and_then(|it| replicas.nth(it)).unwrap_or_default()
    }

    pub fn moves_replicas(&self) -> bool {
        self.faults.contains(&Fault::Move)
    }

    /// The process of the machine that a replica has been moved from.
    pub fn old_machine(&self) -> ProcessId {
        self.process_count() - 1
    }

    pub fn damages_objects(&self) -> bool {
        self.faults.contains(&Fault::ObjectAltered)
    }

    /// A slow restore is a fault too. One may be under way at the calm, fail, and begin again.
    pub fn restored_at(&self) -> Duration {
        self.calm_at + 2 * self.restore_time
    }

    pub fn has_hostile_member(&self) -> bool {
        !self.attacks.is_empty()
    }

    /// Also returns the dice that the rest of the run throws.
    pub fn of(seed: u64) -> (Self, Dice) {
        let odd_seed = seed.checked_sub(FIRST_EVEN_SEED).unwrap_or(seed);
        let mut dice = Dice::new(odd_seed);
        let scenario = Self::draw(odd_seed, &mut dice);
        (if seed == odd_seed { scenario } else { scenario.add_a_sequencer() }, dice)
    }

    fn add_a_sequencer(mut self) -> Self {
        if self.moves_replicas() && !self.faults.contains(&Fault::Retirement) {
            self.add_faults(&[Fault::Move, Fault::Retirement]);
        }
        Self { sequencers: self.sequencers + 1, ..self }
    }

    fn draw(seed: u64, dice: &mut Dice) -> Self {
        if COMBINED_SEEDS.contains(&seed) {
            return Self::combine(seed, dice);
        }
        if (MOVING_SEEDS.start..SITE_SEEDS.end).contains(&seed) {
            return Self::draw_on_an_earlier_kind(seed, dice);
        }
        if (FIRST_GOVERNED_DISASTER_SEED..DISASTER_SEEDS.end).contains(&seed) {
            let storm = Self::draw(seed - FIRST_GOVERNED_DISASTER_SEED + FIRST_STORAGE_SEED, dice);
            return Self { grows: false, holds_the_archive: false, ..storm.lose_a_majority() };
        }
        if SLOW_RESUMPTION_SEEDS.contains(&seed) {
            let storm = Self::draw(seed - SLOW_RESUMPTION_SEEDS.start, dice).lose_a_majority();
            return Self { hinders_the_resumption: true, ..storm };
        }
        if OLD_DISK_SEEDS.contains(&seed) {
            let storm = Self::draw(seed - OLD_DISK_SEEDS.start, dice).lose_a_majority();
            let witnesses = [
                SoleWitness::Survivor,
                SoleWitness::ObjectStore,
                SoleWitness::Member,
                SoleWitness::Latecomer,
            ];
            let witness = dice.pick(&witnesses);
            // With the default segments nothing is archived, so only the leader's notes can tell.
            let is_quiet = witness == SoleWitness::ObjectStore;
            let retention = if is_quiet { Retention::default() } else { storm.retention };
            return Self { sole_witness: Some(witness), retention, ..storm };
        }
        if DISASTER_SEEDS.contains(&seed) {
            return Self::draw(seed - DISASTER_SEEDS.start, dice).lose_a_majority();
        }
        if OFFER_SEEDS.contains(&seed) {
            let kinds: &[u64] = match GOVERNED_OFFER_SEEDS.contains(&seed) {
                true => &[COUNCIL_SEEDS.start, FIRST_GOVERNED_SEED, CONTROL_SEEDS.start],
                false => &[0, FIRST_SETTLE_BY_SEED, FIRST_SETTLE_BY_SEED, DISASTER_SEEDS.start],
            };
            let storm = Self::draw(kinds[seed as usize % kinds.len()] + seed % 100_000_000, dice);
            return Self { grows: false, ..storm.add_offers(dice) };
        }
        if ACCOUNT_SEEDS.contains(&seed) {
            let kinds =
                [0, 0, FIRST_GOVERNED_SEED, DISASTER_SEEDS.start, SECOND_DISASTER_SEEDS.start];
            let storm = Self::draw(kinds[seed as usize % kinds.len()] + seed % 100_000_000, dice);
            return storm.add_custodians(dice);
        }
        if EVENT_SEEDS.contains(&seed) {
            let nth = seed - EVENT_SEEDS.start;
            let mut it = match nth % 3 {
                2 => {
                    let it = Self::combine(COMBINED_SEEDS.start + nth, dice).add_custodians(dice);
                    // Custodians know nothing of earlier formats or of stolen keys.
                    Self { founded_under: Protocol::default(), has_thieves: false, ..it }
                }
                _ => Self::draw(ACCOUNT_SEEDS.start + nth, dice),
            };
            // A register then takes many pages.
            it.scale.windows = dice.pick(&[None, Some(1), Some(3)]);
            return Self { event_count: dice.pick(&[4, 8]), ..it };
        }
        if QUOTA_SEEDS.contains(&seed) {
            return Self::draw(seed - QUOTA_SEEDS.start, dice).tighten_the_quotas(dice);
        }
        if PREVIEW_SEEDS.contains(&seed) {
            let first = [FIRST_GOVERNED_SEED, FIRST_THIEVING_SEED][seed as usize % 2];
            let storm = Self::draw(seed - PREVIEW_SEEDS.start + first, dice);
            return Self { stranded_preview_percent: 10, ..storm };
        }
        if RECYCLING_SEEDS.contains(&seed) {
            return Self::draw(seed - RECYCLING_SEEDS.start, dice).tear_recycled_files();
        }
        if UPGRADE_SEEDS.contains(&seed) {
            let first = dice.pick(&[FIRST_MIXING_SEED, FIRST_STORAGE_SEED, RECYCLING_SEEDS.start]);
            let storm = Self::draw(first + seed % 100_000_000, dice);
            return Self { founded_under: Protocol::OLDEST, ..storm };
        }
        if NETTED_OFFER_SEEDS.contains(&seed) {
            let kind = if seed % 4 == 3 { HOSTILE_AGENT_SEEDS } else { NETTING_SEEDS };
            let storm = Self::draw(kind.start + seed % 100_000_000, dice);
            return storm.add_offers(dice);
        }
        if HOSTILE_AGENT_SEEDS.contains(&seed) {
            let storm = Self::draw(NETTING_SEEDS.start + seed % 100_000_000, dice);
            let netting_agent = Some(crate::nodes::HostileNode::MEMBER);
            return Self {
                netting_agent,
                attacks: vec![Attack::Replay, Attack::ForgedVotes],
                ..storm
            };
        }
        if NETTING_SEEDS.contains(&seed) {
            let storm = Self::draw(CONTROL_SEEDS.start + seed % 100_000_000, dice);
            let agent = MemberId::FIRST_PARTICIPANT.0 + dice.below(storm.twins.len()) as u16;
            return Self { netting_agent: Some(MemberId(agent)), ..storm };
        }
        if CONTROL_SEEDS.contains(&seed) {
            let first =
                dice.pick(&[0, 0, FIRST_SETTLE_BY_SEED, COUNCIL_SEEDS.start, DISASTER_SEEDS.start]);
            let storm = Self::draw(first + seed % 100_000_000, dice);
            return Self {
                has_controls: true,
                plan_count: dice.between(3, 8),
                grows: false,
                ..storm
            };
        }
        if COUNCIL_SEEDS.contains(&seed) {
            let storm = Self::draw(seed - COUNCIL_SEEDS.start + FIRST_SETTLE_BY_SEED, dice);
            return Self { has_a_council: true, suspensions: dice.pick(&[1, 3, 6]), ..storm };
        }
        let participants = dice.between(2, 5);
        let twin_percent = dice.pick(&[0, 25, 60]);
        let fault_percent = dice.pick(&[15, 35, 70]);
        let mut faults = Fault::ALL.to_vec();
        faults.retain(|_| dice.chance(fault_percent));
        faults.push(dice.pick(Fault::ALL));
        let (mut attacks, attack_percent) = (Attack::ALL.to_vec(), dice.pick(&[0, 0, 0, 25, 100]));
        attacks.retain(|_| dice.chance(attack_percent));
        // Only a run that outlasts the sequencer's window for tags discards segments from disk.
        let calm_at = millis(dice.pick(&[2_500, 4_000, 4_000, 7_000, 7_000, 14_000, 24_000]));
        let segment_bytes = dice.pick(&[1 << 10, 3 << 10, 8 << 10, 8 << 10, 8 << 20]);
        let scenario = Self {
            sequencers: dice.pick(&[3, 3, 5]),
            mediators: dice.between(1, 3),
            twins: (0..participants).map(|_| 1 + u8::from(dice.chance(twin_percent))).collect(),
            parties: participants + dice.between(1, 3),
            instruments: dice.between(1, 3),
            decision_timeout: dice.pick(&DECISION_TIMEOUTS),
            amendments: dice.pick(&[0, 0, 0, 1, 3]),
            grows: seed >= FIRST_GOVERNED_SEED && dice.chance(50),
            rotations: if seed >= FIRST_GOVERNED_SEED { dice.pick(&[1, 3, 8]) } else { 0 },
            has_a_council: false,
            suspensions: 0,
            founded_under: Protocol::default(),
            lists_twins: false,
            scale: Scale::USUAL,
            exceeds_allowances: false,
            calendar_moves: 0,
            has_late_copies: false,
            has_controls: false,
            netting_agent: None,
            offer_count: 0,
            custody_count: 0,
            event_count: 0,
            retention: Retention {
                segment_bytes,
                segment_ms: 5_000,
                local_bytes: segment_bytes * dice.pick(&[0, 1, 4]),
                spare_bytes: 0,
                backlog_bytes: segment_bytes * dice.pick(&[8, 1024]),
                archive_ms: dice.pick(&[0, 1_000, 6_000, 60_000]),
                archive_bytes: None,
            },
            backup_interval: millis(dice.pick(&[100, 700, 3_000])),
            store_limits: dice.pick(&[
                store_limits(2_000, 2),
                store_limits(20_000, 3),
                lsm::Limits::default(),
            ]),
            backup_limits: dice.pick(&[LAZY_BACKUPS, Limits::default()]),
            restore_time: Duration::ZERO,
            must_heal: false,
            has_straggler: false,
            history: HISTORIES[(seed % HISTORIES.len() as u64) as usize]
                .filter(|_| !HIDING_SEEDS.contains(&seed)),
            reconcile_interval: (seed >= FIRST_RECONCILING_SEED)
                .then(|| millis(dice.pick(&[150, 1_000]))),
            mixes_ways_in: seed >= FIRST_MIXING_SEED,
            restricts_mandates: seed % 3 == 1,
            withheld_right: [Right::Send, Right::Issue, Right::Redeem][(seed / 3 % 3) as usize],
            has_thieves: seed >= FIRST_THIEVING_SEED,
            stranded_preview_percent: 0,
            thieves_hide_legs: HIDING_SEEDS.contains(&seed),
            binds_sides: seed >= FIRST_BINDING_SEED,
            network_delay: dice.span(micros(40), millis(6)),
            disk_delay: dice.span(micros(100), millis(12)),
            work_delay: dice.span(micros(10), millis(2)),
            noise_percent: dice.pick(&[0, 0, 1, 4]),
            clock_skew: millis(dice.pick(&[0, 200, 3_600_000])),
            faults,
            attacks,
            has_flood: dice.chance(15),
            holds_the_archive: false,
            quota: Quota::UNNAMED,
            fault_count: dice.between(2, 6 + calm_at.as_secs() as usize),
            strands_a_mediator: false,
            loses_a_majority: false,
            hinders_the_resumption: false,
            sole_witness: None,
            deposes_the_leader: false,
            aftermath: None,
            outage: None,
            long_outage: Duration::ZERO,
            sequencer_percent: dice.pick(&[15, 50, 90]),
            longest_fault: calm_at / dice.pick(&[2, 4, 12]),
            lingering_percent: dice.pick(&[0, 0, 8, 25]),
            trade_count: dice.between(8, 32),
            plan_count: if seed >= FIRST_SETTLE_BY_SEED { dice.between(3, 10) } else { 0 },
            calm_at,
        };
        if (FIRST_STORAGE_SEED..FIRST_STORAGE_SEED + 1_000_000_000).contains(&seed) {
            return scenario.unsettle_the_storage(seed >= FIRST_STRAGGLER_SEED, dice);
        }
        if seed >= FIRST_GOVERNED_SEED && dice.chance(15) {
            return scenario.strand_a_mediator();
        }
        if dice.chance(25) { scenario.besiege_the_sequencers(dice) } else { scenario }
    }

    /// These kinds add their faults to the storm of another seed.
    fn draw_on_an_earlier_kind(seed: u64, dice: &mut Dice) -> Self {
        let mut storm = |kinds: &[u64]| Self::draw(dice.pick(kinds) + seed % 100_000_000, dice);
        let ordinary = [0, FIRST_GOVERNED_SEED, FIRST_MIXING_SEED];
        let disasters = [DISASTER_SEEDS.start, OLD_DISK_SEEDS.start, FIRST_GOVERNED_DISASTER_SEED];
        match seed {
            _ if MOVING_SEEDS.contains(&seed) => storm(&ordinary).move_replicas(dice),
            _ if CRAMPED_SEEDS.contains(&seed) => storm(&ordinary).cramp(dice),
            _ if DAMAGE_SEEDS.contains(&seed) => storm(&ordinary).damage_objects(dice),
            _ if UNREADABLE_SEEDS.contains(&seed) => {
                let storm = storm(&ordinary).fail_reads(dice);
                if dice.chance(33) { storm.lose_a_majority() } else { storm }
            }
            _ if OUTAGE_SEEDS.contains(&seed) => storm(&ordinary).end_with_an_outage(dice),
            _ if SITE_SEEDS.contains(&seed) => storm(&ordinary).end_with(Outage::Site),
            _ if LONG_OUTAGE_SEEDS.contains(&seed) => storm(&ordinary).stop_everything(dice),
            _ if LONE_LEADER_SEEDS.contains(&seed) => storm(&ordinary).leave_leaders_alone(),
            _ if PUT_BACK_SEEDS.contains(&seed) => {
                let (storm, back) =
                    (storm(&disasters), [Aftermath::DisksPutBack, Aftermath::DiskTurnsUp]);
                Self { aftermath: Some(dice.pick(&back)), ..storm }
            }
            _ if TANGLED_DISASTER_SEEDS.contains(&seed) => {
                let storm = storm(&[DISASTER_SEEDS.start, FIRST_GOVERNED_DISASTER_SEED]);
                let aftermath = dice.pick(&[
                    None,
                    Some(Aftermath::DisksPutBack),
                    Some(Aftermath::OrderCutShort),
                ]);
                let deposes_the_leader =
                    aftermath != Some(Aftermath::OrderCutShort) || dice.chance(30);
                let storm = Self { deposes_the_leader, aftermath, ..storm };
                if dice.chance(40) { storm.outrun_the_archive() } else { storm }
            }
            _ if SECOND_DISASTER_SEEDS.contains(&seed) => {
                Self { aftermath: Some(Aftermath::SecondDisaster), ..storm(&disasters) }
            }
            _ => {
                let storm = storm(&[HIDING_SEEDS.start]);
                Self { history: dice.pick(&HISTORIES[..2]), ..storm }
            }
        }
    }

    fn add_offers(self, dice: &mut Dice) -> Self {
        Self { offer_count: dice.pick(&[6, 20]), ..self }
    }

    fn add_custodians(mut self, dice: &mut Dice) -> Self {
        let mut agent =
            MemberId(MemberId::FIRST_PARTICIPANT.0 + dice.below(self.twins.len()) as u16);
        if !self.loses_a_majority && dice.chance(50) {
            self.attacks.extend([Attack::Replay, Attack::ForgedVotes]);
            agent = dice.pick(&[agent, crate::nodes::HostileNode::MEMBER]);
        }
        let custody_count = dice.pick(&[10, 25]);
        Self {
            custody_count,
            netting_agent: Some(agent),
            has_late_copies: true,
            grows: false,
            ..self
        }
    }

    /// Makes these about half of the run's faults.
    fn add_faults(&mut self, faults: &[Fault]) {
        self.faults.extend(faults.repeat(self.faults.len().div_ceil(faults.len()).max(1)));
    }

    fn move_replicas(mut self, dice: &mut Dice) -> Self {
        self.faults.extend([Fault::Partition, Fault::Kill]);
        match self.sequencers {
            5 => self.add_faults(&[Fault::Move, Fault::Retirement]),
            _ => self.add_faults(&[Fault::Move]),
        }
        self.sequencer_percent = dice.pick(&[50, 100]);
        if dice.chance(50) { self.that_must_heal(dice) } else { self }
    }

    fn leave_leaders_alone(mut self) -> Self {
        self.add_faults(&[Fault::LoneLeader]);
        Self { sequencers: 3, longest_fault: millis(2_000), lingering_percent: 0, ..self }
    }

    /// Backups are many and few are kept, while a segment is closed only by time.
    fn outrun_the_archive(self) -> Self {
        let retention = Retention {
            segment_bytes: 8 << 20,
            backlog_bytes: 1 << 30,
            archive_ms: 0,
            local_bytes: 0,
            ..self.retention
        };
        let backup_limits = Limits { spare_bytes: 0, ..self.backup_limits };
        let calm_at = millis(12_000);
        Self { retention, backup_limits, backup_interval: millis(100), calm_at, ..self }
    }

    fn cramp(mut self, dice: &mut Dice) -> Self {
        self.add_faults(&[
            Fault::NarrowLink,
            Fault::StoreAwayFromOne,
            Fault::StoreFull,
            Fault::ParticipantDiskFull,
        ]);
        self.that_must_heal(dice)
    }

    /// Either no node loses its disk, and they must mend the damage by themselves, or the objects are put back.
    fn damage_objects(mut self, dice: &mut Dice) -> Self {
        let disks = [Fault::WipedDisk, Fault::OldDisk, Fault::RottenDisk];
        self.faults.retain(|fault| !disks.contains(fault));
        if dice.chance(50) {
            self.add_faults(&[Fault::WipedDisk, Fault::OldDisk]);
        }
        self.add_faults(&[Fault::ObjectAltered, Fault::ObjectCutShort]);
        let loses_disks = self.faults.contains(&Fault::WipedDisk);
        self.retention.spare_bytes = if loses_disks { 0 } else { 1 << 30 };
        self.retention.backlog_bytes = 1 << 30;
        // A node reads two parts back with each backup, and must get round all of them within the run.
        if self.store_limits.table_bytes < 20_000 {
            self.backup_interval = millis(100);
        }
        Self { sequencer_percent: 15, ..self.that_must_heal(dice) }
    }

    fn fail_reads(mut self, dice: &mut Dice) -> Self {
        self.faults.extend([Fault::WipedDisk, Fault::OldDisk, Fault::Blackout]);
        self.add_faults(&[Fault::ObjectUnreadable]);
        self.retention.spare_bytes = 0;
        self.that_must_heal(dice)
    }

    fn that_must_heal(self, dice: &mut Dice) -> Self {
        let segment_bytes = dice.pick(&[1 << 10, 3 << 10]);
        let retention = Retention {
            segment_bytes,
            local_bytes: segment_bytes * dice.pick(&[0, 1]),
            backlog_bytes: self.retention.backlog_bytes.max(8 * segment_bytes),
            archive_ms: dice.pick(&[0, 1_000]),
            ..self.retention
        };
        let backup_interval = self.backup_interval.min(millis(700));
        Self { retention, must_heal: true, backup_interval, ..self }
    }

    /// The storm before it is short, and the sequencers have room for all that the store does not take.
    fn end_with_an_outage(self, dice: &mut Dice) -> Self {
        use Outage::*;
        let of_a_sequencer =
            [Sequencer, Retired, Mute, Deaf, NarrowLink, FullDisk, HungDisk, StoreAwayFromOne];
        let outage = dice.pick(&[&of_a_sequencer[..], &[Store, Member, Member, Member]].concat());
        self.end_with(outage)
    }

    fn end_with(self, outage: Outage) -> Self {
        Self {
            outage: Some(outage),
            sequencers: if outage == Outage::Retired { 5 } else { self.sequencers },
            mediators: 2,
            retention: Retention { backlog_bytes: 1 << 30, ..self.retention },
            calm_at: millis(2_500),
            longest_fault: self.longest_fault.min(millis(1_000)),
            fault_count: self.fault_count.min(4),
            ..self
        }
    }

    fn stop_everything(mut self, dice: &mut Dice) -> Self {
        self.faults.retain(|fault| *fault != Fault::ClockJump);
        self.add_faults(&[Fault::Pause, Fault::Kill, Fault::Jam, Fault::Partition]);
        let long_outage = millis(dice.pick(&[5_000, 25_000]));
        Self {
            long_outage,
            clock_skew: Duration::ZERO,
            strands_a_mediator: false,
            calm_at: long_outage + millis(6_000),
            longest_fault: millis(1_000),
            lingering_percent: 0,
            fault_count: dice.between(2, 10),
            sequencer_percent: 90,
            ..self
        }
    }

    /// A run loses either the object store or the nodes' disks, since losing both may lose trades.
    fn unsettle_the_storage(mut self, has_straggler: bool, dice: &mut Dice) -> Self {
        let (loses_store, segment_bytes) =
            (has_straggler || dice.chance(40), dice.pick(&[1 << 10, 3 << 10]));
        self.faults.extend([Fault::ShareUnmounted, Fault::ForeignStore]);
        if loses_store {
            let disks = [Fault::WipedDisk, Fault::OldDisk, Fault::RottenDisk];
            self.faults.retain(|fault| !disks.contains(fault));
            self.faults.extend([Fault::StoreLost, Fault::StoreRolledBack, Fault::Kill].repeat(2));
        } else {
            self.faults.extend([Fault::WipedDisk; 3]);
        }
        let retention = Retention {
            segment_bytes,
            local_bytes: segment_bytes * dice.pick(&[0, 1]),
            spare_bytes: match (has_straggler, loses_store) {
                (true, _) => segment_bytes,
                (false, true) => 1 << 30,
                (false, false) => segment_bytes * dice.pick(&[0, 4]),
            },
            backlog_bytes: 1 << 30,
            archive_ms: dice.pick(&[0, 1_000]),
            ..self.retention
        };
        Self {
            retention,
            restore_time: millis(dice.pick(&[0, 2_000, 5_000])),
            must_heal: true,
            has_straggler,
            backup_interval: self.backup_interval.min(millis(700)),
            sequencer_percent: dice.pick(&[15, 50]),
            calm_at: self.calm_at.max(millis(7_000)),
            ..self
        }
    }

    /// A file is recycled only after ten seconds of log, and a restart gives up those that are free.
    fn tear_recycled_files(self) -> Self {
        let retention = Retention { segment_bytes: 1 << 10, local_bytes: 0, ..self.retention };
        Self {
            faults: vec![Fault::PowerLoss, Fault::PowerLoss, Fault::FullDisk, Fault::RottenDisk],
            retention: Retention { backlog_bytes: 1 << 20, ..retention },
            calm_at: millis(24_000),
            fault_count: 20,
            sequencer_percent: 100,
            longest_fault: millis(300),
            disk_delay: millis(12),
            lingering_percent: 0,
            ..self
        }
    }

    /// Honest members meet their quotas too, in a burst of their own trades.
    fn tighten_the_quotas(self, dice: &mut Dice) -> Self {
        let retention = Retention {
            segment_bytes: 3 << 10,
            local_bytes: dice.pick(&[0, 3 << 10]),
            spare_bytes: dice.pick(&[0, 1 << 20]),
            backlog_bytes: 1 << 30,
            archive_ms: dice.pick(&[0, 1_000]),
            ..self.retention
        };
        Self {
            quota: Quota::new(dice.pick(&[20_000, 100_000]), dice.pick(&[4_000, 50_000]))
                .plus_overdraft(),
            attacks: Attack::ALL.to_vec(),
            has_flood: true,
            holds_the_archive: true,
            must_heal: true,
            retention,
            backup_interval: self.backup_interval.min(millis(700)),
            ..self
        }
    }

    /// The clocks are right, which is what keeps abandoned offsets from being used again. Nothing is added
    /// to the registry, since a change that is lost would have to be made again.
    fn lose_a_majority(mut self) -> Self {
        self.faults.retain(|fault| *fault != Fault::ClockJump);
        self.faults.push(Fault::Kill);
        Self {
            loses_a_majority: true,
            clock_skew: Duration::ZERO,
            amendments: 0,
            attacks: Vec::new(),
            calm_at: self.calm_at.min(millis(4_000)),
            longest_fault: self.longest_fault.min(millis(1_500)),
            fault_count: self.fault_count.min(6),
            ..self
        }
    }

    /// It comes back to a log that has been pruned past it, and to other keys. Left to chance, one run
    /// in 1,500 gets there.
    fn strand_a_mediator(self) -> Self {
        let retention = Retention {
            segment_bytes: 1 << 10,
            local_bytes: 0,
            spare_bytes: 0,
            backlog_bytes: 1 << 20,
            archive_ms: 0,
            ..self.retention
        };
        let calm_at = self.calm_at.max(millis(14_000));
        Self { mediators: 2, strands_a_mediator: true, retention, calm_at, ..self }
    }

    /// The restart rule is put to the test only by a lost disk, an election and late messages all at
    /// once, which faults spread over every node would seldom bring about.
    fn besiege_the_sequencers(mut self, dice: &mut Dice) -> Self {
        self.faults.extend([
            Fault::WipedDisk,
            Fault::OldDisk,
            Fault::Jam,
            Fault::Partition,
            Fault::OneWayPartition,
        ]);
        Self {
            fault_count: self.calm_at.as_secs() as usize * dice.between(2, 8),
            sequencer_percent: 100,
            longest_fault: millis(dice.pick(&[500, 1_500])),
            lingering_percent: 0,
            trade_count: dice.between(4, 12),
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_keeps_its_count_of_sequencers_and_its_even_twin_has_one_more() {
        let seeds = [9, 643, 2214, 3_000_000_029, 3_007_360_026, 58_007_410_068, 58_081_000_516];
        assert_eq!(seeds.map(|seed| Scenario::of(seed).0.sequencers), [3, 3, 5, 3, 5, 3, 3]);
        for seed in seeds {
            let (odd, even) = (Scenario::of(seed).0, Scenario::of(FIRST_EVEN_SEED + seed).0);
            let expected = Scenario { sequencers: odd.sequencers + 1, ..odd };
            assert_eq!(format!("{even:?}"), format!("{expected:?}"));
        }
    }
}
