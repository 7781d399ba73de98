# 3867: a move off a shared machine takes its neighbours along

**This bug is open.** It was a lead from an independent, model-run test of the operator's tools.

**How it shows.** The new machine runs the old one's whole bundle, so it needs the other nodes' keys, and starts them too. They fail for as long as they listen on the old address.
By reading, one that listens on every address runs twice, and a second sequencer then takes its original's seat. Two participants no longer [harm each other's backups](3860-two-replicas-with-one-number-deleted-backups.md).

**The cause.** A move changes a replica's addresses, and not the machine that the records give it.

**Why it is open.** No fix was built. Leaving the neighbours out of the update would stop them when a whole machine moves, which the command cannot tell. It needs a way to name the new machine, in proposals too.

**Which test shows it.** The script 3867.
