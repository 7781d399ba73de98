# Changing the registry

> This decision has been partly replaced by [the size of the registry](the-size-of-the-registry.md) and [a quorum of governors](a-quorum-of-governors.md).

**The directory only grows, each change is made from the one before it, and retired keys count until a time that the
roster names. Eight changes in a row under load cost none of 7,386 fundable trades.** The design was argued, and only one
was built (`aa982fc`, `aac9fba`, `78b0aeb`). [Shutting out the old keys](shutting-out-old-keys.md) has its own entry.

## The problem

Nodes already took a new roster or directory from the log, but nothing had ever sent one that differed in more than the
timeout. Reading the code for what would break gave five things.

| | what we did | what we did not, and why |
| --- | --- | --- |
| A commit works out a trade's movements again, from the directory of *its* time | Readers take a directory only if it changes no earlier answer. That also refuses a replayed one | Store the movements with each flight: more bytes on every trade's path, to allow moving a party, whose contracts would not move with it |
| Two operators who each publish a whole registry undo each other | A change carries a once-tag, the count of changes before it, and expires within the sequencer's window | Editions alone: old members would take the first, and a member that only the second admits would take the second |
| A request, vote or verdict under the old keys is on its way when the rotation is sequenced | Write with the announced keys, read with the retired ones too, until a time in the roster | Judge by the keys as of `T`: the sealer cannot know `T`. Count the overlap from the rotation's own timestamp: a newcomer never reads that roster |
| A client seals for keys that have been retired | The sealed trade names its edition. The node refuses to send it with `STALE_REGISTRY`, but only if a recipient has rotated since, and only after looking for the id | Leave it to the overlap and the cache's ten minutes: new secrets would go out under keys that may have been stolen |
| A node must read its past | The seed file keeps every seed. Once-tags come from the first, and backups go under the announced one | Back up under the newest on disk: a twin may not have that one yet |

Pair keys are worked out for each combination of two members' keys that still count, and the current one is tried first.
A trade that meets no rotation pays two comparisons for each delivery. We did not measure them.

## A replica that moves

We first meant to have the replicas read each other's addresses from the log, as members do. But a replica that starts must
hear from *all* the others before it takes an entry, so one with an empty disk would wait for ever at the old address. So a
replica that has moved says so when it dials. Of any two, the one that moved later has the other's address in its file.

An address gives no authority, so nodes try the old one beside the new. Otherwise the announcement and the restart would have
to come at the same moment.

## What checked it

4,000 simulated runs passed, with 15,800 rotations and 1,175 admissions. Then we planted six bugs, and ran the gate's 200 seeds on each:

| planted | seeds that failed |
| --- | --- |
| a replica does not hang up at a rotation | 198 |
| no overlap | 156 |
| backups are read with one key | 32 |
| a node stops when it is first told that its keys are retired | 3 |
| a change has no once-tag | **0**: the runs have one governor. A test on the stage has two |
| once-tags come from the current keys | **0**: the simulator's clients never repeat a change of mandates. We added a test on the stage |

On real processes, `bench --scale 0.1 --rate 300` ran for 25 s on a shared machine with a load average near 60, in the test
profile. Meanwhile we rotated three members, one of them the mediator, admitted one, added a party and an instrument, set the timeout
and moved a sequencer. Each command took 0.2 to 0.5 s, every guarantee held, and the longest wait was 117 ms. That is one run,
and too short a wait for the replica that moved to have been the leader.

## What we got wrong

The first `admit` made the newcomer's secrets where governance runs, as `init` does. Rotating straight afterwards would not
have mended that, since governance would still have had the token key and the clients' sealing key. So the newcomer applies first.

The simulator's gate failed because no run had left a mediator behind by pruning. Nothing was broken: that happened once in 1,500
seeds, the gate has 667, and one more recipient of the registry had redrawn them all. Some of the new seeds now bring it
about on purpose, 381 times in the 4,000, and the check has moved to them.

## What is left

An instruction without a settle-by time waits at its coordinator under the keys of its day, and is lost if it outlasts the overlap.
Taking retired keys for ever in those would let a thief and a hostile coordinator have an issuer reserve a party's funds.
