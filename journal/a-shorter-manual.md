# A shorter manual

**The manual has what its reader acts on, once. The exact rules of a design stand in its journal entry, and fields and options stand where they are defined.**

## The problem

The manual had 79,000 words, against a budget of 45,000. Nearly every fix had added a sentence for its own corner, so the page on recovery had 10,500 words, and the last step after a disaster was a
paragraph of special cases. Earlier cuts had saved words by dropping subjects and reasons, which left sentences that only their author could read.

## The options

| option | verdict |
| --- | --- |
| Tighten every sentence (argued). | The sentences were already too tight. There were too many facts on a page, and not too many words for a fact. |
| Move whole pages out of `docs/` (argued). | That would meet the count, and leave the reader the same text in a worse place. |
| Merge the small pages (argued). | It saves only their first lines, and a page for each task is easier to find. Over a hundred links from the journal and the checks also name pages and headings. |
| **Rewrite each page for its reader's task, and give every other fact one home (done).** | Chosen. All pages, and most headings, keep their names. |

## Where things went

| what | its home |
| --- | --- |
| What several pages said, such as the steps after a theft, or who vouches for a log | One page, to which the others link |
| Fields of calls, options of `bench`, the lesser fields of its report, and the simulator's kinds of seed | `ledger.proto`, `--help`, `report.rs` and `scenario.rs`, which already explained them |
| Exact rules on which no user acts, such as [the signs of a snapshot](prefix-rule.md#the-signs-of-a-snapshot), [forks](old-disks.md#after-a-fork) and [when a deadline is blamed on overload](reporting-overload-in-time.md#the-rule-in-full) | The entry of that decision. About 5,000 words moved, with the next row |
| Figures of past runs, and the look-up of advisories | The entry of that run or review |
| Constants of timers and buffers that no setting changes, and the corner cases of single fixes | The code, and the entry of that bug |

| page | words before | after |
| --- | --- | --- |
| recovery.md | 10,500 | 3,300 |
| protocol.md | 5,500 | 2,200 |
| SECURITY.md | 5,000 | 2,100 |
| measuring.md | 4,600 | 1,700 |
| api.md | 4,500 | 2,700 |
| governance.md | 4,400 | 2,000 |
| instructions.md | 3,500 | 1,600 |
| errors.md | 3,300 | 2,800 |
| runbook.md | 3,100 | 1,800 |

The count is that of `wc -w`, to which each bar of a table is a word. Of these, the list of errors shrank least, because a test holds it to every code and to the API's own advice.

## What trying the commands found

We ran the pages' commands in a folder outside the checkout, on one machine and on bundles with a loopback address each.

- The example consortium [kept a backlog of 1 GiB](bugs/1510-the-example-kept-a-small-backlog.md), and so does an upgraded ledger.
- `import --consent` could not be repeated once its rows had been imported.
- The examples of netting, quotas, import, statements and the directory named members, paths, dates or an ISIN that a new user does not have. The one for adding a sequencer used a port that was taken,
  and the Python one aborted for want of a mandate. Two examples that we had just written took a party for a member. The README and the quickstart, which a test runs, were right.
- No page said how to restart one node, or showed a lot or a redemption.

## What we got wrong

The first draft came to 37,400 words, and had dropped facts that users need, such as the codes that a library gives after a doubtful try, and which proposals conflict. Comparing the names in
backticks before and after found further ones. It cannot find a lost rule that has no name, so [a second reading](reviews/review-the-shorter-manual.md) compared the pages, and gave those a home.
