# 10100 and 10504: a store that was only slow could not vouch

**Who found it.** Two independent, model-run tests, of the log and of the operator's tools.

**How it showed.** The object store answered every request, in 0.2 to 0.4 s. One member was down, and the sequencers restarted. They then waited for that member or for `resume-log`, and no alarm had come before.

**The cause.** A note took five requests in a row, and one more for each replica that had ever led. Its head was taken before the first, and the next began a second after the last. So notes were 2 to 5 s old, and 3 s are allowed.

**The fix.** A note takes two requests, and one begins every second. Reading and deleting the others is a job of its own. Notes that are late raise `ARCHIVE_FAILING`. [The decision](../who-vouches-after-a-restart.md#the-note) has the options and the costs.

**What is left.** A store that takes over a second for each request still cannot vouch. The alarm says so, and `govern vouch-for-log` ends the wait.

**Which tests show it.** `a_store_that_takes_half_a_second_for_each_request_vouches_whenever_the_power_fails`, `notes_that_are_too_slow_to_vouch_raise_an_alarm_until_they_are_prompt`, and the script, also with `ROUND_TRIP=0.5 SEQUENCERS=6`.
`a_forked_log_leaves_no_note_in_the_real_store` guards the shorter way.
