# Bug 1491: two starved sequencers of three hear no witness

It cost time, and no commit. Only three or five sequencers need such a witness.

**What happened.** One follower of three was cut off. The other two were short of processors, lost touch, and so needed a witness for their next election.
Every participant was running, and could reach both. Yet for over four minutes both said that they waited for the object store or for all five members, and nothing was ordered. That breaks F1.
The manual admits this halt only while some participant's node is away.

**How it was found.** Two short runs of the outside check, with seed 1 and a debug build, shared one core of a busy machine. Each cluster's eleven nodes had about a quarter of it between them, and had lost their leader once before the fault.
Both runs halted in their first episode. They were ended by hand after that, so their records were not judged.

```sh
for run in 1 2; do taskset -c 0 checks/promises/check target/debug/harbourline 1 0 short & done
```

**What was tried.** On six cores, one follower was frozen, and the survivors were paused six times for about a second. Commits went on after 1 to 13 s in nine tries, and with the build of format 4 after 3 to 5 s in three.

**The cause.** A candidate forgets who has shown a position whenever it begins to wait afresh. It must, since a word from before a pause may be from before a snapshot.
But a member shows its position only as it connects, and then waits up to 3.2 s at each replica. So they were seldom all heard between two pauses.

**The fix.** A candidate that begins to wait has the members at its door connect again, and a voter that was out of touch sends its own to the candidate. Each does so once for a break in touch. No word counts that did not before.

**Which test shows it.** In `three_replicas_go_on_when_one_is_cut_off_and_the_others_are_starved`, the survivors take turns to stand still for 1.1 s. It was an expected failure, with a commit in 9 of the 30 spells between, and now passes unchanged.
The run on one core was not repeated.

**What it cost.** One or two more handshakes for each member in such an election. Elections in a row still stretch the timeouts, as they are meant to, so not every spell has a commit.
