# Bug 603: elections prolong an overload

**This bug is open. No fix was tried.**

**How it showed.** A harsh run of the outside check broke promise I19 at `69a560d`, with seed 11204. Leaders died one after another for 9 s, right after a long overload.
32 trades were told `OVERLOADED_UNTIL_DEADLINE` between 18 and 26 s after the last call had been refused, although an overload counts for 16 s more at most.

**What probably causes it.** Since the fix of [bug 664](664-leaders-hand-an-overload-on.md), new leaders hand an overload on for up to 11 s after its last sighting. The 16 s seem to count from the last of those marks, and not from the sighting.

**Which test shows it.** `checks/breaches/603-elections-prolong-an-overload.py` is expected to fail, and takes about a minute. At `40f74a1` it gave the wrong reason until 26 s after the overload in each of three runs, and held with `CONTROL=1`, where no leader dies.
