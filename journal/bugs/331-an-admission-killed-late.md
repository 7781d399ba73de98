# 331: an `admit` that was killed late said "is a member already"

**How it showed.** It was found by reading, and then seen with the old build, by running `admit` again for a node that was not running. If the command ended after it had written the records, running it again was refused, and nobody started the node or was told what to copy.

**Cause.** The records were taken as proof that all was done, though starting the nodes comes after them.

**Fix.** The same application may be given again. The command then changes no file of the member's, starts those of its nodes that are not running, with their object server, or names their folders again.
Another application or other parties under that name are still refused.

**Tests.** `an_admission_that_ended_before_it_started_the_node_is_finished_by_running_it_again` in `harbourline/tests/governance/admissions.rs`, and the last line of
`an_applicant_that_names_anothers_machine_is_shown_to_and_gets_only_its_own_files`. With just this fix taken out, both fail at the repetition, with "is a member already".

**Cost.** Repeating an admission also starts a node that was stopped on purpose.
