# Workloads for a national market

`peak` has no central counterparty, no burst that lasts, 600 parties, no gridlock, nobody down and one site. [docs/workloads.md](../docs/develop/workloads.md) has the options that were added.
They are options of `peak`, and not further generators, so that they combine and share its mix. Four sets of old options gave the same bytes as `72e20d23`, and a test pins four digests.
The wave has [an entry of its own](a-wave-with-a-known-optimum.md).

## A counterparty that owns nothing

It cannot buy against payment with no cash, nor sell with no securities, so two plain trades would wait for each other for ever.

| option | verdict |
| --- | --- |
| Both members pay in, and then it pays out | Not built. Neither trade is a delivery against payment |
| The central bank pays the seller, and collects from the buyer | `--counterparty`. It owns nothing, and each trade has three sides. 6,700 bytes were sequenced a trade |
| It has cash, and no securities | `--counterparty-cash`. Two sides, and 5,400 bytes. It is kept because a trace from elsewhere may well look like this |

**Which deliveries count.** By the old rule all were contingent, so a ledger could have dropped them and kept its p99. A mark in the trace would not serve traces from elsewhere.
Comparing a position's total credits and debits ignores deadlines. So one sweep along the trace's clock keeps each position's sure credits less all debits due, and a waiting trade is sure once
that is not negative. A property test compares this with every order of up to five trades, with dates, net funding and netting.

The rule is cautious. If a trace instructs deliveries well ahead of their receipts, a busy position may never be in balance, and some order could starve any one delivery.
Those stay contingent, so the report gives their waits too. `wait_ms` keeps its meaning, and so has the receipts alone.

## Finding bursts

A mark would again fail on traces from elsewhere, and would change the bytes of `--burst`. A threshold over the median rate fails when the burst is half of the run, and `peak` itself swings by a factor of three.
So the report looks for steps between adjacent half seconds. The price is that a burst under three quarters of the load beneath it is not found.

A burst's drain ends with its last commit or abort, and not with its last trade's deadline. Otherwise one refusal would excuse the next 30 s of the run.

## Members that are down

A `kill` for the length of the trace was the first idea. Reading the driver showed three flaws: no other fault would have a calm time to be compared with, a node that stood still would be excused for as long as
it lasted, and the members could return in time to rescue a slow recovery. So it is a field of the participant. `72e20d23` ignores that field, so a comparison with it needs the `kill`.

The first version let a fault on a site, or on `all`, strike such members too. A `cut` then waited for one to recover, and failed the run, and a `kill` would have started it again.
One run with all of the options together found that. Faults now pass over them.

## Width

Two things in the driver would not have scaled, and were found by reading. It reserved room for 4,096 mandates for each party, and with `--cluster` it searched a list for each party and instrument.

These are of the generator alone, in the development profile, on a shared machine. The CPU includes writing the world's lines.

| options | trades | holdings | CPU, s | memory, MiB |
| --- | --- | --- | --- | --- |
| `--rate 10000` | 600,000 | 222,000 | 2.6 | 38 |
| the same, with 500 participants, 100,000 parties, a million instruments and 100 million contracts | 600,000 | 2.1 million | 10 | 424 |
| the same for ten minutes | 6 million | 7.5 million | 48 | 869 |
| `--seconds 360 --wave 300000:1000000` | 2.4 million | 545,000 | 7.1 | 85 |
| `--counterparty --rate 20000` for ten minutes, with bursts of 400,000 and 200,000 | 12.6 million | 641,000 | 21 | 72 |

In a wide market most sales open a holding, so memory does grow with the run, until the holdings are half of the contracts. A lower cap would freeze the tail.

## What the ledger does on them

The nodes were in effect those of `72e20d23`, in the development profile. **The machine was shared**: each cluster had three cores, which others' builds used too, at a load average of 20 to 250.
Each row is one run. They show that the workloads run and how the ledger behaves, and are no baseline for speed. Every guarantee held in each of these runs.
Unless a row says otherwise, the options were `--participants 6 --contracts 20000 --rate 200 --seconds 20`.

| further options | result |
| --- | --- |
| none | p99 129 ms |
| `--counterparty --counterparty-cash` | p99 217 ms for receipts, and 406 ms for deliveries |
| `--counterparty` | p99 324 ms for receipts, and **6.8 s** for deliveries |
| `--counterparty --down 2 --burst 4000:600/s:3000 --burst 13000:2000`, at a calmer time | The bursts were final after 5.1 and 3.4 s. Outside them the p99 was 82 ms for receipts and 215 ms for deliveries. With them it was 2.7 and 3.9 s. No funded trade was lost |
| `--parties 3000 --instruments 100000` | p99 189 ms |
| `--wave 10000:4000:20000` | 75.5% of the best value, the last after 5.8 s |
| `--wave 80000:30000`, with 100 other trades a second | 55.9% within 60 s, where gross settlement without a time limit reaches about 86%. Some 1,900 trades that the closing balances could pay for ran out of time |
| `--wave 260000:200000:150000`, with 50 other trades a second | 1.0% of the best value settled within 60 s, and 6.8% in all. That was 39% of the wave's trades, since the smallest go first |
| `--down 2 --sites 3 --fault 12000:kill:site/leader:4000` | The site was ready 1.0 s after the fault's end. 105 trades timed out |
| The same with `--sequencers 6 --replicas 2` and a loss of 6 s, on later nodes that allow six | The site was ready after 1.3 s. 119 trades timed out. Of those due during the loss that needed no lost member, all committed |
| 3 participants, 3,000 parties and a million instruments, on release nodes of `72e20d23` with `--cluster` | The nodes were up after a minute and a half. The p99 was 153 ms. The driver took 2.5 GiB, probably since each of its clients holds the whole directory |

With a million instruments, six participants in the development profile were not ready in time, and `bench` gave up after three minutes (bug 993).
Neither 100,000 parties nor a wave of a million has been replayed.

The slow deliveries and waves came when the median trade took over 100 ms. A node paces a funded backlog by whether trades are decided within 120 ms, which is the likely cause. That was not confirmed.

In the largest wave, 93,504 trades ran out of time although their parties had held enough for the last 10 s. All but 11 said `OVERLOADED_UNTIL_DEADLINE`. Those said `EXPIRED`, which looks like bug 941 or 957.
The run had `--seed 31 --contracts 300000 --seconds 330`, and the cause was not traced.

`turned_away_share` counts a trade that is refused at its expiry, so it is at least 2% with `--counterparty`.
