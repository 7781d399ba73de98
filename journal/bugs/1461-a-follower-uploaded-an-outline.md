# Bug 1461: a follower tried to upload a segment that had left its memory

**How it showed.** At `6ccecffb`, a sequencer panicked in the simulator's seed 56001460085, a second after an operator had resumed the log. Nothing was lost, since the panic came before the upload.

**What caused it.** A follower only looks for the uploader's copy of a segment, so it does not read a cold one back from its disk. But whoever finds a segment of an abandoned history sets it aside, and writes its own under that name.

**How it was fixed.** A segment that begins before the last resumption is read back by every replica. The other readers of a segment's envelopes, which are delivery and the spare envelopes, already ask for the whole one.

**Which tests show it.** `a_segment_that_has_left_memory_takes_the_place_of_an_abandoned_one`, in `sequencer/src/tests/backlog.rs`, panics without the fix.
