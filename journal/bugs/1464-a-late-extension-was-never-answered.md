# Bug 1464: a party whose extension came late was never told of the expiry

**How it showed.** In the simulator's seed 164001461013, at `aa2e0ff0`, an offer stayed paired with one that had expired. It could match nothing else until its own time, eight hours later.

**What caused it.** Its party had extended it while the first allegement was on its way, so the extension took none along. An outage then held the revised allegement up beyond the old time, at which the counterparty ended.
An instruction that has ended answers those who come late. It left out the party whose time had run out, on the ground that this one must know.

**How it was fixed.** That party is answered too, once, like any other. This holds for plain instructions as well. Nothing more is sent unless it does come back.

**Which tests show it.** `an_offer_whose_extension_came_too_late_for_its_counterparty_is_told_of_the_expiry`, in `simulator/tests/offers.rs`, leaves the offer pending without the fix.
