//! Every replica's clock is a little ahead of the log, which is either a suspension or a mistake.

use std::time::Duration;

use stream::Policy;

use super::lost_disks::running;
use super::old_disks::admit;
use super::world::World;
use crate::Retention;

/// Returns the first of its two participants, which are both up.
fn with_clocks(errors_s: &[i64]) -> (World, usize) {
    let (mut world, member) = running(errors_s.len(), Retention::default());
    admit(&mut world, member, Policy::default());
    world.join_from_the_beginning(3, 0);
    set_clocks(&mut world, errors_s);
    world.run_ms(5000);
    (world, member)
}

fn set_clocks(world: &mut World, errors_s: &[i64]) {
    world.machines.iter_mut().zip(errors_s).for_each(|(it, error_s)| it.clock_error_s = *error_s);
}

/// By how many seconds, to the nearest, the log is ahead of the true time.
fn lead_s(world: &mut World, member: usize) -> u64 {
    world.say(member, &format!("at {:?}", world.now));
    let lead = world.members[member].position.offset.since(world.true_time());
    (lead + Duration::from_millis(500)).as_secs()
}

#[test]
fn time_does_not_leap_to_wrong_clocks_while_most_participants_keep_the_logs_time() {
    let one_more_goes_wrong = (&[-2000, 50, 30][..], &[150, 50, 30][..]);
    for (before, after) in [one_more_goes_wrong, (&[0; 3], &[3; 3]), (&[0; 6], &[280; 6])] {
        let (mut world, member) = with_clocks(before);
        let stepped_at = world.now;
        set_clocks(&mut world, after);
        assert_eq!(lead_s(&mut world, member), 0, "{after:?}");
        assert!(world.now - stepped_at < Duration::from_millis(2500), "{after:?}");

        let leader = world.leader();
        world.machines[leader].is_cut_off = true;
        assert_ne!(world.leader(), leader);
        world.machines[leader].is_cut_off = false;
        world.run_ms(5000);
        assert_eq!(lead_s(&mut world, member), 0, "{after:?}, under the next leader");
    }
}

/// `None` stands for a participant that is away.
#[test]
fn a_short_suspension_is_made_up_unless_most_of_all_participants_have_missed_it() {
    for errors_s in [[Some(0), Some(25)], [Some(0), None], [Some(-60); 2], [Some(3600); 2]] {
        let (mut world, member) = with_clocks(&[0; 3]);
        set_clocks(&mut world, &[25; 3]);
        for (participant, error_s) in [member, world.members.len() - 1].into_iter().zip(errors_s) {
            world.members[participant].is_frozen = error_s.is_none();
            world.members[participant].clock_error_s = error_s.unwrap_or(0);
        }
        assert_eq!(lead_s(&mut world, member), 25, "{errors_s:?}");
    }
}

/// The participants' clocks are soon further from the log than half of what is left of the gap.
#[test]
fn a_veto_lasts_while_the_log_is_steered_away_from_the_participants_clocks() {
    let (mut world, member) = with_clocks(&[0; 3]);
    set_clocks(&mut world, &[3; 3]);
    world.run_ms(115_000);
    assert_eq!(lead_s(&mut world, member), 1);
}

#[test]
fn a_veto_binds_a_leader_that_is_elected_long_after_it() {
    let (mut world, member) = with_clocks(&[0; 4]);
    set_clocks(&mut world, &[3; 4]);
    world.run_ms(115_000);
    let leader = world.leader();
    world.restart(leader, |_, _| {});
    world.run_ms(5000);
    assert_eq!(lead_s(&mut world, member), 1);
}

#[test]
fn a_veto_binds_a_leader_that_is_elected_just_after_its_own_start() {
    let (mut world, member) = with_clocks(&[0; 4]);
    set_clocks(&mut world, &[3; 4]);
    world.run_ms(115_000);
    let leader = world.leader();
    for turn in 1..=4 {
        world.restart((leader + turn) % 4, |_, _| {});
        world.all_ready();
    }
    world.run_ms(5000);
    assert_eq!(lead_s(&mut world, member), 1);
}

/// At chrony's pace, which is one part in twelve.
#[test]
fn one_slewed_clock_does_not_move_the_logs_time_whether_it_leads_or_takes_over() {
    for (count, step_us) in [(3, 1000), (4, 1000), (4, -1000), (6, 1000)] {
        for turn in 0..count {
            let (mut world, member) = with_clocks(&vec![0; count]);
            let slewed = (world.leader() + turn) % count;
            for _ in 0..1000 {
                world.run_ms(12);
                world.machines[slewed].slewed_us += step_us;
            }
            let leader = world.leader();
            world.lose_power(leader);
            let (paid, now) = (world.paid_at(member), world.true_time());
            let error = paid.max(now).since(paid.min(now));
            assert!(error < Duration::from_millis(200), "{error:?}: {count}, {step_us}, {turn}");
        }
    }
}
