# A mandate's count does not hang on its expiry

**What has been used of a total stays used until the mandate is renewed, revoked or lapses. The grantor's node chooses an expiry that a grant leaves out.**

## The problem

A grant with another expiry started the count at zero. So whoever amended a mandate had to know the expiry on file, and give it again. The command line and the console each listed the mandates and guessed.
That failed when the listing did not show a count ([4202](bugs/4202-a-repeated-grant-without-a-total-refills-it.md)), and when the token could not list at all ([4501](bugs/4501-a-token-that-may-not-read-refills-a-total.md)). A grantee then took its total twice.

## The options

| option | verdict |
| --- | --- |
| Show a count that is kept without a total, as the unapplied patch did | It ends 4202 with one more field, and leaves 4501 |
| A flag in the notice that restarts the count | A new notice, for what a revocation before the grant does already, at the grantor's node and the issuer's alike. `renew` is just that |
| Each core fills in an absent expiry | An issuer's node may have yet to hear of a revocation, and would fill in another. The grantor's node names it in the notice, under a tag that rules out any change in between |
| An absent expiry is always the one on file, as the study proposed | The simplest, but a daily job that grants without a total would stop prolonging its mandate, with no error. So it keeps the manual's rule: only a mandate that is counted keeps its expiry |

A lapse is judged at the grant's own offset, which both nodes read.

## What it cost

A job that refilled a total by giving a new expiry must say `renew`. Until it does, trades beyond the total abort with `NO_MANDATE`, which is the safe side. A renewal counts twice against the 10,000 pairs of one call.
The command line lost 25 lines of guessing, and the node gained 45. A trade costs what it did.
