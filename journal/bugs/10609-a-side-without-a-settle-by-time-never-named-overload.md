# 10609: a side without a settle-by time never named overload

**Who found it.** An independent, model-run test under overload, on real processes.

**How it showed.** The coordinator was told `OVERLOADED_UNTIL_DEADLINE`, and the funded side `EXPIRED`, in 18,299 of 18,299 trades that failed.

**The cause.** The rule passed over such a side, whose row does not keep the nodes that it needs.

**The fix.** From format 8 those are worked out from its legs when its time ends. See [one rule for why time ran out](../why-time-ran-out.md).

**What it cost.** Nothing for one that settles. One that expires costs some look-ups, which were not timed.

**Which tests show it.** The script 10609, and `a_side_that_is_to_fail_at_once_names_the_overload_of_a_node_that_it_needs`.
