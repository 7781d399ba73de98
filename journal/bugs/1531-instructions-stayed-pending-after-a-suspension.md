# 1531: instructions stayed pending after a suspension

**Who found it.** A sweep of the simulator's seeds. An independent test then showed it on real nodes.

**How it showed.** After two changes of the registry in a row, funded instructions showed `NEXT_ATTEMPT` until they expired.

**The cause.** A rescan passes over a case whose look is with another thread. That look had seen the old registry and found nothing to do, and its report struck the appointment.

**The fix.** Each look carries the scheduler's generation, which a change of the registry raises. A look of an earlier generation that found nothing to send is taken again.

**Which test shows it.** `a_look_that_a_helper_took_before_a_suspension_ended_is_taken_again`. The two seeds are ordinary tests now.

**What it cost.** One more look for each that is out when the registry changes.
