# 2357: an instructed trade exceeds the limit on contracts

**Who found it.** An independent, model-run check of clients' records against the promises, on `85bf3a9d`.

**How it showed.** Two issuers each instructed 100,000 contracts in one trade, and it committed.

**The cause.** The limit is checked for each instruction and each view, and no node sees both issues.

**It is still open.** No node takes more than 100,000 from one trade. Two fixes were considered, and neither was built.

| fix | why not |
| --- | --- |
| Each side tells the coordinator its count | The coordinator would learn of legs that are hidden from it |
| A node allows only its share, by the number of legs that it sees | It would refuse an issue of 100,000 against payment, which works today |

Any rule that refuses just the trades above the limit tells each side something of the others' hidden legs. Nobody else has checked this argument.
