# 967: a match that was made too early could never settle

**How it showed.** A coordinator that is no side pressed "Review and match" after one side had instructed. The console coordinated that side alone, and the id was used up.

**What caused it.** The draft was made once, from whatever had been heard, as if that were all. No node can know that it is: a mere coordinator is told nothing of a side's counterparties, by design.
A side of a ring has the same trouble with its legs. Telling the coordinator more would change a stored notice and weaken privacy, and would not help the side.

**How it was fixed.** The draft follows the allegements for as long as the page is open. One side alone cannot be sent. A coordinator confirms the list of sides, and a side that so far only pays, or only receives, confirms that it has no other leg.
Alleged legs can be added to but not edited, since any edit makes a mismatch. The review also holds back a new trade that disagrees with what is alleged under its id, and one whose counterparty has withdrawn.
A coordinator with only one of its two parts on file had no way to send the other, and now has "Review and complete".

**What is left.** A side that both pays and receives in the legs that it has heard of, and has a further leg with a party that has yet to instruct, gets no warning. Asking at every match would teach users to tick unread. Naming every side covers that case.

**Which tests show it.** `tests/console/entering.rs`.
