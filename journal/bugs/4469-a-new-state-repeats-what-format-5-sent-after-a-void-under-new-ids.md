# 4469: a new state repeats what format 5 sent after a void under new ids

**Who found it.** A model's reading of the fix of bug 3021, which leaves it.

**How it showed.** A new state repeats under new ids what a gateway of format 5 sent after a `VOID`.

**Why it stood.** No fix exists. Those ids hash how many `VOID`s the lost state had sent. Two gateways that began before and after the loss gave one event different ids on the same ledger, and a new state cannot know which it follows.

**The fix.** That of [3427](3427-a-new-state-repeats-the-last-releases-statements-under-new-ids.md), whose script shows it. This one's needed a build of format 5, and is deleted.
