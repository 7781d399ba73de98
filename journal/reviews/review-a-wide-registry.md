# A second reading of the import, the large registry and large answers

It covered the reader of CSV, repeated consent, the registry's pieces in the archive, the base that is written in slices, the seek in a block, large answers, and a governor's skimming.
The CSV was tried on a running cluster. The rest was only read. It found no loss and no wrong answer.

| suspicion | why it holds |
| --- | --- |
| A half-written base outlives a snapshot, and is later renamed over a newer one. | It exists only while a discard is pending, and a snapshot first finishes that discard and drops the file. |
| A start finds the new base beside the segments and the start file from before it. | It passes over every segment before the base. |
| A change of the archive's key relabels a whole registry as a piece, or the other way round. | A record keeps its version, and is decoded by that. |
| After an upgrade, a whole registry of format 4 has the name of a piece. | It is then read as a first piece, and has every change up to that name. |
| The seek skips a row, or builds on a stale key. | Both callers begin with a new reader, and a row that shares less than was matched is still compared. |
| A used-up mandate now passes the issuer's check, so an import stops halfway. | That check sees only accounts that have never been used. |
| Skimming hides a suspension, a calendar or a change of key. | Each of those has a byte that must be zero, or the change is decoded. |
| A comma cuts an amount short. | It is refused before a carriage return, before a column of ISINs, and after a price that has fallen in two. |

**What is left.** `1, 500` and `"1"2,500` before an unused column are taken for two cells, as they are written. So is `1,25,"700"` under `price,amount,note`, where the amount is 25.
A row with one empty cell too many is now refused if it fills an unused column, although it may be sound.

## The changed tests

| test | verdict |
| --- | --- |
| The unquoted amounts in `importing.rs` | It is stricter. All four old rows are still refused, and two more. |
| The sound file there, in which `2500,99.5` gained quotes | That is right, since the new rule refuses the bare form on purpose, and a unit test has such rows. |
| The driver's reads | A listing of over 5,000 balances is checked less often. No listing of the usual market is that long. |
