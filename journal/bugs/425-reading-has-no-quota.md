# 425: reading counted against no quota

**How it showed.** SECURITY.md admitted it. A member whose quota was one byte a second was sent its own stream as often as it asked, and a token with such a quota read the registry without end.

**What caused it.** Both quotas counted only what a caller sends, and what others must store.

**How it was fixed.** A replica paces what it sends a member a second time, at that member's quota (`sequencer/src/replica/rereading.rs`). A fixed rate for all reading would strand a node that restores, as in bug 325.
So nothing counts that was sequenced after the reader connected, or that the member has not been sent before, and a restore has only a fixed stretch to get through. A token has `read_bytes_per_s`.
Both make a reader wait and never refuse it. One that has waited is served once whatever others have taken since, so a restore or a long stream starves none of its owner's other reads.

**Which tests show it.** `a_member_cannot_have_its_stream_sent_again_without_end` in `sequencer/src/tests/quotas.rs`, and `a_token_answers_for_what_it_reads` in `harbourline/tests/api/quotas.rs`.
Each failed with the pacing taken out. They replace two expected failures of the same names. Those demanded a refusal at the rate for sending, under which a member with a low quota could never have restored a node.

**What it cost.** A member with a low quota restores more slowly, down to 1 MiB a second. Meanwhile its other node can wait for about one batch's time when it connects anew, and for longer if a thief with its keys is reading too.
A token that names its parties reads 16 MiB a second by default, after its burst.

**What is left.** The bounds are of bytes, and not of time. Each replica counts for itself, and forgets at a restart. The default burst of a member is 64 GiB, so lower it for those that need less.

**A second reader** got round a token's rate with many reads at once, which is [bug 744](744-reads-that-waited-together-passed-together.md). A member has only sixteen connections to a replica, and each gets one batch for each wait, so that does not work there.

The tests had become looser, and are now as strict as they can be. `a_member_cannot_have_its_stream_sent_again_without_end` is on real processes again, in `harbourline/tests/hostile/identity.rs`, with the old quota, and allows not one read beyond the documented rate.
Its old figure of 50 kB cannot come back: that test asked for a hundred whole reads and for fewer bytes than those have, so no fix could have passed it. Both default rates are now shown, by
`by_default_a_token_that_names_its_parties_reads_16_mib_a_second` and `a_member_reads_again_at_its_own_quota_which_by_default_is_8_mib_a_second`.
