# 386: a leader kept the lead for snapshots that never arrived

**How it showed.** The journal of [365](365-a-leader-stepped-down-under-a-snapshot.md) named it, and a test of the cores then showed it. The leader's large messages were lost, its link to one follower was cut, and the other needed a snapshot.
The two followers could have gone on by themselves, but nothing was ordered again.

**What caused it.** A leader stays while the only follower that it hears is catching up. A follower counted as catching up from when it was sent a snapshot, even once that had been lost.

**How it was fixed.** It counts only while a snapshot is on its way and the last two have not both been lost, or while it receives entries (`sequencer/src/consensus/catch_up.rs`). The leader then steps down as for any entry that gets nowhere.

**Which test shows it.** `a_leader_whose_large_messages_are_lost_steps_down_though_the_one_follower_it_hears_is_behind`, in the sequencer's crate, fails without either of those two conditions. It was not tried on real processes.

**What it cost.** If one replica of three is down, and two snapshots in a row for the other are lost by chance, the leader steps down in vain, and sends another in its next term.

**A second reading** found that on TCP such a snapshot is not lost but stuck. That was [723](723-a-stuck-snapshot-kept-the-lead.md).
