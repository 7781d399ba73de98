# 4026: a browser's own second try struck an unconfirmed send

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A clerk's token was revoked while a payment waited. It committed, and the tab had struck its id as never sent.

**The cause.** If a connection closes before the answer, Chromium sends the request again, and the page sees only the second answer.

**The fix.** Every refusal that depends on the moment leaves a send in doubt: each retryable one, and `UNAUTHENTICATED`. One that is about the request itself would have met the first try too.

**Which test shows it.** `a_send_stays_listed_if_the_browsers_own_second_try_is_refused`, in a real browser, failed without the fix.

**What it cost.** A send that overload or a quota has turned away shows as not confirmed, and an offer or a change is then repeated while its page is open.

**A first form broke the demo's page,** whose outcomes have a code alone, so an unanswered trade read as failed. `a_second_click_on_start_does_not_kill_the_node_again` caught that.
