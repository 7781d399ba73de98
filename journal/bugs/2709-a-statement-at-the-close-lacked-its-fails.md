# 2709: a statement at the close lacked its fails

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** While 30,000 instructions expired at a close, a final statement had none of its fails.

**The cause.** The listing hid an instruction once its time was over, and the stream got its end only later.

**The fix.** `ListInstructions` takes `include_ending`, which keeps an instruction listed until its end is written. The statement gives it.

**Which test shows it.** The script 2709. `an_instruction_that_is_out_of_time_can_be_listed_until_the_stream_has_its_end` shows the gap without the field, and none with it. It cannot be built without the fix.

**What it cost.** One field of the API.
