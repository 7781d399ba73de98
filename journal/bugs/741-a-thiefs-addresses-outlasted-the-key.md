# 741: the addresses that a thief had announced outlasted a sequencer's new key

**How it showed.** It was found while fixing [bug 740](740-a-thiefs-connection-outlasted-the-key.md). A thief with a replica's key told another replica twice that the robbed one had moved. After the key had been replaced, that replica
dialled only the thief's two addresses. The robbed one could not finish its restart, until the other had been restarted too.

**What caused it.** A replica remembered the last two addresses that it had been told, and forgot the one in its own file.

**How it was fixed.** It tries that one as well (`stream/src/addresses.rs`). An address gives no authority, since whoever answers must show the pinned key. A replica that has really moved says so again on each connection.

**Which test shows it.** `nor_does_what_a_thief_has_opened_or_said_before_that_outlast_it` in `harbourline/tests/hostile/identity.rs` failed with the fix of 740 alone.

**What it cost.** One more attempt to connect, to a replica that has moved twice and does not answer at once.
