# Bug 1430: the sequencer's intake thread slept on unread sockets

**How it showed.** `bench --rate 32000` had lost half of its goodput since `7f6beacc`, and `--rate 20000` had a p99 of seconds. Across three sites, a counterparty stuck at 6,000 trades a second with idle processors.
Once the delays behind the levels were exported, the busiest members' sends turned out to wait 150 to 240 ms, at 10,000 trades a second as well as at 28,000. Their levels then refused trades that there was room for.

**What caused it.** The intake thread of `acf0d6dc` sleeps after each bundle, and then takes the next from its queue. The delivery threads put their reports into that same queue.
Under load it was therefore never empty, and the task never gave way until its runtime made it. So the thread slept dozens of times in a row without reading a socket.

**How it was found.** A trial switched each suspect off by itself. Without the sleep, that wait fell to about 40 ms. Without the participant's decider thread, with larger batches, or with the old gaps between batches, it stayed.
Our first guesses were the scheduler's lag, starved helper threads and TCP's timers, since 200 ms is their least timeout. All were wrong.

**What was done.** The task yields after each sleep.

**Which test shows it.** `the_intake_thread_never_sleeps_twice_without_a_turn_for_its_sockets`, in `sequencer/src/node/io_threads.rs`.
