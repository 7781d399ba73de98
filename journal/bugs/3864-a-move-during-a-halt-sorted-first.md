# 3864: a move during a halt sorted before older updates

**Who found it.** An independent, model-run test of the operator's tools, as a lead.

**How it showed.** Copied in the order of their offsets, an earlier move overrode one that was made during a halt, and the sequencer started at its former address.

**The cause.** A halted log gives no offset, so the folder was always `updates/0`.

**The fix.** It is numbered one above the highest that there is. That needs no clock, and any later change has a higher offset.

**Which tests show it.** The script 3864 failed without the fix.

**What it cost.** Nothing.
