# A coordinator's two roles in one notice

**When a coordinator's `Instruct` and `Coordinate` arrive together on one exchange, its node logs them as one notice (`bbcc006f`). That saves 115 bytes a trade and about a tenth of the work of a counterparty's API workers. No program has to change.**

## The problem

A central counterparty is a side of every trade, and coordinates it too. Each role took a submission, an encryption, a record and an assessment. A profile had put the second at 14% of its core.

| option | verdict |
| --- | --- |
| One new call does both (argued). | Every program and client library would have to change to gain from it. |
| A submission has two tags (argued). | It changes the log's records, and the sequencer needs a rule for one tag that is taken and one that is not. |
| Two notices share an envelope (argued). | It saves the record, but the core still assesses twice. |
| **The instruction carries the coordination as a rider** (built). | The notice has the instruction's tag. A coordination needs none for safety, since the first one in the log stands. |

Each call is checked and admitted by itself. The coordination then waits until the instruction has been answered, and goes on as a repeat would.
So if the instruction lost to a rival, or left the rider behind for a backlog or an old format, the coordination sends its own notice.
Once it may have gone out, it answers `UNAVAILABLE` where it would have said that nothing was sent.

Calls pair only if they have the same settle-by time, and the instruction does not wait for the outcome. Calls that come alone, over JSON too, never pair.

**A first design read 64 calls ahead** to look for pairs. Those would have been held outside the caller's budget of memory. Now each call starts at once, and is told to go alone when nothing more has arrived.

## What it gains

These are single runs of 10 s with new seeds on a quiet machine of 32 cores, of one quick build in which pairing could be switched off.

| options | figure | apart | together |
| --- | --- | --- | --- |
| `--counterparty --settle-within-ms 3000 --rate 7000` | bytes a trade | 4,127 | 4,008 |
| | the counterparty's API workers, µs | 115 | 103 |
| | its core and its helpers, µs | 103, 229 | 100, 225 |
| | all nodes, ms | 2.29 | 2.24 |
| `--blind 1 --settle-within-ms 3000` | bytes a trade | 4,429 | 4,314 |
| | all nodes, ms | 3.93 | 3.77 |

**We had expected 14% of the core, and got 3%,** which is within the noise. By then helpers filed notices ahead of the core.

## The rest of that API

Three smaller changes were not timed by themselves. Their shares are from profiles on a busy machine.

- A brief answer no longer reads the update that it leaves out, which was 3% of the API's time.
- A question of the store counts one list of layers and one context, where it counted each layer and each part (`67855993`).
- A call whose instruction is filed looks again once a second, and not four times (`c4f92034`). Under a backlog, looking again and its timers took about a seventh of the API's time.

At 7,000 trades a second the API takes 141 µs a trade, of which the connections' thread has 38. With two workers in place of four it took 131, since they slept less often.
**So 30,000 a second within three cores, which is 100 µs, is not shown.** The cost should fall as the threads stop sleeping. But the ledger held 9,000 a second for 6 s, and was overloaded at 12,000.
The workers' largest items are reading rows, at 17%, and making the notice, at 14%.
