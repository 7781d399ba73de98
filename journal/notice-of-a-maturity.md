# Notice of a maturity

**Problem.** Governors could give a held bond any price, seconds ahead ([10392](bugs/10392-a-governor-and-an-issuer-took-a-holding-for-nothing.md)). No floor on the price helps, since nodes know no values.
Notice does: a holder can sell, or freeze the account, whose redemption then waits. A check in `govern` binds only honest governors. But tests must set maturities seconds ahead.

**Decision.** Every node puts a maturity off to three days after its listing, unless the log's first entry says that the ledger is for tests. Three days always include a weekday. Nothing here was measured.

| option | why not |
| --- | --- |
| Nodes ignore a short maturity | The governors' registry would have it, and a maturity is set once, so the bond could never get one |
| Only a node whose parties hold the security wants notice | A holder's node has no index by instrument. `govern` sees no holdings, so it could refuse nothing. The bond would stop trading at once and be redeemed days later |
| Notice as long as the security has been listed | A new issue would have none, and no node stores when a name was listed |
| `for_tests` in `node.toml` | A vote would depend on a file, and twins could differ |
| A flag in any change of the registry | The governors could set it |
| Judge by the format that the change is marked with | The governors choose that mark too. So each node stores where format 8 began, which one that is admitted later also reads |

**What it costs.** Paper that matures overnight must be given its maturity three days before, though it may be issued later. A ledger for tests that was founded under format 7 has no such entry, and wants notice once it is upgraded.
Maturities that format 7 listed stand. One that is played again after a resumption counts as of the loss.
