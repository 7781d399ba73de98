# 5003: a flood of calls starved streams, reads and cancellations

**Who found it.** A model-run test that sent one node twice its capacity as single calls, on one HTTP/2 connection.

**How it showed.** The node kept up with the log, and cancellations took effect within 0.5 s. But their answers, other connections' reads and the stream of updates got nothing for 5 to 10 s.

**The cause.** The API has one thread, and `tokio` gives it two queues: one for tasks that this thread has woken, and one for those that other threads have. By default the second gets one turn in 31.
New calls were in the first. Whatever the core had answered was in the second, behind up to 30,000 of the flood's own answers. So the node preferred beginning calls to ending them.

**The fix** has two parts. The two queues now take turns. And a connection reads 32 KiB, and then lets all other tasks run, so a flood's backlog stays in its own socket.

| one run each of the script, on a starved machine | stream | read | cancellation | payments committed |
| --- | --- | --- | --- | --- |
| before | 5.6 s | 7.5 s | 5.0 s | 33,386 |
| one pending read after each 16 KiB | 6.0 s | 8.5 s | 6.1 s | 37,238 |
| a real pause after each 32 KiB, debug build | 5.6 s | 10.4 s | 8.6 s | 33,715 |
| that, and the queues in turn | 0.6 s | 0.3 s | 0.4 s | 77,562 |

**My wrong guesses.** I blamed the length of the thread's own queue alone. My first limit then limited nothing, since `hyper` reads again for each call that it hands on.
The profile showed only useful work, which was the clue: the order was wrong, and not the amount. The turns were not tried without the limit. Without it, one read can put some 12,000 calls in front of every local wake-up.

**Which tests show it.** The script 5003, `what_other_threads_wake_does_not_wait_for_a_flood_of_the_threads_own_tasks` in `cluster/src/node.rs`, and `a_flood_is_read_a_little_at_a_time_and_whole` in `shell/src/coalesced.rs`.

**What is left.** A cancellation on the flood's own connection waits behind it.
