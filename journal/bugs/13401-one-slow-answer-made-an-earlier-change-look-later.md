# 13401: one slow answer made an earlier change look later

**Who found it.** An independent test of the fixes. CI found the second case, on a busy machine.

**How it showed.** The desk held a sale, and a second later a release came into the inbox, while the node's line to the gateway stalled. It was denied with "Another change has followed this request".
And `mandate grant` failed with `ID_CONFLICT` over the same user's previous command, which had ended.

**The cause.** `18239b87` [takes an answer's whole way back off the node's clock](../what-a-release-has-seen.md). The libraries make up for that by reading four times more after a conflict. The gateway and `mandate grant` each took one reading of their own, and kept it.

**The fix.** `mandate grant` goes through the library's `as_of_now`, as the commands for a release, a priority and an opening already did.
After a conflict the gateway reads four times more, and sends again if that has moved `as_of`. Those readings may come long after the first, and its clock may have been set back since. So they add no more than the first reading took.

**Which tests show it.** Both scripts 13401, and under load `the_command_line_refills_a_total_only_if_it_is_told_to_renew`.

**What it cost.** A true conflict takes four more reads, and perhaps one more send. If all five answers are slower than the gap since the earlier change, the conflict stays.
