# 12001: an issuer's openings reached their owner half a minute late

**Who found it.** An independent, model-run test of the participant's core at its limits, on real processes.

**How it showed.** A registrar lifted its freeze on 10,000 accounts. The custodian's node went on showing them as frozen for 26 to 39 s, and a funded sale expired.

**The cause.** That of [12002](12002-a-cancellation-waited-behind-cancelled-offers.md), for the states of holdings.

**The fix, and what it cost.** The same. See [the pace of reminders](../the-pace-of-reminders.md).

**Which tests show it.** The script 12001, and `nor_does_an_issuers_setting`.
