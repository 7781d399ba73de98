# 5086: a store that takes no more notes raised no alarm

Each note of the log's head now has a name of its own, and a note that fails raises `ARCHIVE_FAILING`.

**How it showed.** The leader wrote `heads/N` over once a second, also on an idle ledger. Some stores take 10,000 versions of a key, which lasts under three hours. Every note then failed, and `status` said that all was well.
When the sequencers next restarted while a member was away, the ledger halted until `govern resume-log`.

**The cause.** A failed note was left to the reviews of the store to report, and those only read.

**The fix.** The outcome of a note carries its error, which is the leader's alarm until a note is stored. A replica names its notes in steps of eight from its own number, and deletes all but its last two.
Two stay, because a listing can miss both a new object and a deleted one. A reader takes each replica's notes from the newest back to the first sound one, so it fetches no more than before.

| option | verdict |
| --- | --- |
| Name a note by its offset | Two notes of a log that stands still have the same, and the name no longer says whose it is |
| A folder for each replica | An earlier build could not read it, and may be put back until the upgrade |
| Write fewer notes while idle | It only puts the limit off, and the store vouches only with a recent note |
| **Numbers in the same folder** | Chosen. Earlier builds read every number that they find there. The old name is always read too, in case such a build has written the latest |

**What it costs.** One deletion a second. A bucket with versions keeps as many old objects as before, under different keys, so it still needs a rule that expires them.

**Which tests show it.** `notes_neither_pile_up_nor_use_a_name_twice` and `a_store_that_takes_no_notes_raises_an_alarm_until_it_does` failed without the fix. The script first took either an alarm or a restart for a pass, and now demands both.
