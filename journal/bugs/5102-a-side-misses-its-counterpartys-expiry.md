# 5102: a side missed its counterparty's expiry

**Who found it.** A model's study of the known wrong answers, on real processes of `1d234e7d`.

**How it showed.** One bank had 6,000 instructions that another had not answered. The second instructed one more trade, which expired before it was alleged. The first bank's side stayed unmatched for good. With 300 both expired.

**The cause.** The first bank's allegement had been dropped, so the second did not know that anybody waited for it.

**The fix.** [No record is dropped](../one-record-for-each-side.md).

**Which test shows it.** Its script, and `a_side_hears_of_an_expiry_however_much_its_member_has_stored`.
