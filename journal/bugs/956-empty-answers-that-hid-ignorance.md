# Bug 956: a party that was not the issuer got an empty register

**How it showed.** `balances EUR --as-issuer --as bank-b` printed no rows and succeeded, so a coupon job with the wrong profile would pay nobody. It now fails with `NOT_ISSUER`, as does `contracts`.
The issuer is in the registry, so the error reveals nothing.

Each read call was then checked for an empty answer that means "this cannot be known".

| case | now |
| --- | --- |
| `as_issuer` with no instrument, from a party that issues nothing | The API's empty list is true, and the feed and any generic back office rely on it. The command line refuses, since there it can only be a mistake. |
| A page token from another listing skipped rows, or ended the listing | `INVALID_REQUEST`, where the token's place is outside the listing. |
| `ListUpdates` ended alike for a party with no history and for one whose history was pruned | The last page has `pruned_through`. An error was the first plan, but the documented way to follow without a gap starts from that page's offset, and would have failed for every party that had been quiet for a week. |
| `GetReconciliation` | See [954](954-holdings-not-compared.md). |
| `GetTrade` says `UNKNOWN` of others' trades | It stays: to say more would reveal that the id is in use. |
| Mandates, instructions, receipts and streams | They already failed for a wrong node, an unknown name or pruned history. |

One test of isolation had asserted the empty list. It now asserts the error.
