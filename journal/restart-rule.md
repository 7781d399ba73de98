# The restart rule

Raft assumes that a disk never forgets. A sequencer's may be wiped or rolled back, and the replica cannot tell. We
started from a rule (ask the others once for their term and last synced entry, adopt the term, keep a floor) whose
liveness and five-replica form had only been argued. `crates/models/src/restart` checks it exhaustively, and **found it
wrong in three places**. This is the repaired rule.

It has since learned [what to do when most disks are lost](losing-most-disks.md), to adopt the first round's terms too,
and [to recognise old disks](old-disks.md).

## The rule that the implementation must follow

After *every* start:

1. **Ignore Raft** (no votes, pre-votes, campaigns, appends, heartbeats or acknowledgements) until step 4 is done.
   Do answer others' questions meanwhile.
2. **Ask all the others, twice.** That is both of two, and **all four** of four. Round one uses a fresh nonce, and what
   its answers say is not needed. Only when *everyone* has answered it does round two begin, under another fresh nonce.
   Resend a question until it is answered. Answers to any other nonce are dropped.
3. **Whoever answers** reports its term and its last synced (term, index), and in the same step:
   - if it leads, forgets how far the asker had got (matched = 0, probe again, nothing in flight);
   - **draws a line**: from then on it accepts no Raft message from the asker's earlier runs, and no Raft message that
     it made before the answer may be acted on by the asker.

   It need not know which round it is answering.
4. From round two, **durably adopt the highest term**, its own included, **and count itself as having voted in it**,
   even if the term is its own and the disk shows no vote. The *floor* is the greatest (term, index) heard.
5. **Below the floor**, accept entries as usual, but do not campaign, and grant no vote or pre-vote to a log that is
   below the floor. Once its own synced log reaches the floor, forget the floor. It is never written to disk.
6. **Below the floor with no leader, ask everyone again** (one round, fresh nonce) and replace the floor, even by a lower
   one. Until all have answered, keep the old floor and carry on as in 5. The term is not touched.

One way to draw the line over TLS: number incoming connections *as they are accepted*, hear only the highest-numbered
authenticated one from each peer (dropping what a lower one has already queued), and send questions and answers in
order with the Raft messages, on the same connection and through the same queue. An earlier run's connection was
accepted before that run died, so it has the lower number. A second lane, such as one for heartbeats, needs a line of
its own. Stamping messages with a random run id is not enough alone: a late question from the old run would make the
old id current again.

**One damaged disk at a time.** A disk is damaged from when it loses anything that it had synced, until its replica has
finished step 4 *and* has synced a log that reaches the floor. Restarts in between do not end it. So a replica should
not report itself ready before then: that is the operator's signal that the next disk may be replaced.

## What was wrong

**One round loses a committed entry, with three replicas.** A leader sends entries while it is still syncing them, and
two followers are a majority without it. A sends `e` to C, which acknowledges and is wiped. C asks B, which has nothing
yet. A sends `e` to B, and commits on the word of B and the old C. C asks A, whose *synced* log lacks `e`. C's floor
is empty, and if A now loses power, A and C elect a leader without `e`. The first repair that I tried, answering with
the last entry whether synced or not, fails too: A loses power just before it answers. With two rounds, every commit
that counts the old acknowledgement is over before round two begins, so some answer shows it.

**Three of four is not enough for five replicas.** B votes for A and is wiped. It asks C, D and E, none of which has
heard of A's campaign, and then votes for C in the same term. A wins with the old B and D, and C with the new B and E.
The one replica that knows of a forgotten promise may be the one that was not asked, and a second round does not help.
So with five, a restarted replica waits until all the others are reachable. Ordering goes on meanwhile if three others
are running.

**Forgetting progress is undone by late messages.** An acknowledgement from before the wipe arrives after the leader has
forgotten, and the leader never sends those entries again. A heartbeat from before the wipe arrives after recovery, and
tells the replica to commit entries that it lacks, or others in their place. Hence the line in step 3.

Liveness was right as argued, given step 6.

The sequencer draws its lines another way, since it has two lanes to each peer: a Raft message must show the *pass* that
its receiver last issued, and both sides issue new ones around an answer (`crates/sequencer/src/consensus/restart.rs`).
I read that against the rule and found no difference. The model takes the line as given, and does not check the passes.

## What was checked

The model (`f93f7ed`) is Raft with a leader that sends before it syncs, under any number of crashes, wipes and rollbacks,
one damaged disk at a time. A rollback goes to any earlier term, and any prefix of the log or of the last log that a
leader overwrote. Any message may be lost. A bounded number at a time may be delayed for any length of time, across
restarts, and arrive any number of times. In every state:

- a term has at most one leader, no committed entry is lost or changed, and no replica takes another for committed;
- without further faults, there is a path on which a new leader commits an entry on every replica;
- and one on which a sitting leader brings every replica up to date *without* an election. Pre-voting would never
  grant one, so the first kind of liveness alone would miss a replica that is stranded under a healthy leader.

States are counted after sorting the replicas. Times are for 8 threads of a busy shared machine. *Asking* is how many
replicas may be part of the way through a round at once.

| replicas | terms | entries | delayed | down or recovering | asking | states | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 2 | 2 | 0 | all | 1 | 2,157,600 | a test |
| 3 | 1 | 1 | 1 | all | 3 | 558,521 | a test |
| 5 | 1 | 1 | 0 | all | 1 | 2,821,631 | a test |
| 3 | 2 | 1 | 1 | all | 3 | 15,933,789 | 57 s |
| 3 | 2 | 2 | 0 | all | 3 | 8,681,961 | 34 s |
| 3 | 3 | 1 | 0 | all | 3 | 7,929,091 | 31 s |
| 3 | 1 | 2 | 1 | all | 3 | 4,933,959 | 20 s |
| 3 | 1 | 1 | 2 | all | 3 | 4,633,659 | 18 s |
| 3 | 3 | 2 | 0 | 1 | 1 | 24,817,078 | 122 s |
| 5 | 1 | 1 | 1 | 1 | 1 | 20,770,845 | 104 s |
| 5 | 2 | 1 | 0 | 1 | 1 | 56,784,875 | 446 s |

To repeat a row: `cargo run -p harbourline-models --example explore -- restart --replicas 5 --terms 2 --delayed 0
--recovering 1`. Two runs were stopped with no counter-example and so prove nothing: five replicas and two terms with
all restarting (400 s), and three replicas with two terms, two entries and a delayed message (170 s). So five replicas
are checked less deeply than three. Snapshots, pre-voting and reads of the head are not modelled.

Every part of the rule is needed. Each row is a test, and `--weakening` prints the history.

| taken away | what breaks |
| --- | --- |
| one answer: one of two | a committed entry is lost |
| one answer: three of four | two leaders in a term |
| the second round | a committed entry is lost |
| the floor | a committed entry is lost |
| counting itself as having voted | two leaders in a term |
| the nonce | a committed entry is lost |
| the leader's forgetting | a committed entry is lost, or the asker is never caught up |
| asking again | no election can ever succeed: two replicas take their floor from an uncommitted entry on the third, which is then wiped |
| the line, from the asker | a committed entry is lost |
| the line, to the asker | it commits entries that it lacks |
| "damaged until it reaches the floor" | a committed entry is lost |
