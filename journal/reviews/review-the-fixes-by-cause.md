# Trying to break the fixes by cause

A model that had written none of them tried five of format 7's fixes on real processes, as a bank's programmer would. It found two wrong answers, both in the cancellation that closes its id, and one outdated sentence. It found no loss.

This is a model-run test. It used a debug build of `91e6b289`, with four sequencers, two mediators and four or five members, one of which had twins. They shared four cores with other work.
**It is shorter than the 20 minutes for each cause that were asked for.** Reading, writing and running took 17 minutes for all five together, on two clusters at a time. The times below are those of the clusters.

## What it found

| bug | what happened | now |
| --- | --- | --- |
| [7100](../bugs/7100-a-cancellation-was-unknown-behind-a-trade-that-settled.md) | A coordinator's cancellation was told that it had come first, and the trade committed | fixed |
| [7101](../bugs/7101-a-refused-instruction-kept-a-cancellation-from-closing-the-id.md) | After a refused instruction, a coordinator's cancellation closed nothing | fixed |
| | The page on offers still said that a day's old and new openings match. Two such offers stay unmatched, as [was decided](../a-date-is-stored-as-a-date.md) | deleted |

## What it tried

| cause | time | tries | result |
| --- | --- | --- | --- |
| [Changes](../judging-a-change.md) | 4 min | 4,810 holds, releases, priorities and deadlines of instructions and offers, by `as_of` or `if_revision`. Each went to both twins at once, and was followed by two old requests. A twin was paused or killed every few seconds. A date as a deadline was repeated after its day had moved or gone | Each stood until the next |
| A cancellation closes its id | 1 min | 36 cancellations that crossed an instruction, a coordination or an offer at the other twin, half of them while that was paused. 240 pairs of offers that raced two or three cancellations. Closed ids after a restart | 7100 and 7101 |
| [A mandate's count](../a-mandates-count.md) | 15 s | Late copies of a grant and of a renewal, with and without an id or an expiry. A total that was left out and given again. Grants and renewals beside trades in flight, after a lapse, and at a twin that was paused over a revocation | Only a renewal or a lapse refilled a total |
| [Logged coordinations](../pending-means-sequenced.md) | 6 min | 1,638 trades whose sides, two coordinations and sometimes a cancellation came in any order, close to their expiry, while twins, a side and sequencers were paused or killed. `PENDING` followed by the death of one twin or both. Corrections of the sides | 7100 four times. Every other answer agreed with the outcome |
| [Sides' records](../one-record-for-each-side.md) | 40 s | Latecomers to a side or a coordinator that had expired, across a restart. Eleven amendments while the others were down. Legs in another order, doubled, or with another memo | As documented |
| [Dates and spans](../a-date-is-stored-as-a-date.md) | 2 min | 35 trades whose deadline was a date, the same moment as an offset, or amended from one to the other, over an extension that two nodes missed. Openings that moved or were dropped. One party with both kinds in its two roles. Spans at both twins at once | Dates followed, and offsets stayed |
| [A date that has begun](../a-date-that-has-begun-keeps-its-statement.md) | 90 s | Ten lists that dropped, restored, shortened, extended or lifted days, beside 266 payments and 12 failing trades of three sides. A side was paused over a close. Local times that the clocks skip or repeat | Twelve statements stayed the same. Each payment and each expiry was on one day |
| [Priorities](../priorities-by-sums.md) | 3 min | A low payment behind a normal one that was then cancelled, held, lowered, expired, suspended or put outside its hours, by each party that can. A low one that had been released first. A low offer in parts. 1,200 of each with cash for half, while a twin was killed | No low one took a normal one's funds |
| [The gateway's note and date code](../the-ledger-keeps-what-the-gateway-needs.md) | 10 s | After a lost state, true repeats and those with another type, common id or date. Dated and undated deals with the same terms | Each was told apart, and confirmed as instructed |
| [Its reports](../iso-reports-of-every-trade.md) | 80 s | Eleven shapes of trade, a netted pair and an offer in parts, while the gateway was killed three times. Open, held, unmatched and future instructions at a close | Confirmations added up to the balances, a new state repeated them alike, and 125 messages passed ISO's schemas |

Two things surprised it, and are as the manual says. A hold by a coordinator that is no side does not free the payer's funds for its low payments, since the payer's node is not told of it.
And a grant without an expiry that arrives just after its mandate has lapsed makes a new one, with a new count.

## What it did not try

It used raw HTTP, the command line and the gateway, and none of the three libraries. It tried no upgrade, no `resume-log`, no lost disk, no overload, no book above 2,400 instructions, and no allegement beyond the allowance.
Its scripts were not kept. The two bugs have tests in simulated time.
