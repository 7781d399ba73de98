# Bug 1262: a closed statement gained fails

An instruction that was given today, with a settlement date in the past, was listed as `UNSETTLED` in the final statement of every day since that date. A late instruction is ordinary, and so is the remainder of an offer that has settled in part.
The statement asked only whether the date had come by the close, since the API did not say when an instruction was given. `InstructionStatus.filed_at` now does, from a field that the node already stored.

`each_date_opens_as_the_last_one_closed_and_lists_its_own_movements_and_fails` has the case, and failed without the fix.
