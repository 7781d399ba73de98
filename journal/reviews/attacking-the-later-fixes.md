# Attacking the later fixes

The attacks on the first fixes led to fixes of their own. Nine of those commits were read with the code around them. Two suspicions were reproduced, as bugs [260](../bugs/260-a-total-started-afresh-twice.md) and
[361](../bugs/361-a-shorter-timeout-promises-too-much.md). All else here is from reading alone.

| fix | what was asked | what was found |
| --- | --- | --- |
| 314 | Can `new-keys` vouch for a forgery? | Not for one in the object store. The voucher covers the catalog's hash, and is made only from a label that the store wrote after its own upload. It does trust the node's disk, and so a backup that the node made on top of a forgery which it had restored. |
| 175, 194 | Can a twin's period be forgotten, or the last backup within the archive be deleted? | Nothing was found. |
| 305 | Is the decision timeout always enough? | Not once it has been shortened, which is bug 361. |
| 185, 385, 304, 319, 321, 345 | Can a slow replica delete a successor? Can making room delete an envelope or a vote that an anchor lacks? | Nothing was found. Only the name that both histories use can be a successor's, and it is written over. |
| 288 | Can a share that applies twice widen a mandate? | Yes. It started a total afresh, which was bug 260. |
| 404, 491 | Can both alternatives of a repetition count? Can a narrowed excerpt drop an envelope that is needed, or upset the weights? | Nothing was found. |
| 217 | Can an instruction end with no attempt, or answer with another's? | Nothing was found. |
| 289 | Can a refusal before the deadline be of something that may yet commit? | Nothing was found. It comes only from an instruction that is recorded as ended. |
| 219 | Is either role still refused while the other stands? | Nothing was found. |
| 410 | What else does a token for all parties now get with its account? | It runs at most eight long reads at once, like any other token. The others wait, and none holds its turn while it waits for an offset. |

## Two changed checks

**The simulator's back offices** (219) now accept `ID_CONFLICT` in a plan that mixes no ways in. That is needed, since it is now the right answer. They accept it only once the call's own time has passed at that node, and only if the same party has a later time
under that id, which in such a plan only the coordinator can have. They do not check that the later one was ever filed, or still stands, so they would pass a wrong `ID_CONFLICT` in that corner.
`nor_is_either_of_its_roles_with_a_settle_by_time_while_the_other_stands` checks that it ends when the other does. No rule about outcomes was touched.

**The driver's closing** (203) is as strict as it was. It makes the same calls and returns the same failures. The balances are read at exactly the closing offset, and asking after a trade sends nothing to the log, so the order changes no answer that either gets.
