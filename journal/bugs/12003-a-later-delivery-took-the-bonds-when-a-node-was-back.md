# 12003: a later delivery took the bonds when a node was back

**Who found it.** An independent test of the participant's core, in its record of requests during outages.

**How it showed.** Bonds came for one of two sales of normal priority, while a node was down that both needed and that coordinated the later one. When it was back the later one settled, although all sides had released the earlier one 2 s before.

**The cause.** The earlier one's chance ended 250 ms after its release, although only the silent node stopped it. The later one's turn was put off until the return, so its release was new, and a new release gives way only to chances that are not over. Members hear of a return up to 0.1 s apart.

**The fix.** After the return of a member for which a turn was put off, the node gives no turn for half a second. The earlier attempt is in the log by then, and its funds count as promised. A coordinator's own turn, which may be its attempt, is treated alike.

The report proposed to count such a release as old in the vote. The core does not know who is silent, so the release would have to say so, in a new notice. That was not built.

**What it cost.** All of that node's waitlists pause for half a second at such a return. Trades that wait for no funds or date do not. Nothing that is stored changes.
A coordinator that needs longer than that for the earlier attempt is passed over, as is any that is not ready.

**Which tests show it.** `a_turn_that_was_put_off_for_a_silent_member_passes_no_earlier_one_that_waited_for_it_too`, which fails without the pause, and script 12003.
