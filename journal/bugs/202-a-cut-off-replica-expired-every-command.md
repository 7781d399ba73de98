# 202: a replica that was cut off expired every command

**How it showed.** While the first endpoint of a profile was cut off from the sequencers, the command line settled nothing after 30 s and revoked nothing after 10 s, although the twin was ready.

**What caused it.** The replica still answered `GetOffset`, with the offset at which it had been cut off. Every expiry was reckoned from that, and had passed when it reached the twin.

**How it was fixed.** By the node's clock of [201](201-a-repeat-said-refused-of-a-commit.md), which runs on while the node hears nothing. The send itself is turned away with `NOT_READY`, and goes to the twin as before.

**Which test shows it.** `a_new_client_reckons_the_present_from_a_node_whose_offset_stands_still` in `harbourline/tests/api/lagging.rs`, which was 5 s out without the fix, and the tests in `participant/src/clock.rs`. The script 202 holds.

**What it cost.** Nothing beyond 201. A client of its own making that reckons from `offset` still has the fault, and the API now says to use `now`.
