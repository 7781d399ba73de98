# The promises with events, and the scheduler on helpers

A checker that wrote none of the nodes' code, and is a model, recorded what clients sent and got back while nodes failed under load.
**No answer was wrong, no confirmed data was lost, and each account was paid exactly once. But the outside check did not pass:** the log once went on where the check expects a halt, which is [not traced](#the-outside-check).
So "Last checked" stays as it was.

The runs were of optimised builds of `ef0ec919` and of `d4dbe9be`, which is the last code. Each had eight cores of a busy machine, so they say nothing about speed.

## What was new to check

[The list of promises](../../checks/promises/PROMISES.md) has no rows for these yet.

| promise | made in | a breach would show as |
| --- | --- | --- |
| A coupon pays each account once: its position at `record_at`, times the rate, rounded down | [events](../../docs/integrate/events.md) | Payments that differ from a replay of the issuer's history |
| Nothing is paid before `pay_from`, or after a cancellation. A repeat is safe, and other terms conflict | events | A payment, or an answer that the final list of events contradicts |
| A redemption takes each holding and lot in the trade that pays its price. No transfer commits from maturity on | events | A holding that is left, a wrong price, a late transfer or an early `MATURED` |
| Every participant knows every event, and `due` and `paid` add up | events | Lists that differ, or sums that differ from the history |
| Only owners, the parties of a leg and its issuer learn an account's name | [accounts](../../docs/integrate/accounts.md#who-learns-what) | A name in another node's files or answers, or in the object store |
| After `resume-log`, nothing is debited until owner and issuer reopen, and no event pays until it is announced again | accounts, events | A commit that was requested before those calls |
| `offers book` is safe to run again | [offers](../../docs/integrate/offers.md#many-from-a-file) | A row that is missing, doubled or in conflict |
| Twins agree, a wiped one comes back the same, and a stream has each update once | [guarantees](../../docs/concepts/guarantees.md) | Histories that differ |

## A custodian's work

A new load, which is not kept here, uses the Python library on four sequencers and six members. Three members hold a bond in sub-accounts and nine lots, move it between them, trade it by offers and freeze accounts.
The issuer announces a coupon every few seconds, twice at once, and tries to cancel every third just as it falls due. Every other one is paid from an account that is short of cash until the end. The bond then matures and is redeemed.
Meanwhile nodes of every role are killed, paused, wiped or given old disks. Two banks each book 6,000 offers from a file, while their node is wiped and then killed. In seeds 9101 and 9122 the command was killed too.

| build | seed | sub-accounts | faults (at the issuer) | events | payments | other commits of the issuer | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ef0ec919` | 9101 | 1,500 | 19 (5, which has a twin) | 6 | 7,126 | 6,579 | Held, after one rule was mended |
| `ef0ec919` | 9102 | 1,500 | 18 (4), and `resume-log`. No file was booked | 8 | 10,050 | 834 | Held |
| `ef0ec919` | 9104 | 4,500 | 24 (7) | 8 | 36,012 | 6,383 | Held |
| `d4dbe9be` | 9122 | 1,500 | 17 (5) | 6 | 7,087 | 6,493 | Held |

Its 14 rules also check that cash is conserved, that owners and issuers agree, that each commit is whole, and that no frozen account is debited.
With seeds 9101, 9102 and 9122, they caught each of 19 kinds of forgery, such as a payment that is doubled, dropped, early or a cent too large.

## By the benchmark's own checker

Each is `harbourline bench --participants 12 --contracts 30000 --instruments 100 --replicas 2 --twins 6`, whose streams are hedged over twins. All but 9114 have
`--counterparty --counterparty-cash --settle-within-ms 3000`. **None reported a violation or an unknown outcome.**

| build | `--seed` | further options | trades | committed | faults |
| --- | --- | --- | --- | --- | --- |
| `ef0ec919` | 9111 | `--sequencers 6 --sites 3 --rate 800 --seconds 35 --random-faults` | 28,012 | 19,670 | 9 |
| `ef0ec919` | 9112 | `--sequencers 6 --sites 3 --rate 500 --seconds 30 --offers --random-faults` | 15,332 | 15,004 | 6 |
| `ef0ec919` | 9113 | `--sequencers 4 --rate 12000 --seconds 20` | 240,064 | 7,274 | One of the counterparty's twins wiped, the other paused |
| `ef0ec919` | 9114 | `--sequencers 4 --rate 1500 --seconds 25 --random-faults --audit` | 37,543 | 29,495 | 5 |
| `d4dbe9be` | 9123 | `--sequencers 6 --sites 3 --rate 1000 --seconds 30 --random-faults` | 29,854 | 29,254 | 8 |

Seed 9113 shows the known collapse of goodput beyond capacity (990): 3% committed.

## The outside check

`checks/promises/check BINARY 9121 60` ran once on `d4dbe9be`, beside a full run of CI: 76 episodes and 22,628 trades, of which 13,516 committed. **It exited with 1.** Sixty rules held, and these four did not.

| rule | what showed | cause |
| --- | --- | --- |
| F2 | 16 trades committed in the episode "one note is throttled while only the store could vouch". All three sequencers had restarted on their own disks, and a participant was down. The log was served again within two seconds, where the check expects it to wait for the note | **Not traced.** The sequencers logged 502 for a segment, and the lines that were read have no 503 for the note. So the episode may not have hidden a note that they needed. Or else the store vouched although [not all of its notes were readable](../../docs/operate/recovery.md#who-vouches-for-a-log). The disks were whole, so nothing was lost |
| R4, P1 | 24 answers to `Submit` on an `Exchange` had no legs or contracts | The check is wrong. `quotas.py` sends those with a token that may act and not read, to which [the API](../../docs/integrate/api.md) withholds them. It has not been mended |
| H2 | No breach in six auctions, but the forgery was missed, so it counts as untested | Probably no winning bid was sequenced while the poor one was undecided, which the forgery needs |

## The changed tests

They were read, and not run.

| change | as strict? |
| --- | --- |
| `c3f41562`, the witness of accounts | Yes. It only learnt of an opening that leaves no change, and `9eb27c2a` has replaced that |
| `8795ee63`, a bounded disk | Yes. Within two minutes it asserts what it did. Later pruning must be two minutes old, and something must have been kept apart |
| `458dcb9f`, forged backups | Yes. Only its precondition changed, which is now seen at every sequencer |
| `8dbf8913`, bug 942 | **Not in CI.** The test that was expected to fail now asserts that no backup is found. Only its script shows that the node recovers, and `checks/breaches/steady.txt` does not list that. Run by hand, it held once at `d4dbe9be`, as did that of 8201 |
| `9eb27c2a`, freezing at a resumption | Stricter. The witness no longer excuses a lost first freeze, and the model starts with nothing set. Other tests only gained the step that the manual now asks for |
| `ceff1ea6` and `b9ccebf0`, a coordination under a closed id | Yes. Both still end in `CANCELLED`, and now accept one `Pending` before it |
| `9648f3d6`, turns that come too late | Yes for instructions with time to spare, to which the rule now applies. The assertions are the same |
| `3e6691c3`, who was the leader | Slightly wider. A deposed leader that has not said so counts as either. It checks only the aim of a fault |
| `2ea39134` and `0c9de083` | **No.** One test was eased after it failed, and one was replaced by a unit test. Both were new that day, and [another reading](review-hand-overs-referrals-and-tags.md#what-is-left) has them |
| the audit of verdicts, lost changes, the rights of HTTP calls, statements, the console | Yes, or stricter. `/v1/exchange` left the test of rights, and its own has a line of another party |

## Where the checker was wrong

- It wanted `announced_at` to be the same at every node. The API says that it is when each node learnt of the event. The rule now compares terms and whether the event is cancelled.
- Its first two runs lost their sequencers, and were given up. It had restarted them from short-lived threads, and a node with `--owner` dies with the thread that started it.

## Small findings

`offers book` does not wait out a restart of its node, whatever its `--timeout`. It reports the remaining rows as failed, or `NOT_READY` if the node is still starting, and says to run it again. That was always safe.

## Not covered

- For events: pruned history, a calendar, closed accounts, a payment's hundredth attempt, cut links, three sites, a hostile issuer, ISO 20022 and the feed. Names were searched for in files and answers, and not in memory or traffic.
- That a row which an interrupted `offers book` reports as booked is there before the next run. `/v1/exchange` over HTTP was not used by the new load.
- The outside check's other runs (wide, lost, harsh, governance, upgrade), and any run at full size.
