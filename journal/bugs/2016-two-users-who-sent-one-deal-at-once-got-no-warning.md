# 2016: two users who sent one deal at once got no warning

**Who found it.** An independent, model-run test of the console.

**How it showed.** Each review searched before either had sent, and found nothing.

**The cause.** Nothing searched after the send.

**The fix.** Both forms search once more when the node has answered. The log has ordered the two by then, so the later finds the earlier, and the page names it.

**Which test shows it.** `a_user_whose_send_crosses_a_colleagues_is_warned`, in a real browser.

**What it cost.** One more search for each send.

**What is left.** It warns and does not prevent: two entries with different ids are two deals to the ledger.
