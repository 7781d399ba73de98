# 9302: a booking and an import's check did not wait for their node

**How it showed.** If its node restarted, `offers book` reported every remaining row as failed within moments, whatever its `--timeout`.
And `a_column_of_smallest_units_...` failed once on a busy machine. That run's output is lost, but under `jitter.c` with stalls of up to 1.5 s the test failed 14 times of 25,
each time for `NOT_READY` or `UNAVAILABLE`, which `import --check` passed on at once. With stalls of 0.3 s it passed 25 times of 25.

**The cause.** The library gives a call up as soon as no replica can be dialled. The command repeated only what had met a full queue or a quota.

**The fix.** It also repeats after `UNAVAILABLE` and `NOT_READY`, from its first read on, until the node has taken nothing for the whole timeout.
A row whose first try may have gone out is not reported as refused because a later one was.
`import` waits in the same way for the registry, and throughout `--check`. An import that has begun to change things still ends, and asks to be run again.

**Which tests show it.** `a_booking_waits_out_its_nodes_restarts_but_no_outage_that_outlasts_its_timeout` and `a_check_waits_for_a_node_that_has_no_leader`.
