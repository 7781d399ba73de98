# 3606: an amendment conflicts with one that was answered before it

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A raw amendment without `if_revision`, at a replica 40 ms from the sequencers, got `ID_CONFLICT` just after its twin had answered another.

**The cause.** A replica can date a call only to within its round trip to the log, and takes a change in that span for a later one.

**It is still open.** The replica sees the same if the other change came just before the call and its way down is slow, or just after and its way up is.
Taking such a change for an earlier one would let a release lift a later hold. A retryable error would do the same through the retry. Neither was built,
and nobody else has checked this argument. A call that gives `if_revision`, as the libraries do, is not affected.
