# Bug 1111: sides waited for a call that had been refused for good

It arose where the fixes of [953](953-a-dead-trade-showed-as-waiting.md) and [960](960-refused-and-then-committed.md) meet.

**How it showed.** A `Coordinate` without an expiry was refused after 30 s, because one side was late. Both sides then showed as "waiting for the coordinator or another side", with an hour to go, although the coordinator could never use the id again.

**What caused it.** A recorded refusal is a new way to close an id, and it leaves no instruction whose expiry the others could be told of.

**How it was fixed.** The notice of a refusal lists the parties that the call named. Each is answered once, when it has alleged its own instruction, through the tables that serve latecomers.
Answering everybody that alleges would have needed no list, but would show a stranger that the id was used.

**What is left.** A party that has another role under the same id tells the others only when that one ends. `GetTrade` without an expiry still says `UNKNOWN` of a refused id, and a resend then gets `REFUSED`.

**Which test shows it.** `a_side_expires_once_a_call_that_it_needs_has_been_refused_for_good` failed without the fix.
