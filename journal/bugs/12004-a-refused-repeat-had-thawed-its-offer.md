# 12004: a repeat that was refused had thawed its offer

**Who found it.** An independent, model-run test of the participant's core at its limits, on real processes.

**How it showed.** After a resumed log, a seller gave an offer again with its present priority, and without the hold whose release had been lost. The answer was `ID_CONFLICT`. But the offer was thawed, and settled once its hold was lifted.

**The cause.** A repeat of what is frozen may state either hold. Once its thaw was in the log, the same call was judged again by the ordinary rule, and had neither the first controls nor the present ones.

**The fix.** One function, `holds_of_repeat`, serves instructions and offers. A thaw already stores its hold as the first. What has been thawed now takes a repeat that states that hold on the same terms as while it was frozen.
Remembering in the call that it had sent the thaw would not do, since its retry at a twin must get the same answer.

**What it cost.** One read for a repeat that would otherwise be refused. No format changed.

**Which tests show it.** The script 12004, and `a_repeat_with_the_present_priority_thaws_and_stays_a_repeat_whichever_hold_it_states`, which has all eight cases of the three holds.
