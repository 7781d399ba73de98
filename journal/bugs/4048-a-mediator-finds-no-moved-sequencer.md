# 4048: a mediator finds no moved sequencer

**This bug is open.** An independent test of the operator's tools found it. It loses nothing.

**How it shows.** Three of four sequencers have been moved, the fourth is down, and the mediators restart. No trade settles until the fourth is back, or the mediators' files are updated.

**The cause.** A mediator keeps nothing on disk, so at a start it knows only the addresses in its file. The manual asked for those to be updated only before the last replica moved, which left one replica to depend on.

**What was done.** The manual now asks for that after each move. That is no fix. A mediator would need a disk to remember the addresses, or each move would have to hand every machine an update. Neither was tried.

**Which test shows it.** Its script.
