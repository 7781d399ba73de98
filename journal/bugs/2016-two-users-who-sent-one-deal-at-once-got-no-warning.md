# 2016: two users who sent one deal at once got no warning

**Who found it.** An independent, model-run test of the console.

**How it showed.** Each review searched before either had sent, and found nothing.

**The cause.** Two entries with different ids are two deals to the ledger, and nothing put their searches in an order.

**What failed.** At first both forms only searched once more after the send. That warned, and the deal still settled twice. Sending on hold until that search would not have covered a trade under mandates (argued).

**The fix.** Before its last search, the console announces the entry through the log, with `AnnounceEntry`. The answer has the party's earlier announcements, from any replica. So the later of two users finds the other's, and sends nothing unless it waives that. The search after the send stays, for entries by programs.

**Which test shows it.** `of_two_users_who_send_one_deal_at_once_only_the_first_enters_it`, in a real browser, failed without the fix.

**What it cost.** A call, a notice and a bounded row for each party, of format 6. Each send takes one more trip through the log and one more search. An entry that was announced and never sent shows to colleagues as pending for ten minutes.
