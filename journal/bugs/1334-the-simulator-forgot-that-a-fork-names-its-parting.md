# Bug 1334: the simulator forgot that a fork names its parting

**How it showed.** In seed 56000013310, `resume-log` named an offset two seconds before the archive's end, and the simulator called that a breach.

**What caused it.** The check was wrong. Of three disks, one was wiped and one was old, and the third lacked the last 15 ms. They went on unnoticed, and archived a segment, before a witness halted them.
The order then keeps that branch, and names the offset at which it left the other, as the manual says. The next check in the simulator allowed for a fork, and this one did not.

**How it was fixed.** The log must be kept through the archive's end in any case. The named offset may lie before that only as far back as the simulator has itself seen the log fork. The seed then passed to its end.
