# Bug 304: a full archive was never pruned

**How it showed.** The archive filled its disk while a member was down. The member came back and took a backup, but nothing was deleted, and every trade was refused for good.

**What caused it.** Pruning stored its marker before it deleted anything, and there was no room for that.

**How it was fixed.** If the ledger's own store answers, but refuses the marker three times, pruning deletes first. Until the marker follows, that looks like lost segments. So missing segments are now noted as a gap only if somebody still needs them, and passing over the others takes no room.
If envelopes must be kept apart first (bug 122), the segments from which nothing is kept make the room for that.

**Which test shows it.** `an_archive_without_room_for_one_byte_is_pruned_and_loses_nothing_that_an_anchor_lacks`, in `sequencer/src/tests/pruning.rs`. The script 304 holds.

**What it cost.** Nothing that was measured.

**A case that was missed.** Room was sought only among the segments up to the first that was missing. So if uploads took the room that one attempt had made, the next found none, however many later segments could go.
Pruning now looks through all that are old enough. The test is `a_full_archive_is_pruned_though_uploads_took_the_room_that_the_last_attempt_made`.

**The last case: every segment has envelopes to keep apart.** Then no segment could make the room, and the archive waited for an operator. Deleting before the copy is stored would leave those envelopes in one process's memory alone.
So the archive now holds a reserve of two objects, each a quarter larger than a segment (`archive/reserve.rs`). Pruning that is refused room gives one up, copies as many segments as fit, deletes those, and fills the reserve again.
No segment is uploaded while the reserve is short, so the log's own uploads cannot take its room. The second object is for an upload that was already under way. Segments go out of turn only if both have not helped.

`a_full_archive_is_pruned_though_every_segment_has_envelopes_to_keep_apart` and `the_reserve_is_whole_before_another_segment_is_uploaded` failed before that.
On real processes, `checks/breaches/304-full-archive-with-envelopes-to-keep-in-every-segment.py` found every trade refused without the reserve, and now holds.
It costs the room of two and a half segments, which is 20 MiB by default, and one listing for each batch of uploads.

**What no pruning can cure.** A store stays full if what members still need fills it, or if another writer takes every byte the moment that it is freed. Nothing is lost then, and the ledger goes on once there is room.

**When it was attacked.** A second reader went through a crash at each step of giving the reserve up, a store that is away meanwhile, and uploads that run beside pruning. The last found [bug 163](163-an-upload-took-the-reserve-back.md).
The test that bounds the size of an archived common part now leaves the reserve out of its sum. It is as strict, since its bounds are the same and every object of the log still counts.

**With the fix taken out.** The first test fails when pruning does not delete before its marker. Since the reserve, the test of uploads that took the room passes even if the search stops at a missing segment,
but that of [367](367-a-hole-where-votes-are-read-back.md) fails then.
