# 3867: a move off a shared machine takes its neighbours along

**Who found it.** It was a lead from an independent, model-run test of the operator's tools.

**How it shows.** The new machine runs the old one's whole bundle, so it needs the other nodes' keys, and starts them too. They fail for as long as they listen on the old address.
By reading, one that listens on every address runs twice, and a second sequencer then takes its original's seat. Two participants no longer [harm each other's backups](3860-two-replicas-with-one-number-deleted-backups.md).

**The cause.** A move changes a replica's addresses, and not the machine that the records give it.

**The fix.** A replica that leaves a shared host gets the machine that the records have at its new host, or a new one under its own name. `--machine` names another, or keeps the old one. A proposal carries the name, and a move during a halt does the same.
The command cannot tell that a whole machine has only had a new address. So if its update is run on a disk that still has the neighbours, `run` starts those too, and logs what to do.

**Which tests show it.** `a_sequencer_that_leaves_a_shared_machine_leaves_its_neighbours_there`, and the script 3867.

**What it cost.** Whoever gives a shared machine a new address must now add `--machine`. A new machine is taken to be in the old one's site. No format changed.
