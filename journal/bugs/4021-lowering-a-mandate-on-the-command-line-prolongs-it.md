# 4021: lowering a mandate on the command line prolonged it

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A grantor left the total out of one `mandate grant` and put it back in the next, both without `--for`. The mandate then lasted a day in place of an hour, and its total could be used again.

**The cause.** The command kept the expiry only if both the old and the new terms had a total. Bug 2309 had been fixed in the node alone.

**The fix.** It keeps the expiry if either has a total. Always keeping it was rejected: a daily job that renews a mandate without a total would stop renewing it.

**Which test shows it.** `the_command_line_refills_a_total_only_if_it_is_given_a_new_expiry`, whose new lines failed without the fix.

**The cost.** One more listing for a grant without a total. A token that may act but not read cannot see the old terms, so its grant without a total still lasts a day.

**Known issues that it leaves:** [4501](4501-a-token-that-may-not-read-refills-a-total.md).
