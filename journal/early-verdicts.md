# Early verdicts, and a mediator on several threads

**A verdict no longer waits for its votes to be committed. Votes are still logged, and a verdict is still a function of the log. On one machine that took
about 8% off the median, which is far less than the round that we had hoped for. The mediator's core takes about half as long over a large batch.**
Modelled at `94b6ca1`, and built at `455eed4`.

## The problem

A trade waited for three rounds of the log: its request, its votes and its verdict. At 4,000 trades a second at `33de29a`, the votes' round took
2.6 ms of a median of 11.2, and 5.5 ms in the slowest 2%. Yet nobody but the mediator reads a vote, and nothing follows from one until a verdict is committed.

## Options

| | gains | costs | |
| --- | --- | --- | --- |
| A. Votes pass through the leader, and are not logged | The round, and about 13% of the log's bytes. A vote need not wait for an entry to be made | The verdict is no longer a function of the log, so replicas of the mediator can differ. Each participant must send its votes again to every new leader and every restarted mediator. [The defence against a thief who votes](a-thief-who-votes.md) finds the thief's vote in the log, and would need other evidence: a vote is under a key that the mediator shares, so only a signature from each confirmer would do | argued. The figures are from an outside trial without faults, whose code we do not have |
| B. The mediator's whole stream is the leader's uncommitted log | The round | The mediator must read from the leader, and cannot leave one that limps. Requests and changes to the registry are speculative too, so it can sign a verdict for a timestamp that is then given to another request. After each election it must read 2 s of requests again, which at 26 µs each is 2.6 s at 50,000 a second | argued |
| **C. Only votes are previewed, beside the committed stream** | The round, less the wait for the votes' entry to be made | Each mediator receives and opens each vote twice. No byte of the log is saved | **modelled and built** |

We set out to build B. Listing what it would have to undo showed that only votes need to be early. A vote follows its request's commit, so the mediator has the request in
time anyway. So C leaves the committed stream and its tallies exactly as they were, and counts previewed votes on a *copy* of a tally. Nothing is ever undone, and
a preview that is lost, late or from a deposed leader costs only the round that it would have saved. A is better by 13% of the log's bytes, which would be about 1.7 KB of the 20 or more that a trade
writes. We did not think that worth a second way to resend votes, and a weaker defence against thieves.

## What it gained

Both are release builds without link-time optimisation.

| | before | after |
| --- | --- | --- |
| **4,000/s for 15 s**, 150 participants, a quiet machine, in turn | `00e7c68` | `9fc8280` |
| p50 of three runs, ms | 17.2, 15.7, 18.7 | 14.0, 18.4, 15.8 |
| CPU a trade, ms | 3.29 to 3.40 | 3.26 to 3.37 |
| of which both mediators | 0.11 | 0.14 |
| **200/s for 12 s**, 15 participants, a shared machine, side by side | `2f98ea1` | `9fc8280` |
| p50 of two runs, ms | 5.5, 5.6 | 5.1, 5.1 |
| p99 | 10.8, 10.9 | 10.6, 10.7 |

**At the peak the difference is within the noise**, and we did not keep those runs' p99. At the low rate it is 0.4 to 0.5 ms, where a round is perhaps 1.5.

We had counted rounds as if they could overlap freely. From the code, they cannot: the leader starts no entry within 1 ms of one that is in flight, and a disk does one sync at a time. So
an early verdict arrives just after its votes' entry has left, and queues behind it. What is saved is the votes' replication, commit and delivery, and not their sync. That should matter
most between sites, where it is a round trip, but we have not measured it there. The next step is to hold an entry of votes back from the disk for a moment, so that its verdicts share its write.
Option A has no such queue, which is a point in its favour that the table above misses.

## What keeps it safe

The model (`crates/models/src/preview.rs`) has one request, a confirmer whose keys are in two hands, a rotation, and two leaders of which the second reuses every timestamp that it can.
Both of its promises hold in all 1,866,547 states. Without any one of these rules it finds a counter-example:

