# 2509: a sequencer that was moved as the manual says could not start

**Who found it.** An independent test of the operator's tools, at `85bf3a9d`.

**How it showed.** Its file kept the health port at the lost machine's address, where the new one cannot listen.

**The cause.** Without `--health-port`, the move kept the old endpoint, host and all.

**The fix.** A health port on the replica's host goes to the new host, under the same number. If it was on another host, the command asks for `--health-port`.

**Which test shows it.** `a_sequencers_health_port_moves_to_its_new_machine`.

**What it cost.** Whoever moves a replica to another address of the same machine now finds its health port there too.
