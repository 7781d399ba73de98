# 4030: Python did not take a hold to a twin of format 5

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** During an upgrade the new twin hung. A hold was given up after 20 s, although the old twin was sound.

**The cause.** The library left `change_id` out for an old twin only if no try with it could have gone out.

**The fix.** It always may, as the Rust and Java libraries let an old twin pass over the field. Other fields keep the old rule.

**Which test shows it.** `test_a_hold_reaches_an_old_twin_while_the_new_one_hangs`, which has been run only with the fix, and the script, which failed without it.

**The cost.** Until `govern upgrade`, the hung twin's late copy can put the offer on hold again, as under format 5.
