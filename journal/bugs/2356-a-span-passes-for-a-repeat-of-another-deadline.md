# 2356: a span passes for a repeat of another deadline

**Who found it.** An independent, model-run check of clients' records against the promises, on `85bf3a9d`.

**How it showed.** A program instructed with an offset 10 s ahead. `--settle-within 35s` under that id succeeded, and the 10 s stood.

**The cause.** A span is recorded in a deadline's last digits, and one offset in 64,000 has those digits by chance.

**The fix.** From format 7 [a call says that it gave a span, and the node stores that](../a-date-is-stored-as-a-date.md). No client of format 5 is served any more, so the first option below could be taken. Its script and `only_the_same_span_repeats_a_span_and_it_keeps_the_first_deadline` show it.

**Why it had stayed.** The script's first request is just what the Python client of format 5 sends for a span of 35 s, if it is 25 s on its way.
The manual promises that the same span then passes for a repeat, and that it does not after a plain offset. No node and no later client can tell the
two apart, so no fix keeps both promises while such clients are served.

| fix that was weighed then | why not |
| --- | --- |
| New clients say that they reckoned from a span, and the log keeps that | It refuses every honest repeat by a new client of an old client's call, to catch one slip in 64,000 |
| New clients say that they gave a plain offset | The script's request is raw, and says nothing |

**What was run.** On real processes, a deadline 35 s ahead was marked by the Python client of `85bf3a9d`, and sent raw 25 s later. It had the
script's digits, 6001, and 9.95 s left, as the script's has. `--settle-within 35s` then passed, as the manual promises. So the node gets the same two requests
in a case that must pass and in one that must fail. A new field cannot part them, since neither first caller knows of it. The first fix
above would close the bug at the price of that promise, and can be made once clients of format 5 are no longer served.

**A second, model-run reading agrees, with one correction of scope.** No rule keeps both promises, but one does make the script hold: the first fix above. So this is a
choice, and no proof that nothing can be done. Other digits would also make it hold, but only move the slip. The first fix would turn away every repeat across an upgrade
of the client. The slip leaves a deadline at most 30 s earlier than was asked, as an honest repeat may too. It was not built in that reading either.
