# A wave with a known optimum

## The problem

Netting is to be judged by the value that it settles, as a share of the best possible. Choosing the best set of trades is NP-hard, and the waves have
200,000 and a million of them. The ledger must have no say in the answer.

## The options

| option | verdict |
| --- | --- |
| Draw a wave at random, and call a solver | Not built. `bench` would depend on a solver, and at a million variables would get a bound and not the optimum |
| Many small islands, each solved by brute force | Not built. The optimum is exact, but no cash account is shared, and a busy dealer's one account is what makes real gridlock hard |
| Fund every party exactly net, and add fails | Not built. The best set is then everything that can settle at all, so no choice is ever wrong, and the order of gross settlement goes unmeasured |
| **Plant a solution together with a dual certificate** | Chosen. One connected market with Zipf's law, an exact optimum, wrong choices that lose value, and linear time |

## The construction

Each dealer has a tier of 0, 1 or 2, which is the dual price of its cash. A trade's *drop* is its buyer's tier less its seller's. The planted trades have a drop of 0 or 1, and
rivals a drop of 1 or 2. Each dealer gets the cash that the planted trades need net. Whenever a dealer above tier 0 would be left with cash, it buys from the tier below, so it ends with none.

Any set's value is `Σ cost × (1 − drop) + Σ tier × net payment`. The planted set has every positive term of the first sum and no negative one. It also makes each net payment in the
second as large as that dealer's cash allows. So nothing beats it, even with fractions of trades. Fails sell a security that no dealer holds, always to a dealer of a later rank.
Without that order, two fails could form a ring and settle net.

Two tiers would have been simpler, but then every rival is a tie in the linear programme. With three, a rival with a drop of 2 loses at least its own value.
Rivals are 5% of the trades, and most have a drop of 1. They were kept that few so that a ledger which settles gross first, and cannot tell them apart, is not barred from 97% by them alone.
That is an argument: no netting has been run on this wave.

## How it was checked

A test tries every subset of 300 waves of about 13 trades among nine dealers. Each time the best value was the planted one. The test also requires that in over a third of them some wrong
choice loses value. Its first form tried only one wrong choice in each wave, which was often a fail, and found 76. No outside solver was run on a large wave.

A script outside the repository settled one wave of 200,000 among 600 dealers gross, by repeated passes with no time limit (`--seed 1 --rate 1 --wave 50000:200000`).
Its cash was 17.2% of what was due, and its best value 92.4%.

| order of the passes | share of the best value |
| --- | --- |
| as instructed | 84.1% |
| smallest first | 83.1% |
| largest first | 83.5% |

So no simple order of gross settlement comes near 97%. [What the ledger does](workloads-for-a-national-market.md#what-the-ledger-does-on-them) is in the entry on all of the workloads.

## Why the cash comes last

A million instructions at one instant would measure admission, since the driver gives a send up after 15 s. So the instructions come evenly to dealers that have no cash, and a lender then pays in.

The optimum is a field of each trade, and not a line with a total. Older versions ignore unknown fields and refuse unknown lines, and anybody can check from the file that the marked set is feasible.
