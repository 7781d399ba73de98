# 9401: the witness forgot a high offer beside a frozen one

**Who found it.** The seed 180441000092 at `6c8389d8`. Long after a resumption, a receipt for 275 waited for funds although its desk held 7,869.

**The cause.** The simulator's own. The desk also had a receipt of high priority for 1,000,000, which rightly collected that balance. It was part of a ring, of which another desk had left an offer frozen.
The witness dropped all offers of such a plan before it made up its book, so it missed what they keep from others.

**A wrong guess.** A lost wake-up in the waitlist, since both offers allowed netting. The node's assessments showed that the offer had been funded for as long as the high one was frozen too.

**The fix.** Those offers stay in the book, and only need not settle themselves. A frozen one collects nothing.

**Which test shows it.** The seed, which passed with that change alone.
