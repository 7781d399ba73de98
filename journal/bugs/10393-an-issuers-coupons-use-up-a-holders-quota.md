# 10393: an issuer's coupons use up a holder's quota

**It is open, and no fix has been tried.**

**Who found it.** An independent test of custody.

**How it shows.** After unfunded coupons on its accounts, a holder gets `QUOTA_EXCEEDED` for its own trades.

**The cause.** The holder's node answers each payment from the quota that its own trades need.

**A likely remedy.** Send those answers only from spare quota, and drop no payment.

**Which test shows it.** Its script, which is expected to fail.
