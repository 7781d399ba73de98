# Searching for batches by asking, and ordering gross settlement

**The problem.** A [wave](a-wave-with-a-known-optimum.md) should settle 97% of its best value within 60 s of its funding. Gross settlement reaches about 83%. No node may see
another's legs, so the usual central optimiser is ruled out. [Batches](batches.md) has the commit. This entry is about which batches to try, and what to settle gross meanwhile.

All figures are shares of the best value after 60 s. They come from two throwaway models outside the repository, unless a real cluster is named.
The models read `trace peak --seed 1 --wave 50000:200000 --netting`, and settle at most 10,000 trades a second, in steps of 100 ms. Each figure is one run. Changes of 0.2 points are noise.

## The first model: messages take no time

The plan was *listing*. Each second every side releases its legs to the agent, with up to seven links, and the agent submits the sets that are closed under links.

| order of gross settlement | gross alone | with 256 listings a second from each party |
| --- | --- | --- |
| smallest first, as it was | 82.2 | 88.0 |
| largest first | 84.9 | 88.2 |
| useful payments first, then the smallest | | 93.1 |
| useful payments first, then the largest | 89.4 | 94.0 |
| the same, with links of equal quantity preferred, and remembering who has paid in | | 95.5 |

A payment is *useful* if its receiver also pays into that account, or if it brings in what another instruction lacks. A node can tell both from its own legs. Cash that goes to a party which never pays
back has left the circle that needs it. Payment systems use bilateral limits for the same reason. Our generator's tiers make that signal cleaner than a real market's would be.

Listing was wasteful. It took 2.2 million releases to net 12,600 trades, and 15% of the batches aborted. Four times the rate added 0.8 points, and a quarter of it lost 1.0.
A ring closes only if all of its sides list the same trades in the same second, and each side chooses its links without knowing what else is in the batch.

So I tried *asking*. One side suggests a trade and its links, and the agent asks the other hosts, which add the links that they need for that very set.

| asking, with 1,000 proposals a second in all | |
| --- | --- |
| **with the last order above** | **97.8** |
| with 500 proposals a second, and with 250 | 97.3, 96.0 |
| with smallest first, and with largest first | 93.9, 90.9 |
| without the rule on who pays back | 91.7 |
| without remembering who has paid in | 97.3 |
| without the rule on what another lacks | 97.7 |
| without preferring equal quantities, which was therefore not built | 97.8 |
| without random links, which stay since a credit may come from a member that never answers | 97.8 |
| a million trades, at 10,000, 15,000 and 20,000 a second | 87.0, 97.2, 98.0 |

Asking took 58,000 proposals and 193,000 answers, and legs are released only for a batch that everybody has just accepted. So the agent can keep no stock of releases.
**A million is a matter of throughput**, and needs about 15,000 trades a second beside the ordinary ones.

## A wrong guess, and the second model

In the first model, holding cash back gained nothing once the agent asked, so I built none. The first real run, a wave of 5,000, then settled 82.7% where the model gave 96 to 98%.
Trades worth 11 points were stranded among dealers whose cash had drained within two seconds. The model had found its batches at the instant of the funding.

The second model takes 200 ms for each round of questions and for each credit, and gross settlement goes on meanwhile.

| what an account that cannot pay everything does with its payments that are not useful | 200,000 | 20,000 among 60 dealers |
| --- | --- | --- |
| pays them with whatever is left | 95.9 | 96.0 |
| keeps back what its useful ones need, until none has settled for 3 s | 96.7 | 97.7 |
| the same, with rounds of 100 ms | 96.8 | 97.7 |
| the same, with 256 open proposals and with 2,048, in place of 1,024 | 95.9, 96.8 | 97.8, 97.7 |
| the same, and a receiver with only one or two trades counts as half useful | 96.8 | 97.6 |
| the same, and also lets its peak balance go evenly over 30 s | 97.3 | 98.3 |
| pays none for 10 s | 97.0 | 98.2 |
| **pays none until no useful one has settled for 3 s, and for 15 s at most** | **97.3** | **98.3** |

The last is the simplest of the best, and is done soonest. It beats keeping an amount back because a receiver that needs such a payment links it, and so gets it through a batch.
Its price is that a funded trade of a party which opted in can wait for 3 to 15 s. The real node saves only after a jump in the balance, and only if it has receipts open.

## Why nothing is stored

The votes check a batch in full, so the search can be as forgetful as the scheduler. It adds no table, and an instruction without `netting` costs it one test of a flag.
The index is in memory because choosing a link takes some tens of ordered look-ups. The waitlists on the disk still decide when an instruction is due and covered, and only then hand it to the new order.
So dates, the calendar and restarts needed no second mechanism.

## On real clusters

These ran on four cores of a busy machine, with 15 participants and 20 to 50 ordinary trades a second. Each is one run, and the checker found nothing in any.

| wave | within 60 s | in all | the second model | |
| --- | --- | --- | --- | --- |
| 5,000, before saving was built | 82.7 | 82.7 | 92.6 | With `--audit`, which found no leak in files, memory, traffic or backups |
| 20,000 | 97.3 | 97.3 | 97.6 | The last settled after 16 s. Ordinary trades had a p99 of 247 ms |
| 100,000, open for 90 s | 91.8 | 98.3 | 98.3 | The cores were saturated at about 1,000 trades a second, and some ordinary trades were refused |

In the last, the search's own functions took 5 to 8% of a node's time. But it kept its full rate while gross settlement backed off. A node now halves its suggestions, up to three times,
while the ledger's delay is over 160 ms, and such turns keep to the 80 ms of [dated ones](trades-that-fall-due-together.md). What those two changes gain by themselves was not measured.

**At full size the bar was not met.** [A later entry](where-a-wave-strands-value.md) has the cause, and the rules that replaced the order and the saving above. These are three runs of each build, alternately and with new seeds, on a quiet machine of 32 cores that all 155 nodes shared.
The command was `bench --seconds 90 --contracts 2000000 --wave 35000:200000:55000`, in a `quick` build, with 4,000 ordinary trades a second. The checker found nothing.

| | within 55 s | p99 of ordinary trades over the whole run | their p99.9 |
| --- | --- | --- | --- |
| gross, at `bbcc006f` | 84.8, 85.2, 84.5 | 213, 186, 186 ms | 0.4, 0.2, 0.2 s |
| with `--netting`, at `b3b19be1` | 95.3, 94.6, 95.1 | 273, 379, 262 ms | 3.8, 8.3, 0.5 s |

The second run with netting refused 26 trades for overload, and at least one of those was an ordinary one. The long tail was not traced. A million has not been run.

The value levelled off after 20 s, so the loss is stranded trades and not throughput. My guess is that the saving ends after 15 s, while gross settlement still fills the machine and the search is slowed.
A longer saving and a higher floor under the search are the next things to try. In the second model a quarter of the open proposals cost 0.8 points.
