# 2109: the old process of a second move blocked restarts

**Who found it.** An independent test of the ordering service, at `85bf3a9d`.

**How it showed.** A replica was moved twice, and its second machine left running. Two others then restarted, and never got ready.

**The cause.** A replica believed whichever process had announced its address last, for good. Those that knew better sent their word to the new process, so the old one never learnt that it had been replaced.

**The fix.** A process that goes on speaking gets its address back after a second. So the two are answered in turns, until the old one has been told and ends. The core already allows any message to reach either.

**Which test shows it.** `a_process_that_goes_on_speaking_is_answered_though_another_has_announced_itself_since`.

**What it cost.** After such a move the new process may go unanswered for about a second. An old one that can send and cannot be dialled makes the others redial every few seconds, until it is stopped.
