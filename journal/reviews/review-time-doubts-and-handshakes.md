# A second reading of time, doubts and handshakes

It covers the fixes of bugs 988, 1191, 1335, 1420 and 1460 to 1464, and the merging of a store's layers during a flush. One suspicion was run, and the rest is by reading.

**What broke.** [1451](../bugs/1451-a-veto-of-a-leap-wore-off.md): the participants' veto of a leap wore off as the log was steered. It is fixed, but for a change of leader.

| question | why it held |
| --- | --- |
| Can a dropped doubt hide a rollback? | The pass goes with the message, so nothing is committed with its sender. A replica whose clock has gone back waits 10 s at most. |
| Can one member keep the log from making up a suspension? | A veto takes most of all the participants, and silence delays the jump by 3 s. |
| Can a caller that never replies hold a handshake's queue? | The permit is given back after the first poll. A displaced stranger leaves the queue. |
| Does the word that a caller is a replica tell members apart? | Only replicas send it. Members' first messages still have one length. |
| Can two expired instructions answer each other for ever? | Each party is answered once, and a notice of expiry gets no answer. |
| Is a true alarm about an anchor now lost? | It waits only while no leader names a later time. |
| Can a merge of layers replace the wrong ones when a flush ends? | No flush begins during a merge, the index allows for one that ends, and the merge's snapshot keeps its layers from being absorbed. |

**Changed tests.** Those of handshakes, knocks, the backlog, sites, rotations and the keeper only follow new signatures or share a helper. Each asserts what it did before.

**A wrong guess.** An earlier reading had argued that what was left of bug 1191 gave no wrong answer. A test then put the log 600 s ahead.

## Later commits, by reading

- **The simulator's wider rule for a cold start is sound.** It is less strict than before, but the replicas do begin a new run when a majority is unconfirmed. It still needs an entry that the log lacks, so it cannot excuse a lost commit.
- **1465 holds.** Raft takes nothing from an append that begins before its snapshot.
- **1466 holds.** It can only halt. After an ordinary loss of power, the majority that elected the greatest log is still willing to follow it.
