# Bug 603: elections prolonged an overload

**How it showed.** A harsh run of the outside check broke promise I19 at `69a560d`, with seed 11204. Leaders died one after another for 9 s, right after a long overload.
32 trades were told `OVERLOADED_UNTIL_DEADLINE` between 18 and 26 s after the last call had been refused, although an overload counts for 16 s more at most.

**What caused it.** After the fix of [bug 664](664-leaders-hand-an-overload-on.md), new leaders handed an overload on for up to 11 s after its last sighting. The 16 s counted from the last of those marks, and not from the sighting.
A node's own report had the same fault, since it counted from when it was sequenced, however long it had waited for a leader.

**How it was first narrowed.** A new leader takes an overload over only if the log stopped within 1.75 s of its last sighting, as it always had after a single change of leader. That left about 18 s.

**How it was fixed.** A mark now says when there was last a sign of each overload that it names, and a leader that hands it on leaves that time as it is. A node's report has the same time.
Nothing counts for more than 16 s after it (`participant/src/overload.rs`).

**Which tests show it.** `an_overload_counts_for_sixteen_seconds_after_its_last_sign_however_late_it_is_last_marked` and the test after it, in `simulator/tests/overload.rs`, failed without that limit.
`leaders_that_follow_each_other_quickly_do_not_keep_an_overload_alive` now also demands that the last mark has the old time. `checks/breaches/603-elections-prolong-an-overload.py` runs the case on real processes.

**What it cost.** A mark is eight bytes longer for each member that it names, and a report by eight bytes, in format version 4.

**A second reader** compared the simulator's changed tests. Their hand-made marks mean what they did, and no assertion is weaker.

Another compared the sequencer's changed tests, in which only the names of fields changed.
