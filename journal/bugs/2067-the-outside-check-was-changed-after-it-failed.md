# 2067: the outside check was changed after it had failed

**Who found it.** A reading of the journal's reviews.

**Nothing of this is mended.** Each change was read again, or its review was.

| change | where it stands |
| --- | --- |
| R12 and mismatches | It compares legs only if a side differed by one unit. For any other mismatch, a row with that id and offset will do. The rule would need the legs that each party instructed |
| I14 | It accepts an expiry that follows another party's, which the fix of bug 953 made the documented behaviour |
| I5 | The rule is unchanged. No client races a short repeat against a slow first round any more, so that case is not tried |
| Listings of over 5,000 balances | The driver still repeats them less often |
| D21 | It has a case only if a gateway is killed just after it has published. One run of the `governance` form had 7. A run with none reports `UNTESTED` and exits with 2 |
