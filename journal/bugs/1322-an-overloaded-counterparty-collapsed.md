# Bug 1322: an overloaded counterparty settled far less than it could

**How it showed.** Offered twice its capacity, a central counterparty fell from 7,000 trades a second to 2,500. On separate machines its core was then only 54 to 73% busy.

**How we looked.** On four busy cores, with six participants, we slowed the counterparty in two ways: its whole process was stopped for two thirds or more of the time, or its core was made nine times as slow.
The leader printed what it knew of each member. It mostly saw a stream that was under 70 ms behind, and set no level, while 10,000 of 28,000 trades ran out of time.

| cause | fix |
| --- | --- |
| The node read promptly, and its attempts queued in its scheduler, which no level saw | The age of the oldest due look counts towards the member's delay |
| Its API's thread could be so full that it came to no new call for 9 s. With no call timed, it reported no wait | An empty task times that thread's queue while the node is busy |
| A pace that began in the first second stayed for the whole overload. It stopped the counterparty's side of trades whose other sides were in | Under a level, a pace passes instructions that wait and their attempts, unless the reader is swamped |
| By reading, the waitlists' window shrinks to four turns at a delay that a level aims for. Deliveries wait there | The window is at least the number of other attempts that ended in the last 250 ms, unless turns are dated |
| By reading, a trade with little time that was 0.5 s late sent all of its allegements | While work is being deferred, they wait for half of their time |

The machine's load changed from run to run, so rates say little. Bytes of the log for each trade that settled show the waste better, and are 3,900 without overload. These are single runs with the slow core.

| design | bytes for each settled trade | ran out of time under overload, of 28,000 |
| --- | --- | --- |
| before | 5,340 | 1,377 |
| the scheduler's lag, and the window | 5,500 | 163 |
| and no pace under a level | 4,210 | 138 |
| the same, ranking trades by their deadlines | 4,150 | 183 |
| the same, with allegements that wait | 3,960 | 207 |

## What was dropped

- **Ranking by deadline.** A receipt and its delivery have unrelated ids, so a hash admits deliveries without their receipts. I took that for the main cause, and it was about 2% of the trades offered. Sides that give different deadlines would disagree, so the hash stays.
- **No pace at all under a level.** Sealed trades have one side, so a pace wastes nothing there, and two tests rely on it.
- **Counting the API's wait twice,** once for each turn that a call needs. It refused 13% of a load whose median wait was 124 ms.
- **Equal shares for the busiest member.** In the model it gets 0.67 to 0.69 of the mean, with or without paces, whatever multiple of the common delay is forgiven, and with the upper quartile in place of the median.
  It is short of its own node's share of the processors. To even that out, one member's delay would have to shed trades that do not need it, which a liar could use.

**Which tests show it.** Each rule but the last has a small test, in `sequencer/src/tests/levels.rs`, `participant-node/src/saturation.rs`, `stream/src/admission.rs` and `participant/src/scheduler/waitlists.rs`. None runs the whole collapse.

**The probe was later taken out,** since it [lowered the goodput of the usual mix under overload](../format-5-against-format-4.md#the-probe-of-the-apis-queue-is-taken-out).
