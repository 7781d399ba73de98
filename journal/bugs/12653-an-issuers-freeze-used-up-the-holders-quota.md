# 12653: an issuer's freeze used up the holder's quota

**Who found it.** An independent test of the fixes to ranks and bars. It came from 1b25d008, and format 7 passes its script.

**How it showed.** A bank with a burst of 8 MB had 20,000 open sales of a bond, and the registrar froze that holding. Between 9 and 46 of the bank's next 100 cash payments were refused with `QUOTA_EXCEEDED`. The default quota is far from that.

**The cause.** The scheduler sent a `Recheck` for each instruction that a new bar stopped, and each counted for 512 bytes. Format 7 sent one message for every 1,024.

**The fix.** A look only reports the bar, and the scheduler sends up to 64 cases in one `Rechecks`. Each case keeps its own appointment for a repeat, so a message that is refused or lost needs no state of its own. Sending notices only for those that keep funds would not do, since the others' streams must show the bar too.

**What it costs.** A new notice in format 8. A freeze still spends some of the holder's quota, namely the ids of what it stops, where format 7 spent next to none. In one run that was 1.1 MB for 20,000 instructions, in place of 512 bytes each.

**A false alarm.** The script still failed twice after the fix, and so did its control. On a very busy machine the sales' own allegements outlasted its pause of 15 s, and spent the quota. It now also waits until the node sends nothing.

**Which tests show it.** `a_freeze_costs_its_holder_few_messages_however_many_instructions_it_stops`, and script 12653.
