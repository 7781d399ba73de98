# 12100: Python's `exchange` filed a withdrawn cancellation again

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** The answer to a request to cancel was lost, and the bank withdrew the request. The library's retry filed it again, and the trade was cancelled for good.

**The cause.** `exchange` and `call` retried the caller's JSON with no `change_id`, so each try was a new change. The fix of 2452 had left them out.

**The fix.** Both give an id to every change that takes one and has none, as Java does.

**Which tests show it.** `test_a_raw_hold_whose_answer_is_lost_is_not_made_again_over_a_release` in Python's `test_retractions.py`, and the script 12100.

**What it cost.** Such a change that finds its work done now waits for one small notice in the log, as the named methods do. That was not measured.
