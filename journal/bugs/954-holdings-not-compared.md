# Bug 954: `reconciliation` left out what it had not compared

**How it showed.** After a restart it listed 8,692 of 100,000 positions, and said nothing of the rest. The report was the reconciler's memory, and never looked at the books.

**The fix.** The call now walks the party's accounts, and adds each that holds something and has no comparison. Those that another node stores are `uncompared`.
Those whose owner and issuer share a node are `unshared`. They had been left out as well, and in one list with the others their count would never reach zero.

| option | verdict |
| --- | --- |
| A third state within `comparisons` | A program that reads `agrees` would take each new holding for a difference. So there are two new lists. |
| Exit with 1 while anything is not compared | Rounds are an hour apart, so an issuer that gains a holder every hour would always fail, and a real difference would be lost in that. `--require-compared` does it for whoever signs off the books. |
| Keep comparisons over a restart | It changes a stored format, and would vouch for a disk that may have been replaced. |

**Test.** `a_holding_that_has_not_been_compared_is_listed_as_such_and_counted`.
