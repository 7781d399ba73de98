# 10413: after a kill, a repeat was read without its mark

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** In the order of the files' names, confirmations came first with `PssblDplct`, and then without.

**The cause.** A file was named by its first and last message, and a restart grouped its repeats afresh. The one large file sorted before most of those that it repeated.

**The fix.** The state counts its starts, and that number comes first in the name. So files sort as they were written, and after any of an earlier release.

**Which test shows it.** `in_the_order_of_the_names_no_repeat_comes_without_its_mark`.

**What it cost.** The names are 12 characters longer.
