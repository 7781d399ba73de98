# Instructions under overload

> This decision has been partly replaced by [reporting overload in time](reporting-overload-in-time.md) and the fix of [bug 209](bugs/209-expiry-said-under-overload.md).

**A node stops new instructions at the gates that their attempts will need, all nodes rank trades alike, and a heartbeat in the log tells overload from expiry.**

## The problem

With 12 participants, 2,000 trades a second with 3 s to settle, and the cash issuer's process running a tenth of the time, 17,678 of 29,916 trades ended `EXPIRED` at `25e018a`.
Only 599 of all could not be paid for. There were three causes.

- An attempt that the door had stopped once counted as a retry. So it came *after* all new work, and was told to wait for up to 16 s.
- An instruction met only the gates of its own recipients, which are its own node and the coordinator's. The overloaded issuer is neither, so every instruction got in.
- Each node turned away other trades. With three calls to a trade, few got in whole, and the rest cost allegements.

## Who gets in

| option | | why, or why not |
| --- | --- | --- |
| Charge the issuer's gate at the sides, and let every attempt pass | argued | The leader sets a pace by the senders that it sees. With one coordinator for a hundred sides, each side would get the whole of it |
| Ask all nodes first, and take the trade only if all agree | argued | A further round for every trade, which is most wanted when there is least room |
| **Look at the gates that the attempt will need, and charge only the attempt** | built at `5aedc3e` | Chosen. A node's own attempts fill the gate, so its new instructions stop first, and only those that need that reader |
| **Rank trades by a hash of the id**, as DAGOR does with users | built at `5aedc3e` | Chosen. The rank scales how far ahead of its pace a gate lets the call run, so there is no second controller. In the test with two sides held to 29 and 37 a second, over 190 trades of 800 get in whole, and 99 if all ranks are made the same |

We first ranked plain requests too, so that neither kind could shut the other out. That broke a test which holds the first look at a sealed trade to agree with the door.
A gate now ranks requests only while it is stopping instructions that wait, so the peak meets the door as it did.

## What is said at the end

A final state must follow from the log, and paces are not in it.

| option | | why, or why not |
| --- | --- | --- |
| The coordinator tells the sides when it holds an attempt back near its time | built at `5aedc3e` | Kept, as it is exact. But a draft with nothing else left many expired when the whole machine was short of processors, since the word was as late as all else |
| Whatever is ready at its time has failed for overload | argued | It would say so of an issuer that is merely down |
| Wait after the settle-by time for the node's account of it | argued | Every expiry would be late |
| **Each node tells the log once a second while it meets overload** | built at `5aedc3e` | Chosen. It costs nothing for each instruction, so it also serves a million that queue for their turns |

The price is that a side whose counterparty was short, or never came, is told of overload if all of its life was spent under one. It cannot be told more without learning of the shortage.
A member that feigns overload can cause the same. The advice is the same as for an expiry.

## What the full size showed

We thought that this was the end of it, since two runs with 12 participants had left no fundable trade expired. Then `bench --seed 7 --seconds 20 --blind 1 --settle-within-ms 3000 --rate 16000 --contracts 5000000`
at `6574a59` settled 166,846 of 319,948 trades, turned 117,521 away, failed 24,571 with `OVERLOADED_UNTIL_DEADLINE`, and **left 7,798 fundable ones expired**. The test on real processes also failed
one time in three on two starved cores, with 37. Reading the code for the cause gave four, which `0b8c16b` mends together, so we do not know the share of each.

- A node knew only of paces. When the leader sheds a busy member's work, that member's counterparties were told nothing. The leader's status now says so to all.
- A report that the outbox refused was not sent again for a second.
- After a long overload, those who were turned away come back up to 16 s later. An overload now counts for half as long again as it lasted.
- The driver gave the coordinator's reason, also when a side had been told of the overload.

So that a hiccup does not turn an expiry into a failure, an overload must now have lasted over a second. The test has since passed six times in six on the starved cores.

**One case was still open,** and [its causes were found later](reporting-overload-in-time.md). The run at 16,000/s has not been repeated. On a machine that others kept at a load of 150 to 170, two runs of
`bench --participants 60 --contracts 50000 --rate 12000 --seconds 15 --blind 1 --settle-within-ms 3000 --seed 7`, shortly after `0b8c16b`, left 30,757 and 3,025 of 176,364 fundable trades expired.
In the second the driver was at most 1.1 s late, and nine in ten of the expiries were due in the 12th and 13th seconds. In a like run of a draft, most had never been filed by their coordinator's node.
Our guess is that calls queue for seconds in front of a node's API thread while the log itself is calm. Nothing measures that queue, so nothing sheds it or reports it. The node could time its own
API thread, and count a long delay there as overload.

## Contributions that nobody asked for

A side sends its sealed legs to the coordinator's node, which cannot know whether a coordination will follow. It kept them until an expiry of the sender's choice.

| option | | why, or why not |
| --- | --- | --- |
| Cap the expiry, and have sides renew | argued | A million that wait would never be idle, and the bound would still be the quota times the cap |
| Keep them for five minutes unless coordinated, and have each coordination announce itself | argued | One more message for every trade that waits |
| **An allowance for each member, and a recall of what found no room** | built at `5aedc3e` | Chosen. The node notes only that it has dropped something of that member's, so no trade of any other member costs a message |

Those that lapse within a minute are not counted, so a trade that settles at once costs no bookkeeping but its timer. The core's timers now remove contributions,
which the sweep did a week after their expiry. So the sweep no longer touches anything that the core reads.

```sh
cargo test --workspace --test overload --test contributions
cargo test --workspace --test replay lasting_overload
```
