# 12101: Python took a proxy's JSON error for the node's refusal

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Behind a proxy whose 502 is JSON with a key `error`, `submit` raised a final problem for a payment that committed, and `follow` ended.

**The cause.** Any body with that key passed for the node's, and a missing `retryable` read as false.

**The fix.** An error is the node's only if it has `code`, `message` and `retryable`, which the node always writes. Any other is `UNAVAILABLE`, and so is JSON that is no object.

**Which tests show it.** `test_a_proxys_error_in_json_is_not_taken_for_the_nodes` in Python's `test_retractions.py`, and the script 12101.

**What it cost.** Nothing. A proxy that imitates all three fields is still believed.
