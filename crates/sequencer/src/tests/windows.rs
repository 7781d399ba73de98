//! A member with a large quota can fill the way between sites from its first moment, and one mediator is told to send.

use std::time::Duration;

use stream::wire::Role;
use stream::{Class, MemberId, MemberPolicy, Premise, Quota};

use super::quotas::govern;
use super::sites::in_three_sites;
use super::submission;

/// It sends as much as a counterparty does for 40,000 trades a second, and a commit takes 60 ms.
#[test]
fn a_counterparty_of_twice_the_target_waits_for_no_window() {
    let (mut world, _, leader) = in_three_sites();
    govern(
        &mut world,
        MemberPolicy { quota: Quota::new(512 << 20, 64 << 30), ..Default::default() },
    );
    world.machines.iter_mut().for_each(|it| it.sync_ms = 20);
    let sender = world.join_from_the_beginning(3, leader);
    world.say(sender, "ready");
    for _ms in 0..500 {
        for _ in 0..80 {
            let work = submission(Class::NewWork, vec![0; 900], &[3]);
            world.members[sender].outbox.send(work).unwrap();
        }
        world.run_ms(1);
    }
    world.send(sender, submission(Class::NewWork, "last", &[3]));
    let is_read = |it: &[stream::Delivery]| it.last().is_some_and(|it| it.common == "last");
    let took = world.until("it is read", |world| is_read(&world.members[sender].read));
    assert!(took < Duration::from_millis(100), "{took:?}");
}

#[test]
fn the_mediator_that_answers_soonest_is_the_primary_until_it_freezes() {
    let (mut world, voter, leader) = in_three_sites();
    let mediators = [(); 3].map(|()| world.join_from_the_beginning(MemberId::MEDIATOR.0, leader));
    let roles_after = |world: &mut super::world::World, span_ms| {
        for _ in 0..span_ms / 10 {
            world.send(voter, submission(Class::Completion, "vote", &[1]));
            // The last answers at once, and the first after 4 ms.
            for mediator in mediators.into_iter().rev() {
                world.run_ms(2);
                let outbox = &mut world.members[mediator].outbox;
                for preview in outbox.take_previews() {
                    let premise = Premise { epoch: preview.epoch, timestamp: preview.through };
                    outbox
                        .send_if(Some(premise), submission(Class::Completion, "verdict", &[2]))
                        .unwrap();
                }
            }
            world.run_ms(4);
        }
        mediators.map(|it| world.members[it].outbox.congestion().role)
    };
    assert_eq!(roles_after(&mut world, 3000), [Role::Standby, Role::Standby, Role::Primary]);
    world.members[mediators[2]].is_frozen = true;
    assert_eq!(roles_after(&mut world, 300)[..2], [Role::Standby, Role::Primary]);
}
