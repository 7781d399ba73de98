# An unwoken claim has no place, so its rank waits as one

**A stopped claim is summed with those that the same bars stop, and counts from the offset at which the last of them is lifted. Until it has been woken, every spender of its rank counts as the last of that rank. The upgrade's leftovers are listed by the node, and never walked by the core.**

## The problem

[A lifted bar wakes its own list](a-lifted-bar-wakes-its-own-list.md) a page at a time, and votes go on meanwhile. Three rounds of tests each broke what stood in for the unwoken rows. The lists were never at fault. Three guesses were.

| the guess | bugs | why it cannot hold |
| --- | --- | --- |
| An unwoken claim can be kept from its rank, like any higher one | 12650, [12900](bugs/12900-a-small-later-payment-takes-the-cash-when-an-account-opens.md) | Below high, one that is short is passed over. Keeping *some* of a rank's needs from it makes the large ones short and not the small, so any sum between nothing and all reorders the rank |
| A claim goes on when a list that it is in is being woken | 12651, [12904](bugs/12904-a-payment-under-two-bars-keeps-its-cash.md) | That is a fact about our bookkeeping. Whether it goes on is a fact about its bars |
| The core can find what format 7 had stopped when it first needs to | 12654, [12902](bugs/12902-the-first-lifting-after-the-upgrade-stops-every-low-payment.md), [12903](bugs/12903-after-the-upgrade-a-later-payment-passes-a-suspended-one.md) | It then pays at the worst moment, however long the node has had to prepare, and only a wait of all ranks is safe meanwhile |

## The design

1. **All or nothing.** A spender of a rank with unwoken claims on its account counts as that rank's last: it goes only if the funds cover the whole rank. The order then makes no difference, or else all stand in the waitlist, which has the order, until the last is woken. For a normal spender this is the rule that low ones always had, so it is one line in `last_of`. High ones are never passed over, so for them a sum is right.
2. **By the bars themselves.** A vote asks of each of the account's groups whether any of its bars stands. The table of bars that are being woken is gone.
3. **Claims first.** A bar has one list for claims and one for the rest, which take turns. So held and unmatched instructions make nobody wait.
4. **The node lists the leftovers.** After the upgrade the scheduler reads the book, 4,096 rows every 50 ms, asks for a look at each stopped row that is in no list, and then tells the core. Only a lifting before that word stops payments, and then it stops all ranks. The core's walk at the first lifting is gone, and so is its reading of all of `DORMANT` at each lifting.

## The options

They were weighed by reading. Only the chosen one was built.

| option | verdict |
| --- | --- |
| Leave stopped claims in the live sums and among the contenders, and subtract those whose bars stand | No waking would be needed for the ranks. But the tree of high priorities would need a twin for each set of bars, and a vote would have to pass any number of stopped contenders |
| Wake in the order of the waitlists | That needs a sorted index, whose scan crosses tombstones, and a claim on two accounts has two places |
| Stop the account until its list is woken, whatever it holds | It needs no sums. But 40,000 claims for tomorrow would stop today's payments for 6 s |
| Have the scheduler wake lists too, since the sums no longer depend on who wakes | It would delete the lists. But an opening would wait for a lap of the rescan, which was 10603, and spend the member's quota, which was 12653 |
| Walk the book in the background from the upgrade on | It is ten lines. But the core may not bound a page by tombstones or wait for the scout, which were 10604 and 10606, and every member would meet that at once |

The hope was that a better design would be shorter. It is not: the node's listing costs what the core's walk had saved.

## What it costs

- An ordinary trade reads and writes nothing more. Each test of `context.is_waking()` is of two fields.
- An account that cannot cover a rank pays nothing of that rank while its claims are woken, which is 1 s for each 6,400 claims in the list. Meanwhile those show `KIND_FUNDS`.
- Low ones have no sum, so the sum of all contenders stands in. It counts the normal ones twice and those that are not yet due, so a low payment may wait out a list of low ones although it need not.
- An account has at most 64 groups, so that a vote reads a bounded number of rows. Further claims share one, which counts while any list is being woken.
- Each member sends one notice after the upgrade. If a bar is lifted before that, its instructed payments wait for the rest of its listing.
- Once all are woken, the order within a rank is the usual one, with its usual limit: an earlier payment whose other sides are not ready is passed after 1.5 s.

## How it is tested

`whatever_is_stopped_and_however_it_is_woken_the_funds_go_by_rank_and_age` draws 120 books, with pages of two: the bar, the ranks, the amounts, the order of waking, the coordinators, whether releases are out, a second bar, and a twin that takes over. It compares what settles with a model of ten lines. The old design passes it too, since 12900 needs a narrow case, which has a test of its own.
The seeded simulator's witness now demands that no normal payment settles beside an unwoken one of its rank, unless the funds cover all. No seed has been seen to fail that without the fix.

On real processes, with twins, 3,000 payments of one rank were woken in the reverse of their age, with cash for half. Every tenth was looked at. The machine had five to seven times as many runnable threads as cores.

| case | runs in exact order | the others |
| --- | --- | --- |
| an opening | 3 of 5 | one or two groups of a hundred were passed. Those runs were the slowest, so a turn's quarter of a second had probably run out. That was not traced |
| the same, and one twin is killed | 1 of 3 | two or three groups were passed |
| no bar, and the cash comes later (with and without the kill) | 5 of 5 | |
| from format 7, and the member misses both the upgrade and a suspension's end | 1 of 1 | |
| all releases are out, and another node coordinates | 0 of 2 | most of the cash went to the latest. Format 7 passed earlier ones too |

The last case is the usual limit. The coordinator attempts in its own order, over several seconds, so the earliest payments' other sides are not ready within their quarter of a second. Waiting for them for longer would let any counterparty that is away stop the account.
