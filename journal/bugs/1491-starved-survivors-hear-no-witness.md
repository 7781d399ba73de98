# Bug 1491: two starved sequencers of three hear no witness

**This bug is open.** It costs time, and no commit. Only three or five sequencers need such a witness.

**What happened.** One follower of three was cut off. The other two were short of processors, lost touch, and so needed a witness for their next election.
Every participant was running, and could reach both. Yet for over four minutes both said that they waited for the object store or for all five members, and nothing was ordered. That breaks F1.
The manual admits this halt only while some participant's node is away.

**How it was found.** Two short runs of the outside check, with seed 1 and a debug build, shared one core of a busy machine. Each cluster's eleven nodes had about a quarter of it between them, and had lost their leader once before the fault.
Both runs halted in their first episode. They were ended by hand after that, so their records were not judged.

```sh
for run in 1 2; do taskset -c 0 checks/promises/check target/debug/harbourline 1 0 short & done
```

**What was tried.** On six cores, one follower was frozen, and the survivors were paused six times for about a second. Commits went on after 1 to 13 s in nine tries, and with the build of format 4 after 3 to 5 s in three.

**A guess at the cause, from reading.** A candidate forgets who has shown a position whenever it begins to wait afresh. Members that find no leader dial ever more slowly, and spend up to 3.2 s on the replica that is cut off.
So on a starved machine they may never all be heard within one wait. That has not been confirmed.

**Which test shows it.** `three_replicas_go_on_when_one_is_cut_off_and_the_others_are_starved` is expected to fail. The survivors take turns to stand still for 1.1 s, and 8 of 30 spells of 2 s between had a commit, with every witness up.
The forgetting cannot simply go, since a word from before a pause may be from before a snapshot.