| rule | without it |
| --- | --- |
| A verdict names the deciding vote as its premise, and a leader sequences it only if its log has that timestamp | A commit is sequenced whose approvals were lost in an election |
| … in that epoch | The next leader has given that timestamp to something else |
| The mediator joins only previews that follow each other | It misses a rejection, and counts a later approval by the same member |
| It uses them only once its committed stream has reached their beginning | The same |
| The leader previews nothing while a change to the registry is uncommitted | A vote under retired keys is counted |
| The mediator drops its previews when it reads such a change | The same, for a vote that it had opened already |
| It decides again, unless the committed deciding vote is the very premise | The only verdict has a false premise, and the trade times out |

Three more things are outside the model.

- **A premise is not a position.** A position carries a MAC, and one that the log lacks [proves a loss](losing-most-disks.md) and halts the ledger. A previewed entry may be lost in any
  election, so previews and premises are types of their own, with no MAC.
- **A verdict that is signed and never sequenced** existed before, as one that expired. It reaches no member, it is for a committed request, and [a receipt](what-a-receipt-proves.md) needs the party's node too.
- **The sequencer cannot tell what is a vote.** It previews whatever is addressed to the mediator alone. A hostile member could have hidden a rejection from the preview by adding a
  second recipient, so the mediator now counts only votes that are addressed to it alone.

## What the simulator showed

After every run, a new mediator that is shown no preview reads the true log, and each sequenced verdict must be the one that it has given by then.

We took out the leader's check of the premise at `9fc8280`, and expected the first few seeds to fail. The first 200 passed: of 6,334 early verdicts, only one had lost its votes. Of 1,800 seeds, 7 failed.
A fault seldom lands in the millisecond between an entry's stamp and its first copy. So `a4624f7` adds seeds that cut a leader off just as it previews. With the check taken out, 24 of those 60 fail, and in six of them a node
halts because the mediator seems to have lied. With it, all pass. To repeat this, make `Leader::has_premise` return `true`.

In 2,000 of the new seeds, 4,852 of 80,523 early verdicts lost their votes, and none of those was sequenced. One seed, 43000000477, failed for another reason. A restarting replica's round
of answers was so slow that it counted a disk that had since been repaired together with one that was wiped later, and raised `LOG_LOST`. Since `7e04b18` it still halts at such a round, but raises the alarm only if the next agrees.

## The mediator's ceiling

One thread needed 26 µs a trade, which is 38,000 a second. Nearly all of a request's cryptography depends on no other request.

| | |
| --- | --- |
| One signature for a batch of verdicts, with a Merkle path each | Argued. It saves about 7 µs, but a path makes every verdict and stored proof larger, and replicas cut batches in different places, so their verdicts would differ |
| Several mediators, each with a share of the requests | Argued. One envelope holds votes on many requests, so each would open nearly all envelopes, or votes would need more of them. It also needs a setting |
| **Open in parallel, count in order, seal in parallel** | Built at `455eed4`. A batch is split only if each thread gets about a quarter of a millisecond of work. A mediator that falls behind gets larger batches, so it needs no setting |

With rounds of 400 trades, the core took 19.3 µs a trade on one thread, 10.8 on four and 10.1 on eight. That was a test build at `c902089`, on a shared machine, and without the link.
An earlier try, while the machine was busier, gave 20.4, 18.6 and 15.9, so the gain needs idle cores. If the link adds 6 µs, that is about 60,000 a second. **75,000 is not shown**, and no
real mediator has been run near either figure.

Above about 9,000 trades a second the leader sends no previews. They are about 1 KB a trade on its link for two mediators, and that link is the first thing to fill. This threshold is argued, and was not measured.

## What else could leave the path

- **The submitter's vote cannot travel with its request.** A vote names the request's timestamp, and depends on what is reserved at that point of the log. It is also not the vote that a trade waits for.
- **Participants could be shown requests early too**, which would leave one sync. But they would have to undo reservations, a hostile member would see entries that may be lost, and every
  member would have to read from the leader. That is argued only.

## To run it again

```sh
cargo test --workspace --test preview -- --nocapture
cargo test --workspace --test seeds no_early_verdict
harbourline bench --seconds 15 --contracts 2000000 --seed 7
harbourline bench --scale 0.1 --rate 200 --contracts 50000 --seconds 12 --seed 5
RAYON_NUM_THREADS=4 cargo run --release -p harbourline-seal --example messages 400
```
