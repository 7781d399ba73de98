# 12901: after a kill, a gateway's release lifts the desk's later hold

**Who found it.** An independent test of the second fixes of format 8. Format 7 has it too.

**How it shows.** The gateway is killed between a hold's call and its answer. A release is put into the inbox, and the desk holds the sale 3 s later. After the restart the release lifts that hold.

**The cause.** The repeated hold changes nothing, and the gateway takes the revision in its answer, which is the desk's, for its own.

**The fix.** It is [a change of design](../what-a-release-has-seen.md). The node says which change a request was, at every repeat, and the gateway counts no revisions.
Noting the revision before each hold was the proposed remedy. It would have been the fifth way to guess, and still wrong for a hold that shares another's revision.

The same kind had another case: a release in the inbox lifted a hold that was posted over HTTPS after it, and stored first. Such a hold no longer counts as seen.

**Which tests show it.** `a_gateway_that_is_killed_during_its_holds_takes_no_later_hold_for_its_own`, `a_release_in_the_inbox_lifts_no_hold_that_is_posted_after_it`, and the script.
