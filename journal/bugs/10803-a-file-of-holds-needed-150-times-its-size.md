# 10803: a file of holds needed 150 times its size

**Who found it.** An independent, model-run test of access and bad input.

**How it showed.** 10 MB of sound sese.030, with 100 requests each, ended the gateway under a cap of 1 GiB, at every start.

**The cause.** Each request's task had a copy of its whole message, in memory and in the state.

**The fix.** A message with several requests is stored once, in a new table, and goes with the last of its tasks. Giving each task only its own `ReqDtls` would still have copied the header and the envelope, which may be most of 256 KiB.

**Which test shows it.** `a_message_is_stored_once_and_for_as_long_as_any_of_its_requests_is_open`.

**What it cost.** One more read for such a task. Tasks of earlier releases open as they are, but an earlier release cannot open a state that has the new ones. The script's file now takes 174 MiB, and ten times as much took 494 MiB in its first 70 s.
Each task still parses its whole message, so only 15,540 of those million holds were answered in that time, on a busy machine.
