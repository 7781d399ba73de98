# 10711: a calendar that opened at 9:00 was refused

**Who found it.** An independent, model-run test of files as people save them.

**How it showed.** "failed to parse two digit integer as hour". A close at `24:00` was refused too.

**The cause.** Times went to the library's parser as they were written.

**The fix.** `zones::moment` pads an hour of one digit, and takes `24:00` for the midnight that ends the date. All times of the command line go through it, so a `settle_by` in a file gains the same. Its refusal now has an example.

**Which tests show it.** `a_local_time_goes_by_the_rules_of_its_zone_on_that_date` and `a_time_that_could_mean_two_moments_or_none_is_refused`.

**What it cost.** Nothing.
