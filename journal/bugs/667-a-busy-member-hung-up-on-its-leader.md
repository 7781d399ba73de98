# Bug 667: a busy member hung up on a leader that it had only not listened to

**How it showed.** The [floods](506-tests-that-fail-by-chance.md) failed now and then on a busy machine, for a call that was held for `NODE_SILENT` and then committed. We recorded every report, every long turn and every dial in 18 runs at a load average of 200 to 500.
Nine honest members were struck off. Seven of them had just hung up on a sound leader, and were going round the replicas at one step for each turn.

**What caused it.** A member gives up on a replica after 0.4 s of silence, and judged that before it read its socket. The runtime also knows nothing of what has come during a turn. So two turns of 0.2 s in a row passed for the leader's silence, although its statuses were waiting.

**How it was fixed.** Before it gives up on either connection, the member asks the kernel whether anything is waiting (`stream/src/link/socket.rs`). A replica that has frozen sends nothing, and is left as soon as before.

**Which test shows it.** `a_busy_member_does_not_hang_up_on_a_leader_whose_word_it_has_yet_to_read`, in `sequencer/tests/over_tls`.

**What it cost.** One system call, when a member is about to hang up.

**A second reader** looked for a member that stays with a frozen replica for ever, by reading. Each look at the socket is followed by a read of it, so what was waiting counts only until it has been read. The test was seen to fail with the fix taken out.
