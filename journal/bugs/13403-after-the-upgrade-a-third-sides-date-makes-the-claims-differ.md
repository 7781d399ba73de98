# 13403: after the upgrade, a third side's date still makes the claims differ

**Who found it.** An independent test of the fixes.

**How it showed.** A three-sided sale was open from format 7, and a coupon was announced after the upgrade. The buyer listed a claim of 100, and the seller none.
Of 216 mixes of dates, coordinators and payers, 24 are wrong after an upgrade, and none on a new ledger. In 12 the sides differ, and in 12 both omit the claim.

**The cause.** `note_dates` runs only when the core looks at an instruction under format 8, and nothing looks at one that merely waits. With no sides' dates, `events claims` goes by the whole trade's date, and does not say so.

**It is open,** and no fix has been tried. For a row with no noted dates, `describe` could give those that the node has heard, as of the upgrade. That alone lasts only until the core first looks at the row, which notes them as of then. So they must also be noted before whatever first changes them.

**Which test shows it.** The script 13403, which is expected to fail.
