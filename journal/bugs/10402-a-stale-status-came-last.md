# 10402: in files of many, a stale status came last

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A file was sent again while its instructions matched. For up to 527 that had settled, the last sese.024 said "unmatched".

**The cause.** The answer to a repeat was queued although the stream had reported a later change meanwhile. Single files sort it back by its id, and files of many go by the queue.

**The fix.** The transaction that queues an instruction's answer first compares it with the note's last change, and the task reads again if it has been overtaken. All three places that answer with a status do so.

**Which test shows it.** `the_answer_to_a_repeat_never_follows_a_later_status`, which depends on a race.

**What it cost.** A second read for an answer that was overtaken.
