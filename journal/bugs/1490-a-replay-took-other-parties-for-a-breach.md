# Bug 1490: a replay took other parties' trades for a breach

**What happened.** `replay --cluster` ended with 1 and 3,401 violations of the kind `never_sent`, such as "central-bank was shown the updates of party-cash". No node had done wrong.
The outside check had added parties of its own to the same participants, as it does at full size, and those were trading.

**How it was found.** By `checks/promises/rehearse`, with seed 14905. The check's own rules and its books of the replay all held in that run. The earlier reviews of format 5 had made no such run.

**What caused it.** The driver follows all of a node's parties on one stream, which also shows the parties that its trace does not know. It passed over their updates only if those were older than the replay.

**The fix.** The driver passes over any party that the trace does not name. One that is shown a trade of the trace, or that the trace puts on another participant, is still a violation.
