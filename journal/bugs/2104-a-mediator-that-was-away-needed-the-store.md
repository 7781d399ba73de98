# 2104: a mediator that was away needed the object store

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** A mediator was paused for longer than the sequencers keep at hand. The store and the other mediator were then lost, and nothing settled until it was restarted.

**The cause.** It skipped the past only at its start. Afterwards it insisted on every envelope, although it needs only the last 5 s.

**The fix.** A mediator starts afresh if it is further behind than that, has a sequencer, and is sent nothing while the log moves on by a second (`mediator/src/stall.rs`). That covers a store that hangs as well as one that refuses.

**What was rejected.** Skipping ahead at every new connection. It would have to forget its open requests then, so an outage of 5 s would time out trades that a longer decision timeout allows for.

**Which tests show it.** Its script, and `only_a_stream_that_stands_still_far_behind_a_moving_log_is_given_up`, which tests new code and so was not run without the fix. The simulator's mediator does not have the rule.

**What it cost.** Nothing.
