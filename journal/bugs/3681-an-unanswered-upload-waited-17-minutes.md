# 3681: an unanswered upload waited 17 minutes

**Who found it.** An independent, model-run test of `85bf3a9d`, as a lead.

**The cause.** A server may take a whole upload and never answer. The HTTP client does not say when the last byte has left, so the deadline allowed for a line of 8 KiB a second, which is 17 minutes for 8 MiB.

**The fix.** The deadline allows for an eighth of the best speed so far, and at most 256 KiB a second are demanded. That makes it a minute. After two timeouts it is as long as before, so a line that has become slow still gets through.

**Which tests show it.** `an_upload_that_a_fast_line_has_carried_is_not_awaited_for_minutes` allows 150 s, where the old deadline was 286 s. It was not run without the fix.
`a_line_that_has_become_slow_soon_gets_all_its_time_again` checks the way back.

**What it cost.** Up to two failed uploads when a fast line falls below 256 KiB a second.

**What is left.** A process's first upload, and the third in a row that is not answered, wait as long as before.
