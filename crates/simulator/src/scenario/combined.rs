//! Runs whose features and bounds are drawn independently of their faults, and of each other.

use base::Scale;
use base::version::{Feature, Protocol};
use stream::{MemberId, Quota};

use super::*;

/// The kinds whose faults such a run takes. Those without a disaster come up more often, as more is judged in them.
const STORMS: [u64; 20] = [
    0,
    0,
    0,
    FIRST_GOVERNED_SEED,
    FIRST_MIXING_SEED,
    FIRST_BINDING_SEED,
    FIRST_STORAGE_SEED,
    FIRST_STRAGGLER_SEED,
    MOVING_SEEDS.start,
    CRAMPED_SEEDS.start,
    DAMAGE_SEEDS.start,
    OUTAGE_SEEDS.start,
    LONG_OUTAGE_SEEDS.start,
    LONE_LEADER_SEEDS.start,
    SITE_SEEDS.start,
    DISASTER_SEEDS.start,
    OLD_DISK_SEEDS.start,
    FIRST_GOVERNED_DISASTER_SEED,
    PUT_BACK_SEEDS.start,
    SECOND_DISASTER_SEEDS.start,
];

impl Scenario {
    pub(super) fn combine(seed: u64, dice: &mut Dice) -> Self {
        let mut it = Self::draw(dice.pick(&STORMS) + seed % 100_000_000, dice);
        let mut times = || dice.pick(&[None, Some(1), Some(1), Some(3)]);
        it.scale = Scale { caches: times(), windows: times(), allowances: times() };
        it.offer_count = dice.pick(&[0, 6, 6, 20]);
        it.has_controls = dice.chance(50);
        if it.has_controls {
            it.plan_count = dice.between(3, 8);
        }
        let needs_format_5 = it.has_controls || it.offer_count > 0;
        if needs_format_5 {
            let agent = MemberId::FIRST_PARTICIPANT.0 + dice.below(it.twins.len()) as u16;
            it.netting_agent = dice.chance(35).then_some(MemberId(agent));
            it.calendar_moves = dice.pick(&[0, 0, 1, 4]);
            it.has_late_copies = dice.chance(70);
            it.grows = false;
        }
        if dice.chance(25) {
            it.founded_under = match needs_format_5 {
                true => Protocol::of(
                    [Feature::Offers, Feature::StableOffers][seed as usize % 2].since(),
                ),
                false => Protocol::OLDEST,
            };
        }
        it.has_thieves = dice.chance(15);
        if dice.chance(15) {
            it.quota = Quota::new(dice.pick(&[20_000, 100_000]), dice.pick(&[4_000, 50_000]))
                .plus_overdraft();
        }
        it.has_a_council = dice.chance(20);
        // Nobody here would end a suspension again, if a disaster had undone that.
        if !it.loses_a_majority {
            it.suspensions = dice.pick(&[0, 0, 0, 1, 3]);
        }
        it.exceeds_allowances = it.scale.allowances.is_some() && seed % 8 == 2;
        Self { lists_twins: true, ..it }
    }
}
