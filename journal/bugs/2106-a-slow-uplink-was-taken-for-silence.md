# 2106: a slow uplink was taken for silence

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** A trade that took 3 s to send never reached the log, and its node kept trying until it expired.

**The cause.** The leader hung up on a member whose last report was 2 s old, although that report was waiting behind the submission.

**The fix.** The shell tells the core twice a second that bytes are arriving, and the leader hangs up only once none do.

**Which test shows it.** `a_submission_that_takes_seconds_to_arrive_is_ordered` failed without the fix.

**What it cost.** Two more inputs a second for each member. While the submission is on its way the member still counts as silent, as its votes wait too.
