# 12751: an exchange in camel case filed a withdrawn cancellation again

**Who found it.** An independent, model-run test of the fixes for a cut-off replica and for the libraries.

**How it showed.** Python's `exchange([{"cancelOffer": ...}])` lost its answer, and the bank withdrew its request. The retry filed it again, and the trade was cancelled for good.
Besides, a raw call with `changeId=""` failed, since its id was given twice.

**The cause.** The node takes each name in two spellings. The library gave an id only to calls with underscores, and put `change_id` beside an empty `changeId`.

**The fix.** It knows both spellings of the five calls, and drops an empty `changeId`. The other libraries have typed calls.

**Which tests show it.** The script 12751, and two more cases in `test_a_raw_hold_whose_answer_is_lost_is_not_made_again_over_a_release`.

**What it cost.** Nothing.
