# 4042: a twin with a full disk never came back

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** One twin's disk filled, and the other traded on. The first never served again, although all of its history had run out.

**The cause.** The log was pruned past its store, so it had to restore. It did that beside the outdated store, which was to go only afterwards, and so never had room.

**The fix.** A restore that has found the disk full gives up the reserve, checks that every part is listed, and fetches none until the outdated store has gone. If a backup has been found damaged, it prunes the old store instead, and then checks every byte.
That alone held only sometimes: the twin's backup could be too large as well, and a store that lacks tables cannot be pruned. So a restore that fills the disk begins again from a later backup, if there is one.

**What was left alone.** The full twin's pin follows what it has read, and not what its disk has. Holding the log for it would let one full disk fill the archive, and a restore brings it back sooner.

**Which test shows it.** The script 4042, which needs root for a small disk.

**What it cost.** A twin whose disk is too small keeps fetching backups until one fits. A large store was always replaced before all of its backup had been read.
