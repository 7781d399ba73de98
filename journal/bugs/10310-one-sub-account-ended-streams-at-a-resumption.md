# 10310: one sub-account ended every stream with accounts at a resumed log

**Who found it.** An independent test of custody, in two of its four random runs with a resumed log.

**How it showed.** After `resume-log`, `statement`, `events claims` and the feed failed with `OFFSET_ABANDONED` for an offset that nobody had named, at every try.
It took a node that had ever opened or frozen an account.

**The cause.** A merged stream reads on from places inside the given-up time, on purpose: expiries keep their deadlines as offsets, and a quiet party's mark is the offset just before its next change.
It passed those places to the function of the listing call, which checks that a client has named no abandoned offset.

**The fix.** The stream reads the rows without that check, which it makes once of the client's own offset. The only other query with the check, the listing of events, gets only offsets that a stream has handed out, and those are never abandoned. It costs nothing.

**Which tests show it.** Its two scripts, and `a_stream_with_accounts_reads_on_from_a_place_within_abandoned_time`.
