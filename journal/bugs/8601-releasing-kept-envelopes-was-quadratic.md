# 8601: releasing kept envelopes was quadratic in the members

**How it showed.** Under `wheel` at 40,000 trades a second with 500 members, or at 20,000 with 1,000, sequencers' loops stood still for up to 1.8 s. We had suspected fresh memory.
A note of each long turn showed that all followers stalled in the same second, and the leader did not.

**The cause.** A follower hears at once that backups cover a segment, but only once a second how far the members' own disks reach. So it let go of segments whose envelopes it still took to be needed, and copied them all out.
The next gossip then released each member in turn, and each release decoded every excerpt that had an envelope for that member. An entry has some hundreds of records and a hundred recipients.
The members of a lost site would have cost the same on their return. This is from reading the code, and the stalls went with the fix. No profile caught one.

**The fix.** An excerpt knows how much of it can be released before half might be needed by nobody, and is decoded only then. A replica that has room waits up to 3 s to hear of the members' disks, and copies out of one segment in a turn.
Its test has one excerpt for a thousand members, which was decoded 1,001 times and now is under 30.
The longest turn at those loads is now under 30 ms, apart from [the index of tags](../the-log-at-twice-the-target.md#the-stalls).
