# 3007: a coordinator's instruction undid its amended priority

**Who found it.** An independent, model-run test of the participant's core.

**How it showed.** A coordinator raised its priority, and then instructed with `netting` and no priority. A low payment took the cash.

**The cause.** Filing controls kept only the hold and the revision.

**The fix.** The priority stays too, unless the instruction gives one.

**Which test shows it.** `a_coordinators_instruction_keeps_its_amended_priority_unless_it_gives_another`, in `simulator/tests/controls.rs`, failed without the fix.

**What it cost.** It needs format 6.
