# 212: `ListUpdates` ended early at a twin that lagged

**How it showed.** The second page, asked of a replica that was behind the first, was empty and had no token, as if the history had ended.

**What caused it.** The replica did not have the update that the token named, and took the token for a made-up one.

**How it was fixed.** A token carries the offset of the first page. The next page waits until the node has read that far, fails if that offset has been abandoned, and reports it as its own, as the API promises of every listing.

**Which test shows it.** `the_next_page_of_updates_is_not_cut_short_at_a_twin_that_lags` in `harbourline/tests/api/lagging.rs` got two updates of five with the wait taken out. The script 212 holds.

**What it cost.** The page token has another form, so one from an earlier build is refused. A replica that is cut off keeps the call waiting, as it does any read with a minimum offset.
