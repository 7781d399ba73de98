# 3701: the Python client dropped a change's id for both twins

**Who found it.** A model that read the clients.

**How it showed.** With a stand-in for twins on two builds, a retry reached the new one without `as_of`.

**The cause.** Once one replica had refused the field, the call began again without it.

**The fix.** The field is left out only at a replica that has refused it.

**Which test shows it.** `test_a_field_that_one_twin_does_not_know_still_reaches_the_other`. It failed without the fix.

**What it cost.** Nothing.
