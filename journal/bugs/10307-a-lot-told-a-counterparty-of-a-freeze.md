# 10307: a lot told a counterparty of a freeze

**Who found it.** An independent, model-run test of custody.

**How it showed.** A seller that lacked a lot gave `UNKNOWN_LOT`, and a frozen one `INSUFFICIENT_FUNDS`.

**The cause.** `accounts::objection` gave one reason for every frozen debit.

**The fix.** From format 8 it gives the reason for a lack of what the leg names. If frozen legs name both a lot and an amount, it gives that of the amount, as a seller that has the lot and lacks the amount would.

**What it cost.** Nothing.

**Which tests show it.** The script 10307, and `a_frozen_lot_looks_like_one_that_its_seller_lacks`.
