# 3605: an extension that crossed the match was not told

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A receiver extended its offer just as it matched, and its machine failed. Both offers expired at the old time.

**The cause.** An extension took its allegement along only if the offer was bound and owed no advice.

**The fix.** A receiver's does as soon as it is paired, and beside any advice.

**Which test shows it.** `an_extension_that_crosses_the_match_reaches_the_counterparty_with_no_later_message`. It was written with the fix, and only the script was run without that. `an_extension_that_is_confirmed_counts_however_close_to_the_deadline_it_came` found no such case for instructions.

**What it cost.** Nothing. If the pairing itself comes while the extension is on its way, the new time still follows in a message of its own (argued).

[4006](4006-an-extension-that-a-pairing-overtook-was-not-told.md) has since closed that case.
