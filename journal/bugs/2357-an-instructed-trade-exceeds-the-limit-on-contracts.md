# 2357: an instructed trade exceeds the limit on contracts

**Who found it.** An independent, model-run check of clients' records against the promises, on `85bf3a9d`.

**How it showed.** Two issuers each instructed 100,000 contracts in one trade, and it committed.

**The cause.** The limit is checked for each instruction and each view, and no node sees both issues.

**Why it stood.** No node takes more than 100,000 from one trade. Two fixes were considered, and neither was built.

| fix | why not |
| --- | --- |
| Each side tells the coordinator its count | The coordinator would learn of legs that are hidden from it |
| A node allows only its share, by the number of legs that it sees | It would refuse an issue of 100,000 against payment, which works today |

Any rule that refuses just the trades above the limit tells each side something of the others' hidden legs.

**What was run.** On real processes, the script's trade was made three times, with the same amounts and other numbers of contracts. All committed.

| of cash | of bonds | it must |
| --- | --- | --- |
| 60,000 | 40,000 | commit |
| 40,000 | 60,000 | commit |
| 60,000 | 60,000 | be refused |

The nodes of the cash leg, the coordinator's among them, may see nothing in the third that differs from the first. Those of the bond leg may see nothing that
differs from the second, and mediators see no legs. So nobody can refuse only the third. A new field would have to show the content of a hidden leg,
against promise N85. A joint computation would leak less, but still whether the sum is too large. It was not tried.

**A second, model-run reading finds that it proves less than it says.** It rules out any check by one node on what it may see today. But an outcome already depends on
hidden legs, as when a stranger lacks funds, so the one bit that a joint comparison leaks would break no promise. That needs a secure comparison among nodes that may
not know of each other. Masked counts that the coordinator adds up and the mediator opens are simpler, but show the mediator the total, against N85. A flag for "more than
half of the limit" would make the script hold, but leaks and lets three issuers through. None was built. The limit bounds one node's work, and still does.

**The fix.** The argument above takes it as given that 60,000 and 40,000 must commit. Give that up, and no node need know another's legs: an instructed leg issues at most 1,562 contracts, a 64th of the limit, and a trade has at most 64 legs.
An issue of up to 98,406 against payment can still be instructed, as 63 legs. A larger one is submitted whole, under a mandate. The node checks it at the call, since a leg commits only if its honest sides have instructed it.
The repeat of an instruction from before format 7 is still answered.

**Which test shows it.** `an_instructed_leg_issues_no_more_than_its_share_of_a_trades_contracts`, and its script.

**What it cost.** A batch has at most 64 legs too, so no ring can now issue more than one trade may. The test and the script of [2904](2904-a-ring-with-two-bulk-issues-never-settled.md) did, and are deleted. To split their issues into 40 legs each was tried, and made the ring too large.
