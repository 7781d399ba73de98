# 1241. An older allegement undid an extension

**Found** by reading, after a simulation that drew offers beside controls had shown an instruction expired long before its extended deadline.

An allegement that nobody has asked for was always replaced by the next, so that a hostile member cannot have a large row read again and again. One that had crossed an extension therefore put the old deadline back.
Its sender corrects that when it reads its own allegement. If it was away until the old deadline, the counterparty's instruction expired, although the extension stood.

**The fix.** The row is still replaced, but keeps the newer deadline and hold.

**The test** is `an_older_allegement_does_not_undo_an_extension_at_a_party_that_has_yet_to_instruct`, in `simulator/tests/controls.rs`.
The simulation's seed, 64500000395, fails without the fix and passes with it.
