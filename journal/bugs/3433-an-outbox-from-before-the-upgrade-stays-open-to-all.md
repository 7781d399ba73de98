# 3433: an outbox from before the upgrade stays open to all

**Who found it.** An independent, model-run test of the fixes to the gateway.

**How it showed.** An outbox that a gateway of format 5 had made stayed open to all users.

**The cause.** Only a new outbox was made private.

**The fix.** At its start the gateway shuts an outbox that is open to all. The group keeps its access only if it may write, as a program that takes
messages must.

**Which test shows it.** `an_outbox_that_is_open_to_all_is_shut`.

**What is left.** The gateway cannot shut an outbox that another user owns, and warns of it.

**Why that stays.** Only its owner can change its mode. If the gateway kept its files from other users, that owner could no longer read them (argued).

What is left is now bug 4471.
