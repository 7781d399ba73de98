# 2357: an instructed trade exceeds the limit on contracts

**Who found it.** An independent, model-run check of clients' records against the promises, on `85bf3a9d`.

**How it showed.** Two issuers each instructed 100,000 contracts in one trade, and it committed.

**The cause.** The limit is checked for each instruction and each view, and no node sees both issues.

**It is still open.** No node takes more than 100,000 from one trade. Two fixes were considered, and neither was built.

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
