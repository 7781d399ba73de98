# 964: a second click revoked the next mandate

**How it showed.** Revoke took its row away, the next row slid up, and a click on the same spot 0.7 s later revoked that too.
Reading every button found the same in Forget, in Remove leg, in Start turning into Kill, and in "Cancel instruction" turning into its own confirmation, so that a double click cancelled.
A colleague's change moves the rows just as well, with no first click at all.

| option | verdict |
| --- | --- |
| Keep a revoked row in its place | It mends one table, and nothing that a banner or another user moves |
| Always ask | Safe, but a question that always comes is soon answered unread, and revoking is what one does in a hurry |
| Disable a button for a while after it moves | Any delay is beaten by a slower second click |
| That, and ask if the button arrived under the pointer | Chosen |

**How it was fixed.** One component, `guard.js`, makes every such button. An observer of the document notes when one appears, moves or comes to mean something else.
It is then disabled for 0.5 s, which covers a click that is already on its way. If the pointer was inside it at that moment, a click asks first, with no time limit, until the pointer has been elsewhere.
The question opens in the other half of the window, so a third click cannot answer it.

Positions are those in the window. The first design used the document's, which scrolling leaves alone. But when a page that is scrolled to its end loses a row, the rows above slide down the window and keep their places in the document.

**Which tests show it.** `tests/console/clicks.rs`, and `a_second_click_on_start_does_not_kill_the_node_again`. The tests' `press` now checks that its click arrived, since a button may be disabled between finding it and clicking it.
