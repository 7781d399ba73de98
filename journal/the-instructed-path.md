# What an instructed trade costs, beside its bytes

**A central counterparty's delivery takes one round of the log less. The messages' cryptography and encoding are only about 6% of a trade's CPU, so little more is to be had there.**

## The problem

At the peak an instructed trade had a p99 of 75 ms, where the mix had 30. The target has one counterparty coordinate 20,000 a second, and half of those are deliveries that wait for a receipt.
[Fewer bytes](compact-messages.md) came first. All figures here are from four cores of a machine whose load was three to ten times its size. Trust the counts and the ratios.

## Where the time goes

`cargo run --profile quick -p harbourline-seal --example messages 32 instructed` plays 150 nodes on one thread, with cold caches. A trade has four sides, four legs and about six recipients.
The roofline is an estimate. It counts only the primitives, at 0.12 µs for a block of a hash, 0.5 for an encryption and 11 for a signature.

| stage | µs a trade | roofline |
| --- | --- | --- |
| all sides contribute | 37 | 10 |
| the coordinator checks the contributions | 8 | 2 |
| it assembles | 9 | 1 |
| it encrypts | 11 | 4 |
| it opens its own view, and vouches | 12 | 5 |
| all recipients open | 62 | 23 |
| they vote, and read the verdict | 12 | 9 |
| the mediator | 29 | 22 |

That is 180 µs of the 3,200 that a trade takes on 150 participants. The profile is flat. Hashing is 15% of it, and the next largest items are look-ups in the directory and among the pair keys, which miss the cache.
On a counterparty's real node at 1,000 trades a second, assembling was 8% of the time, its own instructions 3%, and opening notices and views 6%. Filing notices and reading rows took more.
I had expected the cryptography to be the cost, and it is not.

## What was built

### A delivery goes out at its turn (`8aa90d63`)

When a receipt brought the funds, the counterparty's node logged a release to itself, read it back, filed it, and only then assembled the request. A release carries a side's legs to the coordinator, and this side is the coordinator.
So when its turn comes and all other sides have released, the node now puts its own legs straight into the request. If a node that it needs is silent, or admission control turns the request away, or the sides do not fit, it releases as before.
No vote, row or form changes. An instruction with a date, a hold or a priority still releases, since that is how a twin learns that the funds are promised.

`bench --participants 12 --contracts 50000 --rate 200 --seconds 8 --counterparty --settle-within-ms 3000`, with one development build in which the change could be switched off, timed alternately:

| seed | bytes, without | with | median of receipts and of deliveries in ms, without | with |
| --- | --- | --- | --- | --- |
| 9101 | 4,110 | 3,889 | 26, 47 | 19, 30 |
| 9102 | 4,151 | 3,892 | 39, 72 | 43, 67 |
| 9103 | 4,270 | 3,912 | 105, 207 | 49, 74 |

A delivery took 1.8 to 2.0 times as long as a receipt, and now takes 1.5 to 1.6 times. The CPU did not fall: it was 9.8, 9.8 and 11.3 ms a trade without, and 9.7, 10.5 and 12.1 with. At this rate it is mostly waking up.

### The mediator looks only at new votes (`bf181307`)

At each turn it counted every previewed vote that was not yet committed, which grows with the rate times the round trip. It now keeps a set of the requests that have had a vote since.
It also signs a large batch of early verdicts on several threads, as it did the others.
With rounds of 400 trades on one thread, five pairs of runs gave 24, 26, 25, 30 and 32 µs a trade before, and 25, 20, 22, 26 and 28 after. Stages that had not changed differed by nearly half as much, so the gain is perhaps 2 µs. The gain from more threads was not measured.

### One key exchange for a pair (`d7d295cd`)

A link between two sides is under their nodes' first keys, which took an exchange of its own even where neither had rotated. That saves one exchange at each end of each pair of members after a start, and nothing later.

## What was considered and left

| idea | why not |
| --- | --- |
| Send no allegement when every side has instructed. | None is sent. One falls due only after half a second. |
| The coordinator vouches without opening its own view. | It would save at most 12 µs. But each contribution is checked alone and when it is filed. Only the opening shows that they fit together and that their keys still count, and a node that does not recognise its own attempt [repeats it](bugs/407-costly-repeats.md). |
| The mediator keeps previewed votes, and does not decrypt them again. | It would have to keep each envelope to compare it, which costs about as much as it saves. |
| A coordinator that is a funded side logs no release either. | It saves no round, and perhaps 400 bytes. The core finds sides that do not fit by comparing all contributions, and would need another way. |
| One record for a coordinator's instruction and its coordination. | They are two calls with two tags, and a submission has one tag. It needs a call that does both. |
| A side is not woken for its own notice, since the request follows within milliseconds. | This is the most promising, at an estimated two or three of the eleven times that a trade wakes a participant. It delays the answer to `Instruct`, and needs a quiet machine to judge. It was not measured. |
