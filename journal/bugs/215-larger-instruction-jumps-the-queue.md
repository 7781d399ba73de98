# 215: a larger instruction took new funds ahead of smaller ones

**How it showed.** A thousand instructions for 1 were waiting. Some for 100, given in the half second before exactly 1,000 arrived, settled first.

**What caused it.** An allegement has the core assess its instruction again. If the funds were there at that moment, the instruction left its waitlist and was released, without a turn.

**How it was fixed.** An instruction that has lacked funds keeps its place until it has its turn, whatever else happens to it (`Dossier::assess`).

**Which test shows it.** `news_of_a_larger_instruction_does_not_take_it_past_the_smaller_ones_that_wait` in `simulator/tests/waiting.rs`.

**What it cost.** No format changed.

**With the fix taken out.** The test fails when an instruction does not keep its place.
