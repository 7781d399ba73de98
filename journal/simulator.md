# The simulator

[docs/simulator.md](../docs/develop/simulator.md) says what it draws and checks. This is how it came to be so, and how far it
can be believed.

## The problem

A test on real processes takes seconds for one fault and cannot be repeated. The restart rule's bugs need a lost disk,
an election and a late message within milliseconds of each other. We wanted 100,000 runs in a quarter of an hour on 24
cores, which is 0.2 CPU-seconds a run, with the real Raft and real cryptography.

## Decisions

**One event loop over the cores, with shells of its own** (`ee06be3`). Every role was written without I/O, so nothing
had to be patched or mocked. `raft`'s unseeded jitter does no harm, because each replica's range of timeouts is one tick
wide. The price is that a shell's logic is written twice. We paid it once already: when the mediator's shell learned to
start afresh on a pruned log, the simulator's had to be taught too (`e993804`).

**The true log is rebuilt from what replicas write, not from what readers get.** Readers see only their own envelopes,
and no expiry or tag. So the sequencer gained three read-only accessors (`74a3a09`), and the simulator keeps every
proposed entry in a tree. For "a majority has synced it" it searches the synced bytes of each disk for the entry's own
hash, which trusts neither the file format nor the replica's word that a write is done.

**Trades are aimed at faults.** A trade is in flight for milliseconds, and a run can afford about 25. Spread evenly over
ten seconds they would seldom meet a fault, so two thirds begin within a few round trips of one's beginning or end.

**The object store's futures are polled by hand, one request to a turn.** Running each job to its end would have been
simpler, but a read could then never race a pruning, and a crash could never fall between a marker and its deletions.

**The canary search must find what it should.** It decrypts all that each member is sent with that member's keys, and
fails unless it finds every committed memo at its stakeholders. If the envelopes' format changes, it fails rather than
go blind.

## It passed at once, so we planted bugs

The first 12,000 seeds passed. That could mean sound cores or a blunt simulator, so we planted 21 bugs, one at a time.
These are the seeds that failed with each, before and after `a634a14`. A dash means that it was not run again.

| planted bug | before | after | caught by |
| --- | --- | --- | --- |
| no fsync of the log | 200 of 200 | - | a commit that no majority has synced |
| acknowledging before the sync | 165 of 200 | - | the same |
| a leg in the view of a node that it does not concern | 163 of 200 | - | the node refuses the view, before any canary is searched for |
| expired envelopes sequenced | 159 of 200 | - | the true log |
| a skipped lock | 137 of 200 | - | a panic on a negative balance |
| a vote before catching up | 65 of 200 | - | the head at the node's start |
| mandates not checked | 62 of 200 | - | a commit without consent |
| flights forgotten at a restart | 44 of 200 | - | two different votes |
| a leader does not forget a restarted replica's progress | 6 of 200 | - | the replica never becomes ready |
| a head from before the question | 12 of 1,000 | - | the true log |
| tags lost with a snapshot | 4 of 1,000 | - | a tag twice in its window |
| timeouts only at the end of a batch | **0 of 200** | 20 of 400 | the store against its stream |
| pruning ignores backups | **0 of 200** | 9 of 400 | pruning against backups |
| no floor after a restart | 6 of 1,000 | 30 of 1,000 | a committed entry lost |
| asking all peers but one | 1 of 1,000 | 14 of 1,000 | a committed entry lost |
| the floor is never asked for again | 1 of 1,000 | 1 of 1,000 | no leader, ever |
| one round of questions, not two | **0 of 1,000** | **0 of 1,000** | |
| no line against an earlier run's messages | **0 of 1,000** | **0 of 1,000** | |
| voting in the adopted term | **0 of 1,000** | **0 of 1,000** | |
| no sync of a recovered segment | **0 of 1,000** | - | |
| a send may outlive the window for tags | **0 of 1,000** | - | |

I had expected the end-to-end checks to be enough. They were not: a bug in pruning can show at a client only if a node
then asks for the very envelopes that have gone. So `a634a14` checks such causes directly, and gives a quarter of the
seeds a dense storm on the sequencers alone, with messages that are held back rather than lost.

The last five rows are the simulator's blind spots. The first three of them are what
[the exhaustive model](restart-rule.md) and the tests in `crates/sequencer/src/consensus/tests.rs` are for.

## What it found

No broken guarantee, in any seed so far:

| commit | seeds | failed |
| --- | --- | --- |
| `e993804` | 0 to 29,999 | none |
| `efdd393`, which adds floods | 27,050 from 30,000 on | none |
| `4a5a377` | 60,000 to 67,999 | none |

Of the 27,050, every node was ready within a second of the last fault in 25,647, and after six seconds or more in 3.

**Ready does not yet mean able to settle.** In those runs the first fresh trade failed 14 times although every node had
passed its health check, and had to be placed again, which the simulator allows within its 30 seconds and counts. In the
one that I read (seed 31737 at `efdd393`), a trade placed 0.3 s after a long spell without a leader was turned away at
first, and then ran into the decision timeout. The likely cause, which I did not confirm: a member's health looks only
at its reading connection, while its outbox, whose patience has doubled up to 3.2 s, may still be waiting on a replica
that lost power. It costs time and no guarantee, and is not mended.

