# Attacking the protocol, a second time

The [first attack](../hostile-members.md) came before receipts, reconciliation, governance and instructions with a settle-by time.
This one was by someone who had seen none of the code, and read it with one member's keys in mind before reading the journal.
Three leads were given: ids shared with attempts, splitting a trade, and the ways to exhaust a resource that the first had left open.
Figures are from a lightly optimised test build, on a 32-core machine that others kept at a load of 90 to 150.

## Found: one id paid twice

An attempt is a trade under `t1~1`, and nothing tied that to `t1`. No attacker is needed. Four tests each took a balance from 100
to 80 for one payment of 10: a trade and then an instruction with a settle-by time, the other way round, the two racing, and
an instruction given again without its time once the history was pruned.

| option | why not, or why |
| --- | --- |
| the desk looks for the other kind before it sends | the two have different once-tags, so they can race, and it is one more read for every trade |
| the core looks for `ID~1` on every request | closes the race, but is one more read at every recipient |
| an attempt also takes the id `ID` | chosen: the existing check for duplicates then does it, and only attempts pay, with a read and a write |

Only the last was built (`90f73d9`). The usual advice for `ID_CONFLICT`, to take a new id, would itself pay twice here, so this one says to ask for the outcome first.

A fifth test found that a commit deleted the instruction of every party to it, even a mere issuer. A hostile coordinator could
so make a bank's instruction show as not given, while its release stayed live. That is fixed in the same commit.

## Found: one member could stop the ledger, again

A sender may be 512 *envelopes* ahead of a reader, and the first attack had used small ones. But one can have 4 MiB. On real processes:

| sent | to | before | after |
| --- | --- | --- | --- |
| 24 trees, each naming 1.3 million confirmers | the mediator | an honest trade failed in 6 runs of 6, with `NODE_SILENT` wherever the code was looked at | all commit at the first try |
| 24 notices of 500,000 names | the issuer of the cash | the same, 6 of 6 | the same |
| 600 envelopes of 20,000 changes of mandates | the same | the same, 2 of 2 | the same |

Three bounds went in together (`deda7f3`), and passed 7 runs of 7, one of them on two cores. The mediator does not open a tree of more than 4 KiB. A
sender may be only 2 MiB ahead of a reader. And views, parcels and notices are decoded with a ration of values. A limit on their
length would have done little, since an honest notice can pass 1 MB. None of this was measured on the main job, where it adds a few comparisons and additions.

The first ration was too generous. It counted a name like a byte, and so allowed 131,000 names, and the second test still failed. Names now
have a ration of their own, of 24,000, against the 20,000 of the largest honest message, which has a test.

**A wrong guess:** that requests for 4,096 recipients who do not exist would fill the mediator's outbox with heavy verdicts, and push
honest ones out. With 500 of them, every trade committed in 4 runs of 4. The fix that had been written for it was dropped.

## Found: idle sockets kept members out

With 2,100 idle sockets open to a replica, a member's handshake took 4.9 s, which is until they timed out. Now the oldest makes
way for the newest (`d10d2df`), and it took 0.08 s. Each was measured once, by hand. The test that remains is of the rule alone, since
the real thing needs more file descriptors than many machines allow.

## Confirmed, and left

- **Splitting a trade** whose sides share no leg works, and a test now pins both that and the leg that prevents it. A fix would have
  every side name all the others, which is just what an instructed trade hides.
- **Contributions can fill a disk**, by reading and not by test. An allowance like that for allegements would put accounting on every
  instructed trade's path, and the same member could still fill the disk with aborted trades. It needs a quota for each member, which we do not have.
- **Holding up the archive**, also by reading. Refusing recipients who are no members would gain nothing, as a member can write to itself and never report
  a backup. No envelope may be dropped before its recipient's backup covers it, so this is the price of that rule.

## Read, and nothing found

This was reading only, with no new tests.

- **Receipts.** GCM-SIV does not commit to its key, and a receipt's holder chooses the secret. But the verdict's plaintext holds the root, which
  commits to that secret, so turning an abort into a commit takes a collision of the whole ciphertext. The JSON must be exactly what would be written.
- **Rotation.** Announcing another member's public key gains nothing, as every tag and pair ciphertext names both members. Keys that
  nobody can seal for, which would block later directories, are refused. A relayed connection shows its pass to the leader.
- **Reconciliation.** A statement counts only for accounts that its sender shares, and an offset of its choice is checked against the horizon first.
- **Attempts and cancellations.** No order of junk requests, releases and cancellations was found that settles two attempts, or one after a cancellation has succeeded.

[SECURITY.md](../../SECURITY.md) lists what remains.
