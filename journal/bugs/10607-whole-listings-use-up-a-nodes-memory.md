# 10607: whole listings use up a node's memory

**Who found it.** An independent test of the limits.

**How it shows.** With a million instruments, eight listings of the registry at once took a node from 130 MiB to 1.5 GiB.

**The cause.** Each answer is built whole before it is counted against the token.

**The fix.** A caller builds one answer without a bound at a time, and none while its unread answers fill its budget. That covers the whole registry, the keys with their names, and balances without a `page_size`.
A registry or a list of balances takes that turn only once it has outgrown a page, so small ones still run side by side. One turn for the whole node would have let one caller hold up the others.

**Which tests show it.** `a_caller_builds_one_whole_listing_at_a_time_and_none_beyond_its_budget`, and the script.

**What it cost.** A whole list of over 10,000 balances reads its first page twice. Callers with different rights each still build one, so enough of them at once need as much memory as before.
