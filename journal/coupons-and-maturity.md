# Coupons and maturity

**Problem.** An issuer must pay every holder of an instrument once, although holders are silent, frozen or hostile, and although its own
node dies or loses its disk half-way. Nobody but the issuer may learn the register, and a plain trade must cost no more.

**Decision.** An event moves nothing by itself. The issuer's scheduler logs the register to itself in pages of 256 rows, and the cores of
the issuer and of each holder file one ordinary dated instruction for each row. [The manual](../docs/integrate/events.md) has the rules.

## Options

| question | taken | instead of | because |
| --- | --- | --- | --- |
| what pays | an instruction for each account | one trade for each 64 accounts | one silent holder would hold up 63 others, and all would learn of each other |
| who reads the register | the scheduler, which logs each page | the core, at `pay_from` | no step may walk a book, and the core may not read history, since replicas keep different amounts of it |
| at most once | the first page of each number stands, and an id is used once | a row for each account at the holder too | an issuer that pays twice makes a gift. It cannot take twice, since the holding is gone |
| telling all members | a cursor for each member, over the issuer's changes | one envelope to all | a member without room would refuse it for all. A member that is admitted later gets everything by the same path |
| when the issuer alleges | at once, with the terms ahead in the same envelope | when the link is calm, as others do | a holder has nothing to match until then |
| where maturities are kept | a table, and the earliest of all in the context | the directory's summary | a plain trade pays one comparison until the first maturity, and no summary grows with the number of bonds |
| a payment's event | each leg's memo, under a reserved id | a field in the update | no stored or sealed format changes, so every trade keeps its bytes |

## The edges

- A cancellation that comes first closes its id, as an instruction's does. Otherwise a late copy of the announcement would pay.
- After a resumption an event is frozen at its issuer alone, by comparing two offsets. No payment commits without that node. An event that has
  filed nothing can be cancelled even after `pay_from`, since the lost history may have had just that cancellation.
- A payment that has used up its attempts goes on as `ID.2`, up to `ID.255`. A hostile holder could otherwise use the issuer's quota for ever.
- Cash that no leg can hold counts as `due`, and is never paid.
- A holder that redeems a holding by itself after the register has been read leaves that payment waiting for funds.
- The sweep keeps a coupon's history until its last page is older than the horizon, so that a twin that replays can read the same pages.
- At first only the call checked that the node still had `record_at`. With 0.1 s of history, 4 of 40 seeds then had a coupon that could neither be read
  nor cancelled, as a sweep had passed while the announcement was on its way. The announcement now carries the length of that history, and the core judges.
- The issuer of an instrument that an account has once held can send it coupons, which cost its node some quota.
- Announcements are in no party's stream, since each would then be stored once for each party. The gateway and the feed ask for those that
  changed in each stretch of the stream, with one call for all of their parties.
