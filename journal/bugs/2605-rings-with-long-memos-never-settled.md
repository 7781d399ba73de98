# 2605: rings with long memos never settled

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** Of 120 rings with memos of 4,000 bytes, half or more expired.

**The cause.** A host split its answers by their names alone. A notice of over 4 MiB could not be sent, and its trades rested and met again.

**The fix.** Notices are split by their bytes too.

**Which test shows it.** `releases_that_fill_more_than_one_submission_all_reach_the_agent`.

**What it cost.** Each item is encoded once more, to measure it.
