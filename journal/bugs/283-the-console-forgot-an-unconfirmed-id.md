# 283: the console forgot the id of a send that it could not confirm

**How it showed.** The journal of [280](280-the-console-said-not-accepted-of-a-commit.md) named it, and a browser then showed it. The answer to a send was lost, the trade committed, and the token was then refused. The console went to its sign-in page,
and afterwards offered an empty form with a new id and no warning. A user could have paid twice.

**What caused it.** Only the form remembered that a send might have gone out. A sign-out, a reload or another page took the form away.

**How it was fixed.** The id is written to the tab's session storage before each send, and removed once the user has been shown an answer that settles it. New trade lists those that are left, each with a link to its outcome.

**Which test shows it.** `the_id_of_a_send_that_was_not_confirmed_outlasts_its_token_and_the_page` in `harbourline/tests/console/participant.rs` failed without the fix.

**What it cost.** Such an id, with the names of its party and its coordinator, stays in the tab after a sign-out. Nothing else of the trade does. It goes when the tab is closed, as the token does.

**A second reader** went through each answer that takes an id off the list, and found two that do not settle it. That is [702](702-another-trade-settled-an-unconfirmed-id.md).
