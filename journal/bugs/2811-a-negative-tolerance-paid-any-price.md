# 2811: a negative tolerance paid any price

**Who found it.** An independent, model-run test of `85bf3a9d` that began from public bug reports.

**How it showed.** Java sends -2 in an unsigned field as 2^64 - 2. With that tolerance, a buyer who offered 995 paid 99,500.

**The cause.** Every other amount is parsed into `Amount`, which is below 2^63. A tolerance may be zero, so it had stayed a bare `u64`.

**The fix.** It is parsed as an optional amount. We went through the other unsigned fields of the requests that change something.

| fields | a negative number |
| --- | --- |
| amounts, quantities, `min_partial`, a mandate's limits | was already `INVALID_AMOUNT` |
| `contracts` | was already `TOO_LARGE` |
| `settle_from`, `min_offset` | was already `INVALID_TIME` |
| `if_revision` | matches no revision |
| `expires_at`, `settle_by` | means "for ever", as `ledger.proto` says of 2^63 - 1 or more. Programs rely on that, so it stays |

**Which test shows it.** `a_negative_number_is_never_taken_for_a_huge_amount_or_date`.

**What it cost.** Nothing. An offer that is already open keeps its tolerance, since a node cannot tell a slip from a program that meant "any price". The changelog says to look for those.
