//! Where the readers of a branch that is given up are sent back to, if the log has entries that they lack.

use super::lost_disks::{running, stays_halted};
use super::old_disks::{copy_disks, roll_back};
use crate::Retention;

/// Old disks go on unnoticed beside a copy of the store, and the real ones then come back to that store.
#[test]
#[should_panic(expected = "known issue 724")]
fn a_reader_of_old_disks_is_sent_back_to_where_they_were_copied() {
    let (mut world, member) = running(3, Retention::default());
    let (copies, copy) = (copy_disks(&world), world.store.fork());
    world.say(member, "real");
    world.run_ms(1500);
    let real = copy_disks(&world);
    (world.members[member].is_frozen, world.store) = (true, copy);
    roll_back(&mut world, &copies, 0..3);
    let latecomer = world.join_from_the_beginning(2, 0);
    world.say(latecomer, "forked");
    world.run_ms(1500);
    world.members[latecomer].is_frozen = true;
    roll_back(&mut world, &real, 0..3);
    stays_halted(&mut world);

    let named = world.resume_log();
    assert!(world.whole_log().contains(&"real".to_owned()));
    let [lost, log] = [&world.members[latecomer], world.members.last().unwrap()]
        .map(|it| Vec::from_iter(it.read.iter().filter(|it| it.timestamp <= named)));
    assert_eq!(lost, log, "known issue 724");
}
