# Attacking the fixes to the archive

A second reader went through the code of the fixes for bugs 105, 110, 119, 122, 304, 306, 307, 311, 312, 319 to 321, 329, 330, 345, 401, 414 and 416. The search was for an envelope that goes while a member needs it, and for a wrong store that passes.

**What was found.** Each of these was reproduced in a test before it was fixed.

- A slow replica deleted the first segment after a resumption (bug 185). That was the cause of a disaster seed that had failed once and passed since.
- A replica with an old store was asked for a backup that nobody had (bug 385).
- A read error that passed could cost a segment that an anchor lacked (bug 319), or the newest checkpoint (bug 321).
- A full archive could stop making room (bug 304), and a replica that died at the wrong moment refused a store that had just been labelled (bug 345).

**What held.** Reading found no way to have an altered or misplaced record believed, and nothing new in the sequencers' disks or the object server. The object server was only read, and not attacked with new requests.
Before these fixes, 1,500 storage seeds passed, and none of 10,000 disaster seeds lost an envelope. One of those, 10000004661, failed for another reason: a sequencer had not said within 3 s that most disks were lost.

**What was only read.** A member that reads back its own votes cannot pass a segment that a full archive has deleted out of turn, and is told that the log is pruned. That needs a suspected theft as well. It has since been shown and fixed, as [bug 367](../bugs/367-a-hole-where-votes-are-read-back.md).
