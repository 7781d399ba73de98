# 12102: the outbox over HTTPS listed a later file before an earlier one

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** On ext4, up to 845 of 10,000 files first appeared after a later one.

**The cause.** One pass over a hashed folder can miss a file that appears meanwhile, and show a later one.

**The fix.** It lists twice, and gives from the second pass only the names up to the last of the first.

**Which test shows it.** `a_listing_has_no_file_without_all_that_came_before_it`.

**What it cost.** A second pass for each listing that is not empty.
