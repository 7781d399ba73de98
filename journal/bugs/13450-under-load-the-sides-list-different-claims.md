# 13450: under load, the sides list different claims

**Who found it.** An independent check of a record under floods. Format 7 has it too.

**How it shows.** A short seller instructs second, 11 s before a coupon's record time, while its node is deferring work. Its `events claims` lists the sale, and the buyer's never does. It repeated in three runs of three.

**The cause,** from reading. `Wait::of` in `scheduler/deferred.rs` keeps an allegement for up to 20 s until the ledger is calm, and a short side sends no release. So the buyer's node learns of the match after the record time.

**It is open, and no fix has been tried.** The side's record could carry the offset at which it was filed, and both nodes could date the match by that. That would also end 10303's half second.

**Which test shows it.** Its script, which is expected to fail.
