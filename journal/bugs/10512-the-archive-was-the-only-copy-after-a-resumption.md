# 10512: for 30 s after a resumption, the archive was the only copy

**Who found it.** An independent test of the operator's tools.

**How it showed.** A member was down with its disk. All sequencers' disks were lost, the log was resumed from the archive, and the store was lost 10 s later. The member never served again.

**The cause.** A replica read its spare envelopes back only 30 s after a start or a snapshot, so that members could first say what they have. That is harmless while another replica has them, and after a resumption none does.
Reading showed a second window, which no script had. What was read back went to the disk only with the next discard, and a quiet log has none for hours. A restart in that time lost it again.

**The fix** (`replica/refill.rs`). A replica whose own segments hold a resumption reads at once. It writes what it has found as soon as it stops reading. `resume-log` succeeds only when the replica that it asks has synced that.
It knows so once it has applied an entry that was written later.

| option | verdict |
| --- | --- |
| Never wait 30 s | Every ordinary cold start would read each member's share of the archive, and could fill the spare room with envelopes that nobody needs |
| An alarm until it is done | It names a window, and does not close it. The command's wait says the same to the one person who is looking |
| Absent members first | Nobody is known to be absent just after a resumption. Those that run are passed over as soon as they report |

**What is left.** The command does not wait beyond `spare_bytes`, or for an object that cannot be read, which has its own alarm. Until the reading has ended there is no second copy, and none can be had.

**What it costs.** `resume-log` takes as much longer as that reading does. It was not measured with a large archive. No format changes.

**Which tests show it.** Its script, and `once_an_order_has_succeeded_a_member_that_was_down_needs_the_store_no_more`, with and without a restart.
