# Bug 170: a late message started the log in the past

**How it showed.** As soon as the simulator held the log's time against the true time, 2 of 900 seeds failed. In one, every clock was right, and the log went on 2.5 s behind them. What had expired in that time still counted,
as in [bug 104](104-time-stayed-behind-after-an-outage.md), and the gap closed at one per cent.

**What caused it.** A leader that has not seen the log alive starts from the earliest of the replicas' clocks. It took each peer's clock from whichever message had come last, also if that had been seconds on its way.

**How it was fixed.** A time that is more than 0.1 s earlier than the peer's clock was known to be is believed only once the peer has kept to it for half a second and five messages. A first form counted any earlier times, and a seed with several late
messages in a row broke it.

**Which test shows it.** `a_late_message_does_not_start_the_log_in_the_past_but_a_clock_that_was_set_back_does` in `sequencer/src/replica/clock.rs`, and the simulator's witness of the time in every run.

**What it cost.** A peer's clock that is set back is noticed half a second later.

**A second reading**, of the code alone, tried a paused replica's backlog of messages, a peer's first message, and a clock that is corrected just before an election. It found no way to start the log in the past by more than a message's usual delay.
