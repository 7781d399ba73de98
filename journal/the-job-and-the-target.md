# The job and the target

## The job

Settle one delivery-versus-payment trade among three to eight parties: from the moment it is due until it is committed
and readable, with its proceeds spendable, at every party's node. The job, the number and the workload were fixed before
any code was written, so that no version can move the goal to where it happens to stand.
[docs/measuring.md](../docs/develop/measuring.md) has the definitions.

## The number, and why this one

The p99 of that wait, over all fundable trades offered. Each part closes a way to look good without being good.

| choice | what it rules out |
| --- | --- |
| From when the trade is due, open-loop | A slow ledger slowing its own clients, and so being offered less |
| Until the last party can read it | Counting a verdict that a lagging node has not applied |
| Aborted, refused and unfinished count as infinite | Abort storms on the hot holding, or shedding load, improving the figure |
| A retry keeps its first due time | Hiding a wait in several short attempts |
| Fundable comes from the trace | The ledger choosing which trades count |
| p99, not the mean | Hiding the trades that queue behind a paused node |

## The target

The consortium's peak: 4,000 trades a second among 150 participants that hold 50 million contracts, for ten minutes, with
the p99 under 250 ms and 99.9% committed within 1 s, and with every protection on. The highest rate that meets those
bounds is the capacity, which comes second. CPU per trade comes third. The nearest precedent we were given is DTCC's 2018
ledger study, at 6,300 trades a second on 170 nodes.

With 30% of trades on one contract, a ledger that locks whole contracts should abort far more than 1% of fundable trades
at that rate, and so have an infinite p99. That is intended: the number has to show that failure.

## Fundability (`f79c425`)

"Funded under every ordering" hides a subset-sum problem, so we looked for a rule that is cheap and never wrong.

| rule | verdict |
| --- | --- |
| Replay the trace in order | That is one ordering. A ledger that ordered two trades the other way would be blamed for a right answer |
| The opening holding covers the sum of all debits | One unpayable trade makes every other on its position unfundable. With 2% unpayable, the busy positions would all drop out of the p99 |
| The same, without debits above the opening holding | Wrong: such a debit can commit out of proceeds, and starve the others |
| The same, without trades that no ordering can fund | Chosen |

The first three were rejected on paper. The chosen rule starts from no trades, and admits each whose debits fit under the
opening holding plus the credits of those already admitted, and under the instrument's supply. Starting from none
matters: starting from all, two penniless parties could fund each other in a circle. The cap at the supply matters
because money that goes round is counted on each lap. Of rival bids for a lot only the highest weighs on a position, and
no rival is fundable.

The price is a third class, *contingent*, that also takes in a few trades which every ordering would fund. A property
test tries every ordering of 2,000 random traces of up to six trades, and finds neither definite answer contradicted.

## The generator (`f79c425`)

- **Trades first, then holdings sized to pay for them.** Any fixed holding runs dry in a long enough run. The cost is that
  the world depends on the length of the run: 122,000 positions for one minute, with a median of 55 contracts, and 838,000
  for thirty minutes, with a median of 8.
- **An unpayable leg asks for more than exists.** Asking for a little more than the sender holds would be payable out of
  proceeds. The other legs of such a trade are funded, so a ledger that locks them for a moment starves nobody.
- **A holding is its debits plus about four median legs for each contract.** Holdings of twice the debits would make one
  minute of trading consume up to half of all 50 million contracts, which would measure deletion. Played oldest first, a leg
  now consumes 1.6 contracts and creates 2.0, and the live count grows by 5.6% in ten minutes. The largest sweep seen was 462
  contracts, so `peak` does not test a debit that sweeps up 100,000 of them.
- **Shares are dealt from shuffled decks of a hundred**, so a short run has the same mix as a long one.
- **The rate swings through a whole number of periods** of about 20 s, or the mean of a short run would not be the rate.
- **Central banks are never drawn as traders**, or the hot share would be 30% plus chance.
- **Canaries have no common prefix.** Compression would replace `canary-` by a back-reference, and a search of the disk would
  miss the very leak that it is there for.
- **A mistake.** When `--contracts` is too small for new positions, sellers sell what they already hold, and at first they all
  began with the same bond. One bond has one issuer, so no trade reached eight parties. The test for every size caught it, at
  150 participants and 3,000 contracts. Each trader now starts with a different security.

## The checker (`1cb583a`)

It keeps each party's books twice, by the legs that clients sent and by the contracts that nodes showed, and wants them
equal after every commit. It does not predict which contracts a payment picks, since that would copy the ledger's logic
and its mistakes. Its first catch was in the toy ledger that feeds its own tests, which lost track of the change when
two legs paid from one position.

For canaries we did not try Aho-Corasick: 25 million random memos of 32 bytes would need some 700 million states. The
search skips bytes that no memo contains, then asks a bitmap, then a list sorted by hash.

One run each, seed 1, eight threads, on a 32-core machine busy with other work:

| | one minute | thirty minutes |
| --- | --- | --- |
| trades | 240,129 | 7,198,819 |
| generate | 0.6 s | 15 s, 2.8 GB of memory |
| fundability | 0.2 s | 2.8 s |
| write, and read back | 0.7 s, 0.4 s | 13 s, 13 s (3.6 GB) |
| check the toy ledger's record | 1.1 s | 56 s (37 million updates, 19.5 GB with the toy ledger) |
| index the canaries | 0.06 s | 7.6 s |
| search 256 MiB of random bytes, on one thread | 0.04 s | 0.06 s |
| each canary found, on one thread | 0.8 µs | 2.6 µs |
