# 10710: two issuers' events had one id in ISO 20022

**Who found it.** An independent, model-run test of outside specifications.

**How it showed.** Two issuers called their coupons `2027-Q1`. The seev.039 of one had the `CorpActnEvtId` of the other.

**The cause.** An event's id is unique only for its issuer, whom the message left out.

**The fix.** The first issuer to announce an id keeps it, and any later one's is `ISSUER/ID`. No id has a slash, and nodes keep events for ever, so a new state gives the same.

Putting the issuer before every id was simpler. It would have changed the id of each event that is announced before the upgrade and paid after it.

**Which test shows it.** `two_issuers_events_never_share_an_id`.

**What it cost.** The gateway keeps every event's id in memory. Of two events that shared an id before the upgrade, the later one's remaining messages have a new id.
