# 2951: a hold vanished with its page

**Who found it.** An independent, model-run test of the console at `85bf3a9d`.

**How it showed.** A clerk pressed "Put on hold" while the node was down, and left the page. The offer settled when the node came back, and nothing showed that the hold had never arrived.

**The cause.** The loop that repeats a change ended with its page, and only new deals were noted in the tab's storage.

**The fix.** A hold, a cancellation or a revocation is stored before it is sent, and is repeated whatever page is open. Every page lists it until it is confirmed. New offers, releases and grants still stop with their page: a user who has walked away from one may enter it again.

**Which test shows it.** `a_hold_is_repeated_and_a_cancellation_stays_listed_after_their_page_is_left`.

**What it cost.** Nothing. After a reload it stays listed, and the user makes it again.
