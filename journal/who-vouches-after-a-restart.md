# Who vouches after a restart

The store's note now takes two requests and no listing, a cold start also hears most of the mediators, and governors can vouch for a log without freezing it. The 3 s that a note may lag are kept.

## The problem

After most sequencers have restarted, their disks may be old copies, so a witness must vouch. Independent tests found three ordinary ways in which none did:
a store that is merely slow ([10100](bugs/10100-a-slow-store-could-not-vouch.md)), one that keeps versions ([10700](bugs/10700-a-bucket-with-versions-stopped-vouching.md)), and
the documented upgrade ([10500](bugs/10500-the-upgrade-halted-if-the-store-stopped-first.md)). The only way on was `resume-log`, which freezes every account, for a log that had lost nothing.
The other way round, a store that went away as the disks were copied vouched for them, whether or not the mediators that knew better were back ([2353](bugs/2353-a-store-that-was-away-vouches-for-old-disks.md)).

One condition bound every change: no case that waited under format 7 may now lose a commit by itself. `models::hearings` checks that with one to three mediators, and has a counter-example for each of five weakenings.

## The note

A leader begins one every second, with up to three in flight. It reads its previous note, and stores the next. A job of its own then reads all notes, and deletes the old ones.

| option | verdict |
| --- | --- |
| Read the notes side by side, and take the head just before the put | Still five requests and a listing between two notes. At 0.5 s each, or with delete markers, that is over 3 s |
| A closing note on `SIGTERM` | A kill leaves none. And a later run without the store leaves it standing, which is 2353 |
| One put, and nothing else | It would write into another ledger's bucket, or put a forked log's note among the real ones. `surely_had` rests on a note's log having all of the archive |
| Read the label, and put | It stops the first of those, and not the second, since a copy of a store has the same label |
| **Read the previous note, and put** | Chosen. A note of this run of this log is only in the store that was checked, or in a later state of it. If it is missing, the job reads all notes first, as before |

We first forgot the failover. A new leader has no previous note, so its first would take the long way, and an orderly stop of one sequencer after another ends the log in just that gap. So the leader's messages name its last note.

A note is named by the log's time, rounded so that the name still says whose it is. Builds of formats 4 to 7 read such names, so the way back stays open. Readers list from a minute before the archive's end.
They list from the beginning if that finds no note of format 8, which is how earlier formats' notes are heard. The object server had to learn `start-after`.

`ARCHIVE_FAILING` is raised once no note has been stored within 2 s for 5 s. An alarm for each late note would have followed every pause of the leader.

## The mediators

The store's word now counts only once more than half of the mediators have shown a position on this log. An empty disk shows none. All participants together still vouch without any.

| option | verdict |
| --- | --- |
| Let the mediators make up for a stale note | It would end 3342 without an order. But mediators that share the sequencers' machines go back with their snapshots, and that case waited. The model has it as `AnyNote` |
| Count a wiped mediator as heard | It costs no waits, and leaves 2353 as it was |
| All mediators | The same for two. With three, one dead mediator would hold up every restart |
| **More than half** | Chosen |

The rule holds only under the build's own format, since at an upgrade a mediator may be late, and one of format 6 has no position to show. It first held from format 8 on, and the rehearsal of the next upgrade then halted. Nor does it hold while the log has nothing but the registry, as the mediators of a new ledger may never have run.
We first exempted any log that had nothing for the mediators. The script of 2353 then forked, since its copies are from before the first trade.

**What is left of 2353.** Most mediators come back and know no better: they were put back too, or were down, or the lost time is their last second.

## The order

`govern vouch-for-log` names the log's end and a number that the waiting replica has drawn. That is kept in memory alone, so the order serves one wait, and not the next start on copies of the same disks.
It counts after a fresh look at the store, and any position that the log lacks still halts it. The command names who is absent, and refuses if any node's health shows a later offset.
It also serves a replica that comes back while half are away, as one more kind of witness.

It does not serve while the store is away. The store is the one record of earlier resumptions, and `label-store` can replace one that is lost. Nor does it override the signs of a snapshot.

## What each rule costs

These ran on four cores of a machine with a load of about 100, with the development build. The cost to the main job was not measured. No rule is on a trade's path, but each message from the leader to a replica is eight bytes longer.

| rule | a restart | otherwise |
| --- | --- | --- |
| The note | Nothing. With a quick store the log went on 0.3 to 1.7 s after the last node was started, in 14 restarts | By count, eleven requests a second to the store, where there were six and one for each replica that had led |
| A store of 0.5 s a request | 13 to 17 s in nine restarts with a participant down or wiped, where it halted. By reading, that is two looks at the archive, since the first began before the hearing | |
| The mediators | **A new wait.** With a participant's node down or wiped, and one of two mediators too, the log now needs the order. With three mediators it takes two | A mediator should keep its disk |
| The order | Two commands, and the governors' quorum | A wrong order forks the log with no freeze, until a witness is back |

Those 24 restarts had four or six sequencers, stopped and started all nodes in a random order, and needed no operator.
