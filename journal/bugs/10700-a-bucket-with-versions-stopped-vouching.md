# 10700: a bucket with versions stopped vouching after days

**Who found it.** An independent, model-run test of what users of such products report.

**How it showed.** As [10100](10100-a-slow-store-could-not-vouch.md), on a bucket with versions, which the manual asks for.

**The cause.** The fix of [5086](5086-notes-failed-in-silence.md) deletes one note a second, and each leaves a delete marker. Every note began with a listing that stepped over all of them.

**The fix.** A note needs no listing. Notes are named by the log's time, so readers list only from a minute before the archive's end. See [the decision](../who-vouches-after-a-restart.md#the-note).

**On a real MinIO** (2025-01-20, one drive in memory, versions on, a busy machine). The marker of one deleted note was copied under 259,200 earlier names, which are three days. A member was down.

| | listing of `heads/` | restarts of all sequencers |
| --- | --- | --- |
| format 7 | 9.8 s | halted at the first, with no alarm |
| now | 0.17 s, and 6.3 s from the beginning | three of three went on, each after 1.7 s |

**What is left.** `marks/`, `ends/` and `segments/` gather markers too, one for each segment. They no longer delay a note, but they slow the look at a restart, so the manual asks for a rule that expires them. That was not measured.

**Which tests show it.** `a_new_leader_leaves_no_gap_in_the_notes_however_long_a_listing_takes`, `a_restart_does_not_wait_for_the_delete_markers_of_old_notes`, and the script. `the_notes_of_earlier_formats_vouch_and_object` guards the shorter listing.
