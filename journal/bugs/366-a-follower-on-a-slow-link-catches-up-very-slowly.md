# Bug 366: a follower on a slow link took far longer to catch up than the link needs

**How it showed.** On the cores, a follower was cut off until it lacked 3.3 MB of entries, and needed no snapshot. It came back over a slow link, and the third replica went down. The log stood still for 90 s at 1 MB a second,
and for over 600 s at 0.4 MB a second. On real processes (`checks/breaches/366-follower-on-a-slow-link-never-catches-up.py`), a link that needs 12 s for the 6 MB that were lacking had carried 17 MB after 34 s, and nothing was ordered.

**What caused it.** Heartbeats have a connection of their own, but Raft took each answer to one as leave to send a further append of 1 MiB: the same one again while it probed, and the next one when its window was full.
The leader also took itself for stranded and stepped down, and each new term wasted all that was on its way.

**How it was fixed.** A heartbeat no longer causes entries to be sent (`consensus/flow.rs`). A repeated probe is empty, and so is the append that tests a full window, as in etcd's Raft. An append holds 256 KiB, so the window is 16 MiB.
A leader stays while the only follower that it hears is gaining on it, as it did for a snapshot (bug 365). Probes may fill only half of a link's queue, so they never crowd out an append.

**Which tests show it.** `the_only_follower_that_is_up_catches_up_nearly_as_fast_as_its_link_allows` and `a_new_leader_sends_its_only_follower_each_entry_once_and_no_more_than_a_window_at_a_time`, in the sequencer's crate.
Both failed before the fix. The script now holds: the log went on after 12 s, in which the link had carried 6.2 MB.

**What it cost.** A follower catches up by at most 16 MiB in each round trip and sync, where it was 64 MiB. A probe that is lost costs one more round trip. The ledger still stands still for as long as the link needs.

**When it was attacked.** A second reader read it against a window that is lost whole, a lost probe, a follower that returns empty and a leader that has let go of the entry before its window, and found nothing.
An empty append carries no commit beyond the entry that it follows. The test that was expected to fail now allows 10 s where it allowed 60, so it is stricter.