Two sweeps failed through mistakes of the simulator's own, each mended before it reached the main branch:

- 214 of 1,000 seeds never finished a restore. A restore fetches several pieces at once and polls only those that have
  asked to be woken, and the simulated object store never asked.
- Seeds 643 and 889 could not restore a backup in the closing audit. The store's "away" flag was brought up to date only
  when a node made a request, so the audit met an outage that had ended.

**It missed a real bug.** A mediator that was cut off for longer than the archive lasts ended for good with
`LOG_PRUNED`. That was found and fixed without the simulator (`e5a45fe`), while 6,000 seeds passed: the simulated
archive kept six seconds, and few partitions were longer. It now keeps as little as none, and 25 mediators in 3,000
seeds are left behind and start afresh.

## Cost

0.14 CPU-seconds a seed in a release build (8,000 seeds at `4a5a377`, on a shared machine with a load of over 100 on 32
cores). At `e993804` a seed was on average 11 simulated seconds, 19,000 events and 20 trades, of which half committed.

## A hundred thousand seeds

Seeds 0 to 99,999 take about two minutes on eight eight-core machines. At `9cc4477`, eleven failed, all on the mediator's
`LOG_PRUNED` above: so the simulator could reach that bug, about once in 9,000 seeds. All pass at `20014e7`, `ad1c9fb` and `19c0db4`.

## What it checks from the inside

- All replicas commit one log, which never loses or changes an entry, and a majority has synced an entry by the time
  that any replica calls it committed.
- Timestamps increase, nothing expired is sequenced, and no tag comes twice in its window.
- The log's time is never ahead of the fastest sequencer's clock, nor more than a second behind the slowest, and jumps only to a time that the clocks agree has passed, or that most agree on and that is nearer to the truth. Members' clocks are right.
- Each batch is exactly its reader's share of that log, and a head is no older than the question.
- No node votes, decides or answers before it has reached what was committed when it started.
- A vote or verdict that is given twice is the same, and an outcome is the log's first verdict or else the deadline.
- Every verdict in the log is the one that a new mediator gives from the votes before it, when it is shown no [preview](../docs/concepts/protocol.md#early-verdicts).
- A store equals what a new node makes of the same stream in one batch, once both have been pruned up to date.
- A read is turned away as pruned only if it asks for what is older than the history that is kept. Where a node has
  pruned a party's updates, the checker gets them from that new node, and the rest must follow on from them.
- Nothing is pruned that no backup covers, and a backup that was promised can be restored.
- A node needs an operator to vouch for a backup only if `new-keys` found an old disk or no backup named on it, or the object store has lost something.
- A memo is in nothing that the sequencer, the mediator or an outsider stores or can decrypt of what it is sent, and is
  found at its stakeholders.
- Of an instruction's attempts at most one commits, none after its time, and none if a party was told that it is cancelled.
  In the end every process shows it settled, unless it is wrong, cancelled, failed, out of time or truly short of funds.
  It is cancelled only if a party asked, expires only once its time has passed, and fails only for a [documented reason](../docs/integrate/instructions.md#waiting).
  An id that is handed in by several ways commits at most once, and never if a party was shown it cancelled, failed or expired.
- No party is shown an abort of an id that commits. Each party's changes of state are the same at every replica, however they were resumed,
  end where the instruction's status does, and never tell it that another party is short.
- By a model that knows only the clients' calls: nothing commits without the rights and limits that it needs, nothing that has them gets
  `NO_MANDATE`, no issuer's node looks at the funds of a sender that has not agreed, and every process lists the right mandates and usage.
- No replica tells a cancellation that an instruction is unknown once it has been confirmed.
- No instructed trade commits unless it is the whole that every side meant, and no issuer considers a leg whose sides nobody named.
- Each roster is made from the one before. Nothing after a rotation is sent to a connection with only the old keys, and
  no honest trade is `MALFORMED`.
- No honest node halts or panics. Its core asserts that each commit conserves every instrument, and leaves every reservation covered.
- Within 30 seconds of the last fault every node is ready, every trade has its outcome, and a fresh trade that needs
  every participant has committed. Governance resumes a log [for which nobody can vouch](../docs/operate/recovery.md#who-vouches-for-a-log) only if the object store was disturbed at its end, and a participant
  is hostile or has an empty disk. That may give up nothing. Where there are instructions, a fresh one must settle by a time that is 5 s away.

After a disaster, the run requires a loud stop if most disks were wiped, that nothing is ordered or served on a log that lacks what the leader has had time to note, that the log loses nothing else than
the operator was told unless old disks hide it, that no member is let in on a lost position, that every store is what the remaining log makes, that a lost
offset is refused to clients, and that a trade commits. Votes on one history must still agree, and each new commit must be synced on most disks. At the end the clients strike the lost
offsets from their record, hand in again whatever has no outcome, and the checker judges the rest. Mandates and the final states of instructions are judged too, but not the streams of their changes. The clocks are right in those runs.
The operator may not be asked to give up anything that the archive holds or was due to hold, or that the disks which were spared can show to be committed. Every member must come back.
If nothing is left because the first segment was not yet due, the lost disks are put back, and the run is judged like any other.
