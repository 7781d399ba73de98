# Checking one life cycle from the outside

[The independent check](../the-outside-check.md) knew an instruction's attempts from the updates of `ID~1`, `ID~2` and so on. Since `f6eb1ef` an attempt
that aborts makes no update. This entry is by somebody who has read the documents and `proto/`, and no source.

## The problem

Ten rules judged those updates: that attempts never overlap, end by their deadline, and abort only for a true cause. H3 also needed them
to explain why some *other* trade had waited. With the updates gone, all of these would have gone on holding, with nothing to judge.

| option | | |
| --- | --- | --- |
| Judge only what the stream shows | argued | It shows that an instruction was in flight, but not why an attempt aborted. The rules would have become weaker |
| Use the statuses that clients happen to read | argued | They are a sample, so a missed attempt would look like a needless `CONTENDED` |
| **Ask every side and coordinator for its attempts at the end** | built at `1e052df` | A few thousand calls, and the old rules keep their cases |

Two more things had depended on the old ids or the old design.

- **Whether an id settled by instructions or under mandates** was plain from the `~`. The check now reads the receipt's `instructed`.
- **The plot that made attempts abort**, two instructions that wait for one fortune, should no longer do so, since a node now releases no more than new funds cover.
  A new client has the funds leave between the release and the coordination. Two long runs then had 84 and 108 attempts postponed.

## What was wrong with the check

| what failed | why it was wrong | what stands in its place |
| --- | --- | --- |
| I9, in 5 cases of 90 | Its first draft wanted `REFUSED` for every call of a party whose instruction had expired. A `Coordinate` without a settle-by time said `PENDING`. No page calls that an instruction, or says what it answers | That one answer is let pass, and I3 holds that nothing settles. It would be kinder of the node to refuse at once |
| I16's forgery, once | It invented one postponed attempt, inside the real attempt's own reservation, which the rule took for a cause | It invents one before each attempt that settled. The rule is unchanged |
| Two runs at `9fd0144`, which crashed | The episode that damages backups flipped a bit in every file. An interrupted upload had left an empty `.part#1`, which was still there three minutes later | It passes over empty files. No rule, limit or seed changed |

I10 first followed a table by which `GetTrade` said `REFUSED` to a side whose instruction had ended, and held. The authors' simulator then found that a later trade
could abort under that id, which gave the side two outcomes, and `c94ab3c` changed the table. **This check had missed that**, since it held the node to the page.

To run it again: `checks/promises/check BINARY 1 0 short`. The results are in [the record of the outside check](review-promises-through-format-4.md).
