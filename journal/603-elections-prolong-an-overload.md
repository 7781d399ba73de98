# Bug 603: elections prolong an overload

**This bug has been narrowed, and is still open.**

**How it showed.** A harsh run of the outside check broke promise I19 at `69a560d`, with seed 11204. Leaders died one after another for 9 s, right after a long overload.
32 trades were told `OVERLOADED_UNTIL_DEADLINE` between 18 and 26 s after the last call had been refused, although an overload counts for 16 s more at most.

**What causes it.** After the fix of [bug 664](664-leaders-hand-an-overload-on.md), new leaders handed an overload on for up to 11 s after its last sighting. The 16 s count from the last of those marks, and not from the sighting.

**Which test shows it.** `checks/breaches/603-elections-prolong-an-overload.py` is expected to fail, and takes about a minute. At `40f74a1` it gave the wrong reason until 26 s after the overload in each of three runs, and held with `CONTROL=1`, where no leader dies.

**How it was narrowed.** A new leader takes an overload over only if the log stopped within 1.75 s of its last sighting, as it always had after a single change of leader. `leaders_that_follow_each_other_quickly_do_not_keep_an_overload_alive` now allows 2 s of marks in place of 12.
The script, which allows 18 s, then held in two runs of three. In the third, one trade was given the wrong reason just after 18 s.

**What is left to try.** A mark does not say when its last sign was, so a node counts the 16 s from a mark that was only handed on. With that time in the mark, it could count from the sign.
