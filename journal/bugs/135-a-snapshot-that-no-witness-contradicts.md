# Bug 135: a snapshot loses a commit that no witness in reach knows of

These are the two cases that [121](121-a-snapshot-with-memory-votes-at-once.md) left. Both are fixed wherever a clock or the hypervisor shows what has happened. A pause counts as such a sign, at a cost in availability. Where nothing shows, [four or six replicas](#the-fix-is-an-even-count) keep the commit, and three or five cannot.

**How it showed.** On the cores. One follower misses a commit, which one member reads. The leader and that member go away, and the other follower is put back to a snapshot of its memory. The two followers went on without the commit in two cases:

- The object store was away for the two seconds after the commit, so its last note is recent, but from before it.
- The machine is put back 0.1 s after the commit, so the election passes for an ordinary failover and asks no witness.

**What caused it.** The store vouches with a note that may be up to 3 s old, and an election within 0.6 s needs no witness at all. Both rules are meant for pauses and failovers, and nothing looked for signs that this was neither.

**How it was fixed.** There are two such signs, and both are now heeded.

- **The clocks.** The monotonic clock of a machine that is put back usually goes back with it, and the replica then finds that it has [lost time](134-a-suspended-follower-takes-itself-to-be-in-touch.md). An election with such a voter needs a witness
  however short the gap was, and the store is not enough. It takes one voter more than a majority, the answers of all replicas, or every participant's nodes (`replica/candidacy.rs`). Only a ledger with no participants still goes by the store.
- **The generation.** A hypervisor can count restores in the VMClock device, which Linux shows as `/dev/vmclock0`. Where that exists, the shell reads it in each turn, after it has taken the inputs and before the core sees them (`node/generation.rs`).
  At a change, the replica goes through the restart rule, as if it had booted from the snapshot's disk. This needs no clock and no witness.

The older VM generation id is of no use, as Linux does not show it to a process. Nor is a comparison of the disk with the memory, since a snapshot that can run on puts both back.

**Which tests show it.** `a_note_from_just_before_a_commit_does_not_vouch_for_a_snapshot_that_lacks_it`, `a_machine_that_is_put_back_at_once_helps_to_elect_nobody_who_lacks_a_commit`,
`no_note_vouches_for_a_snapshot_that_the_clocks_of_either_machine_give_away` and `a_machine_that_is_told_of_its_restore_helps_to_elect_nobody_whatever_its_clocks_say`, in `sequencer/src/tests/reverted.rs`, fail without the fix.
No real machine was put back, and a plain file stood in for the device.

**What it cost.** The halt that 134 describes, and one system call in each turn where there is such a device. A machine that is restored without having run on meanwhile also goes through the restart rule, which needs every other replica.

## A snapshot that looks like a pause

**How it showed.** Call the replicas L, V and B. V's snapshot is taken at *t*, and B hears nothing from then until *u*. L and V commit an entry, which only a member M reads, and the store takes no note after *t*. At *u*, L and M go down,
and V is put back with clocks that both go on to *u*. The store's note vouched for V and B, and they went on without the commit.

**What caused it.** V and B see exactly what they would if V had merely been paused from *t* to *u*, and the ledger promised to go on after that if the store had a recent note. That promise is now given up for safety.

**How it was fixed.** In every such run, V finds a gap between two of its own turns. A replica that finds one of a second counts as having lost time until it has every commit again, so the store does not vouch for an election in which it votes
(`replica.rs`). To let the store vouch for no election at all would have been one line, but a cut or a slow link would then have halted the ledger too.
A voter that is no longer heard is no longer held against the store.
A second thread in the shell (`node/watchdog.rs`) covers the gap if the process has run meanwhile, so a long turn or a write to the log file that blocks is no pause.

**Which tests show it.** `a_snapshot_that_looks_like_a_pause_loses_no_commit_that_the_store_has_missed` and `no_note_vouches_for_a_replica_that_has_been_paused` fail without the fix.
`two_replicas_of_which_one_was_paused_go_on_once_every_participant_or_the_third_answers` shows the cost and its bounds.

**What it cost.** Three faults together halt ordering: the replicas are down to a bare majority, one of those is paused for a second and has not caught up with a leader since, and some participant's node is away. The candidate names that participant,
and ordering goes on by itself when it or another replica is back. The storm `a_majority_goes_on_whenever_the_others_die` has all three faults, and demanded that ordering go on. Some of its seeds now halt.
It now demands that such a halt follow a real pause, and end when the participant returns. Each sequencer also has one more thread, which wakes twenty times a second.

Two more cases that had been found by reading are [820](820-a-snapshot-from-the-restart-rule.md) and [821](821-all-put-back-by-a-moment.md).

## Why the rest cannot be fixed

This holds for three or five replicas. It was first written as if it held for any count.

A replica's acts are a function of its memory and disk, its random numbers, its readings of its clocks and of the generation, and the messages that reach it. Take a machine for V that shows no generation, and call the run above S.
But let V's clocks both go back to *t*, and B's have stood still since *t*. In a run P without a snapshot, L and M go down at *t*, and nothing else happens. The store and the other members are slow to answer.
The same holds, with messages that are a little late, if the clocks have run and *u* is less than 0.6 s after *t*. Up to a second, P has a stall of V as well, and the store is still asked.

V and B then have the same memory, disks and clocks in S as in P. Whatever could tell them of the entry is down, or is not heard before they act. By induction over their steps, the two act alike in S and in P.
P is the death of a leader while one member is away. So in P the two commit something new after a finite time, without L or M. They do the same in S, where that takes the place of a commit.
The argument is the same if several machines are put back together ([640](640-all-machines-run-on-from-snapshots.md)).

So with any fix, every death of a leader would halt the ledger while a participant's node is away. Or else each commit would have to wait
for a write outside the sequencers' machines, and the ledger promises to outlive the object store. Waiting a bounded time for witnesses in every failover would slow each one, and S would only need them to be slower.
A shorter limit for a pause would narrow S, but a busy machine holds a process up for part of a second, and the death of a leader must not halt the ledger then.
A limit of 0.6 s was tried. The script of [101](101-a-head-taken-for-a-commit.md), which pauses two replicas for that long just to order its events, then halted.
The sequencers do halt with `LOG_LOST` as soon as M or a later note shows the commit.

`a_snapshot_that_no_clock_shows_loses_no_commit` and `a_snapshot_that_looks_like_a_short_stall_loses_no_commit_that_the_store_has_missed` were such runs S, and were expected to fail.
The remedy is outside the cores: give the machines the device, or boot a sequencer from a snapshot's disk and never from its memory.

**A second reader** accepted the change to the scenario `two_that_lost_touch_are_vouched_for`, whose first step had demanded the behaviour that lost commits. It no longer tries the participant as a witness with the store still away.

Another judged the change to `a_majority_goes_on_whenever_the_others_die`. It asks less of availability, and has to, since its old demand and this fix's test contradict each other on the same inputs. Reading found no halt after a single fault.

## The fix is an even count

The argument above takes V and B for a majority. With four replicas they are not, and any third voter has the commit. So the ledger now has four or six by default, with [the prefix rule](../prefix-rule.md),
and an older one [can grow](../growing-the-sequencers.md). The two tests pass with four and six, in `sequencer/src/tests/unseen.rs`: ordering waits for the absent replicas, and then goes on with the commit.
For three and five it is a stated limit, by [the proof](../what-no-rule-can-tell-apart.md#135-a-ghost-among-three-or-five), and those are now [only for tests](../odd-counts-only-for-tests.md).

## A second reading of the argument

A model that had not written it checked it, by reading. **It stands.** The only copies of the entry are at L and M, which are silent, and V's machine holds nothing that the snapshot does not put back.
The one way out that it does not name is a larger quorum, for commits or for elections. With three replicas that is all three, so one death would halt the ledger. Five could ask four, and would then survive one failure, as four replicas do.
