# Suspending without splitting a trade

**A suspension is read once for each trade, as of its request's timestamp. Confirmers enforce it for a party or an instrument, and the mediator for a member.**
Only this was built, at `20337fd`, and the rivals were argued.

## The problem

Until now the registry only grew, and so gave the same answers at a trade's commit as at its request. A suspension is the first change that takes something away.

| when it bites | |
| --- | --- |
| At the commit | A stricter freeze, but it splits trades. A node that holds only the cash leg cannot know that the bond was suspended, and would apply the commit that the others refuse |
| At the verdict, by the mediator | Atomic, but the mediator must not learn which parties and instruments a trade has |
| **At the request** | Every confirmer has read the same changes by then, and its answer is an ordinary vote. A commit may follow a suspension by one decision timeout |

| how a member is stopped | |
| --- | --- |
| The sequencer hangs up on it | Its votes on trades in flight are lost, it falls behind, and it holds up pruning. Each new trade with it waits for a timeout |
| The sequencer drops its new work | The sender chooses the class of an envelope, and others could still trade with it |
| Confirmers reject | A hostile member that hosts both sides and the issuer has no honest confirmer |
| **The mediator aborts** | It knows the members of every request, and answers before any vote |

An instruction that waits would have used up its 100 attempts in about 46 minutes, at the longest pause of 30 s. So a side does not release its legs while it knows them to be suspended.

While nothing has ever been suspended, a confirmer pays for two tests of an empty map, and the mediator for one look at an often empty map for each recipient. We did not measure them.

## What checked it

The simulator suspends and restores at random among its faults, and a witness holds each outcome against what the true log had suspended at its request.
With the mediator's check taken out, the seeds and the tests on the stage failed, and without the hold on releases an instruction failed as `SUSPENDED`. That patch was not kept.

All of 2,000 seeds passed, with 6,765 suspensions. Of their trades, 9,808 aborted as `SUSPENDED`. Parties were shown a commit 2,115 times after a suspension had overtaken it in flight, counting each showing.

## What is left

An instruction that waits out a suspension shows only that it is pending. Its owner must look at the registry to see why.

```sh
cargo test --workspace --test council suspension
cargo test --workspace --test seeds no_suspension
harbourline simulate --first-seed 31000000000 --seeds 2000
```
