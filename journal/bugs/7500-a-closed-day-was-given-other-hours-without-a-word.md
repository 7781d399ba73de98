# 7500: a closed day was given other hours, and the command succeeded

**Who found it.** A model-run [record under faults](../reviews/review-promises-under-format-7.md), as a breach of N47.

**How it showed.** `set-calendar` shortened a day, and waited out a restart of all nodes. By then the day had closed. The command succeeded, and the day stayed as it was.

**The cause.** A governor knew only the last list, which has at most one closed day. So it could not tell a closed day that a file repeats from one that it changes, and refused only a close that was still to come.
It took no account of the founding either, so it could not tell which past days of a first list the nodes would take.

**The fix.** The governor reads every list anyway. It now joins them into the calendar that the nodes have, and refuses any day that is over unless the nodes' own rule leaves it as listed.

**Options.** Comparing with the last list alone leaves the bug for every older day. Refusing all closed days breaks the operator who adds next year to this year's file.
Replaying the lists by their timestamps goes wrong after `resume-log`, where a list counts as of the loss. Each list begins with the last closed day, so the two are joined there.
I thought that this needed no time at all. The property test showed at once that a first day which is dropped before any has closed looks just like one that has closed.

**Which tests show it.** `a_closed_day_is_taken_again_only_with_its_own_hours_however_many_lists_have_followed`, in `harbourline/tests/api/controls.rs`.
A property test in `ledger/src/calendar/succession.rs` holds the joined lists to the nodes' calendar, and lists what `calendar --json` would print again.

**What it cost.** A file that added today after its close is refused the next time, since that day really closed when the file was taken. The refusal says to leave the day out.
