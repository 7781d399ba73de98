# 10000: a low payment overtook a high one when an account opened

**Who found it.** An independent test of the participant's core.

**How it showed.** A frozen account was opened, its cash went to a low payment, and a high one was left short. It took about 500 open instructions at the node, and no fault. An issuer's opening did the same.

**The cause.** Standings came back 1,024 timers at a time, in the order of deadlines, while votes went by the open account at once.

**The fix.** [A lifted bar wakes its own list](../a-lifted-bar-wakes-its-own-list.md), and the core walks no book. That entry has the options and the cost. It is a rule of format 8.

**Which tests show it.** `a_lifted_bar_wakes_its_list_in_pages_and_lets_no_payment_pass_a_higher_one_meanwhile` tries a suspension and both kinds of freeze, each for three pairs of ranks.
It replaces a test of suspensions alone, which demanded that the core find the stopped rows by itself. Script 10000 shows it on real processes.
