# 969: side by side dropped an equal leg, and showed a leak that was none

**Equal legs.** The trade was put together from the disks as a set of legs. A store knows each leg's place in its trade, so it is now a map by place. That also puts the legs in the order of the mediator's leaves, where they had been sorted by value.

**Shared memos.** A disk is searched for a memo's bytes, which may as well be another trade's memo, another leg's, or a party's name in a file of settings.
Subtracting the memos that a node rightly holds would not do: a withdrawn allegement stays in the store's files after its row has gone. A search can prove only absence.
So a find counts only where the store holds that leg. Elsewhere the page says that the text is there and that it cannot tell why. A real leak still shows in those words, and still fails `tests/demo.rs`, which demands absence.

**Which test shows it.** `side_by_side_shows_equal_legs_and_takes_no_shared_memo_for_a_leak`.
