# Bug 491: a small envelope for a member that was down kept large ones in the sequencers' memory

**How it showed.** With a spare room of 16 KiB, a member sent thirty urgent submissions. Each had 300 KiB for the member itself, and an empty envelope for a member that was down. The sender said that its disk
had each one as soon as that was spare. Every sequencer then still kept 9.8 MB, and nothing had been refused.

**The cause.** The spare envelopes of one entry were kept together, until the last of their recipients had them. The share that [bug 404](404-irrevocable-instructions.md) gave to urgent envelopes counts only those
that a recipient still lacks. So the large ones counted for nobody, and the empty ones hardly used the share of the member that was down.

**The fix.** Once half of what is kept of an entry is needed by nobody, the rest is copied and that half goes (`Spare::release`). So a sequencer keeps at most twice what somebody lacks.

**The test.** `a_small_envelope_for_a_member_that_is_down_keeps_no_large_one_beside_it` in `crates/sequencer/src/tests/urgent.rs` fails without the fix. It also shows that the member that was down gets all of its own,
after a restart of the sequencers and with the object store away.

**The cost.** What is kept of an entry is copied again each time that it halves. No format changed.
