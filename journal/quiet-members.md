# Quiet members

**Decided on 5 January 2027.** An idle member was woken 13 times a second by empty batches and 7 times by statuses, and reported 13 times. With 1,000 participants that is most of what they cost.

Empty batches do three jobs. They show that the replica is alive, they prompt the reports by which the leader sees that the member is, and they are the member's only clock.

| design | | |
| --- | --- | --- |
| half as many for everybody | argued | Timeouts, deadlines and reads that wait for an offset would all be up to 75 ms later |
| fewer for a member that has had no envelope lately | argued | A deadline may come hours after its envelope. And at the peak even the least of 1,000 members has one every second |
| batches and statuses together, on multiples of the log's time | argued | They come from two replicas, so they would still arrive apart, and a thousand writes at once would hold trades up |
| **a member says when nothing of its own waits for the time** | built at `9678e37` | kept |
| one a second, with silence looked for only once an envelope is sent | argued | The first trades after a pause would time out, where now they are refused |

A participant is *quiet* while no call waits for an offset and nothing falls due within 250 ms. It then gets an empty batch every 150 ms, and its envelopes at once as ever. Mediators are never quiet.
The leader answers a report with a status, which finds the member still awake, and a member that only votes is no longer sent one every 75 ms.

## What it gained, and cost

150 participants, `bench --seconds 9 --rate 1 --contracts 20000`, five seconds of one run each on a busy machine, summed from `/proc`. The second row also has the participants' move to one thread.

| | cores | wake-ups a second | the sequencers' cores | their wake-ups | their writes |
| --- | --- | --- | --- | --- | --- |
| `fba9256` | 1.25 | 13,441 | 0.33 | 2,599 | 4,647 |
| just before `9678e37` was rebased | 0.68 | 6,776 | 0.18 | 987 | 2,846 |

**That misses the aim of half a core.** About 0.14 of it was the participants' first backups, and the driver's reads and streams were running too. We did not measure 1,000 participants.

A member is still silent 0.4 s after its last report. So a quiet one that freezes is missed a little sooner than before, and one that only stalls has 250 ms to spare where it had 325.
An offset that a quiet node reports can be 150 ms older than the log's, though it reflects every commit that the node has been sent.

**A trap.** A report was due by time alone, so any other wake-up would have sent an offset up to 150 ms old, and made the link look slow. It is now due once a batch has come, or one is overdue.
