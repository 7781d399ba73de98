# Bug 505: the outside check excused too much

**How it showed.** Twelve runs of `checks/promises` passed on a build in which 79 bugs could be reproduced.

**What caused it.** Some rules took the product's word for what was allowed, and the episodes never drew the faults behind the worst bugs.

**How it was fixed.** Each gap has a stricter rule or a new episode. The last column is what that showed on `23dead2`, which still had those bugs.

| the gap | now | what it showed |
| --- | --- | --- |
| No rule limited `OVERLOADED`, and A5 took it for cancellations | F16 allows it only if a fault struck the log or a node that the call needs, or trades at those nodes were slow. It judges A5's cancellations too. Q3 and Q4 forbid it over a quota | Q3 and Q4 failed: 315 and 316 |
| I2, I10 and I14 took any `OVERLOADED_UNTIL_DEADLINE` | I19 needs a call that was stopped for overload just before. A pause or a quota is no cause | I19 failed: 210 or 211 |
| L2 struck out whatever offset `resume-log` named, and no disk was put back | The offset is held against what a disk or the archive had. Real disks are put back after empty and after old ones (L5, L8), nothing that was given up may stand (L9), and old disks start with no witness (L4) | L4, L8 and L9 failed: 103, 108 and 109 |
| F4 counted the check's own vouching as "by itself" | G10 allows it only if the disk was lost before the rotation | G10 failed: 314 |
| C10 excused every timeout during any cut | A cut that strikes only members excuses only the trades that need them | Nothing |
| C2 ignored an abort's offset and code | They must be the same in every answer and update | Nothing |
| Nothing judged a `PENDING` that vanished | E9 fails if its node's later trades were sequenced in time, and it never was | Nothing, so only the script of 214 is known to see that bug |
| The full disk was a limit that the check lifted itself | Disks are small file systems that really fill, and nobody makes room in the archive (S11) | S11 failed: 304 |
| No fault landed inside an election | A second fault follows the first while no replica leads (C14) | Nothing |
| O1 went by the twin with the shorter history | Each replica is held to its own period | O1 and O3 failed: 113 |
| No machine lost power, and none was replaced while frozen | Nodes run under `checks/breaches/power.c`, which takes back what was not synced (C13). A frozen sequencer is replaced and then wakes (G13). N1 holds offsets to the time after a long outage | G13 failed: 102 |
| `govern admit` was repeated up to 15 times | An episode's command gets more time, and runs once | Nothing |
| The short form left out 13 rules | It has taken in F8, I17 and E4, whose episodes only wait for conditions | Nothing |

The new faults are a form of their own, `harsh`, as they need root and a C compiler. It also has long outages, wipes right after rotations, and timeouts that outlast the log.

On later builds the check found three new bugs: 175 (rule O1), 275 (Q1) and 375 (L2).

Three faults of its own showed too, and each could have failed the short form by chance. It waited for a deal whose coordinator had never got its own instruction through.
The forgery of I8 could be undone by a later receipt of the same id, and that of I15 could choose a deal which the rule does not judge. Both were then caught in the very records that had missed them.

Two floods only set up their episodes, and on a busy machine they ran out of time before the backlog was full. That failed S11 in three runs, and left F6 untested in one. Their trades now have sixteen legs, and no limit has changed.
The scenario *way-on-past-changes-of-governance* took the word of `resume-log` for what had been lost. It now reads that from the archive and the surviving replica first.
A second reader accepted the floods: they only bring the fault about, and what must hold after it is unchanged. The scenario had taken the name of the last segment for the archive's end, though a segment is named for its start. It now reads the checkpoint's name.

Most promises that nothing had checked now have a scenario. Those for L6 and I29 found [bug 290](290-the-real-store-does-not-halt-old-disks.md) and [bug 390](390-taken-instructions-starve-behind-new-ones.md).

A later repeat on a starved machine found bugs 292 (rule I10), 293 (I19), 294, 392 (Q3) and 393 (F4), and these faults of the check's own.

| the fault | now |
| --- | --- |
| I8 took it for a new trade when a retry was told `PENDING` of a trade that was in flight under the claimed id. It could have failed the short form by chance | That answer passes only between the request's offset and its abort. The record that had failed was judged again, and held, with all forgeries caught |
| The short form gave up if a stall made a node unready before or after the faults, and A4 could read a replica that had yet to read the revocation | Such calls are repeated. The listing names the highest offset seen |
| *those-who-limp-give-way* wanted a leader to log that it led no more, but it can end first. In one failure its successor had led 6 ms after the signal | A successor within 50 ms counts too, which only a handover can give |
| *two-builds-meet* gave an older build a setting that it does not know, and runs side by side could take each other's ports | The setting is taken out. Each run has a loopback address of its own |
| A4 went on though the outcome of its revocation was unknown, `rehearse` met its own client in the governor's folder, and `harsh` could not unmount a disk that was busy | The change is sent again, the command waits for the folder, and the unmount is lazy |

The fixes of bugs 117, 166, 331 and 415 now have scenarios, and each of those is broken at `2809736`.

**Which tests show it.** Each new rule has a forgery of the record, which it must catch in every run.

**What it cost.** A harsh run takes a quarter of an hour. The short form has three more episodes.

**What is left.** The short form still leaves out the rules that hold a node to a time, or that a slow machine may rightly answer otherwise, since it must never fail by chance. It names them in each run, and the long forms judge them.
F16 and I19 cannot tell a busy machine from an overload, so they see less on one.
