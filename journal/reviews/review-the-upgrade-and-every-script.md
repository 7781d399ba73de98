# The upgrade to format 7, and every reproduction

The upgrade held with the released binaries of formats 4, 5 and 6. Ten scripts were outdated, and 4496 failed once for a cause that is not known. One step was missing from the changelog, and one stall had become quadratic.

These are model-run tests of a `quick` build of `6c8389d8`, on eight cores of a machine at a load of 130 to 200. So the times are upper bounds.

## The scripts

456 of the 472 ran in one pass, six to eight at a time, and 445 held at the first try. The rest of those could not set up, and none was broken. Each has held since:

| script | what happened | what it does now |
| --- | --- | --- |
| 292 | Its cancellations came too late to be judged | It moves them to the last moment at which they still win. It judged 324 answers, and needs 20 |
| 2306 | It wanted `PENDING` for a trade that the log did not have, which is no longer said | It reads the answer after the fault, repeats the call if told to, and demands that the trade settles exactly once |
| 2601 | A broken pipe, while 200 connections booked instructions | The same. That also happened once with format 6, and was not traced |
| 3020 | A statement has two more columns | It reads by heading |
| 3022, 4482 | The harness held a connection open for 60 s, while it waited for accounts that nobody could reopen | It waits before it connects, and only for nodes |
| 3400 | A raw release lacked its revision | It gives one |
| 3402 | It traded under format 5 with the new build | The release makes the offers |
| 3624 | The console now asks before an amendment | It answers |
| 3640 | The first replacement ended the halt, so the second move was an ordinary one. Format 6 does the same | A third sequencer restarts, so both moves are made in the halt |
| 4041 | It ran one node of the new build among old ones, which have no link with it | All nodes change, and change back |

The mended scripts were not run against builds that still have their bugs.

2000, 941, 5000, 5003 and 5004 then held once each, and 5002 is below. 980 to 987, 990 and 991 were left out.
942 and 8201 each held 20 times of 20 on each of three builds, and are now in `steady.txt`.

Sixty scripts ran twice more: those of the known issues of `1d234e7d`, and of 5050 to 5103. All held three times running, but for these:

- **4497** could not set up once. A member had proved more of the log between two `resume-log` commands, so the second rightly refused. The scripts now follow that.
- **4496 was broken once.** Both nodes had come back, and a trade had committed. But the wait for a backup of that trade ran out after 30 s, and by the times that was at the restored member. Its logs were not kept.
  The overload of 5003 had run on the same cores shortly before. It then held 69 times of 69, and reading the backups' loop found no cause.

At `cc84e3ab` all ran once more, twenty at a time, and 468 held. 9301 failed as expected, and 985 could not make enough log. 941, 990 and 991 were stopped before they ended.
**009 was broken,** which led to [taking a fix out](../bugs/9801-a-deleted-kept-object-raised-no-alarm.md).

## The upgrade

Each run had a machine for each sequencer and each of four members, as loopback addresses. The members ran under `run --previous` from the start, and nobody touched them.
One had 100,000 open offers, or instructions under format 4. The first upgrade was called off, and the second was made. The oldest offer then settled, and the balances were exact. The driver was a throwaway.

| from | sequencers | put back: stop to commit | upgraded: stop to commit | of which after the order | slowest payment in the next 10 s |
| --- | --- | --- | --- | --- | --- |
| 6 | 4 | 2.9 s | 3.8 s | 0.8 s | 0.5 s |
| 6 | 4 | 2.7 s | 2.7 s | 0.6 s | 1.3 s |
| 6 | 3 | 2.0 s | 4.4 s | 1.2 s | 1.0 s |
| 5 | 4 | 3.2 s | 17.4 s | 15.2 s | 0.5 s |
| 4 | 3 | 2.4 s | 5.3 s | 3.0 s | 4.9 s |

Late members, old backups and a halted ledger are among the tests `upgrade`, on the clusters that the three releases saved. Those and `formats` passed at the commit that fixed 9903, but for its rebase.

## The programs of `1d234e7d`

Each ran against a ledger that format 6 had founded, after its upgrade.

| program | result |
| --- | --- |
| The command line | 37 commands worked: offers, amendments, mandates, trades, instructions and the reads |
| Receipts | Both builds verified four, from before and after and exported by either, with three exports of the keys |
| The feed and two gateways | They ran through the stop. An instruction from before it, one from within it and one from after it were each confirmed once, and the feed's balances were right. Five runs |
| Java | Its example, and all 45 of its tests |
| Python | `settle.py`, and 54 of its 57 tests. Two demand that it knows every call and value of the node. The third refills a mandate by granting it again, for which the changelog has `renew` |
| Python's `dated.py` | It is refused, since it closes future dates. The changelog has `for_tests` |

**Another bank can stop the old Rust programs.** After a counterparty had paid from a sub-account, `updates` failed with `INTERNAL`, and the feed and the gateway tried again for ever. They cannot parse `b/sub` as a party.
The new ones went on from the same database and folder, and missed nothing. A coupon, a freeze and a maturity did the old ones no harm. A node is not told which release calls it, so the changelog has the step.

## Large books

The script of [5002](../bugs/5002-a-wiped-node-stalled-over-its-open-instructions.md) had never been run to its end:

| build | until 50 payments had committed | fetched by then, of about 340 MiB | `ready` while over 3 s behind |
| --- | --- | --- | --- |
| format 6 | 73 s | 367 MiB | 36 s |
| `6c8389d8`, three runs | 23, 22 and 20 s | 85, 97 and 89 MiB | never |

Four stalls stay: 5000, 5001, 9901 and 9902. Each fix changes the offset at which a replica rewrites a row, so none is small. `simulator/tests/large_books.rs` counts the rows of a book of 2,500 that a node reads in each tenth of a second of the log.
Each of the four reads them all at once, and has a control that does not.

Three were timed once or twice with a book of 100,000, while another member paid ten times a second. On this machine a node got about half a core.

| event | longest time without a commit | the node's processor time |
| --- | --- | --- |
| A suspension of as many high priorities ends (9901) | 5.5 s | 6.3 s |
| All expire at the close (9902) | 24.5 and 26.5 s | 13.9 and 14.7 s |
| The close is put off 2 s before it (5000) | 56 and 60 s | 34 and 32 s |

So 100,000 expiries are enough, where we had guessed at several times that. The last row is [9903](../bugs/9903-a-day-moved-at-the-last-minute-took-quadratic-time.md), which the count of rows could not show.
Its fix is shown by a count of scans, and has not been timed: a pair of runs on debug builds was too starved to compare. About a third of the close's profile was in scans and their sorting too, which was not traced.

One more was only read. After the upgrade, the first low priority that asks for some funds goes through all normal ones that waited for them under format 6 (`count_earlier_claims`).
