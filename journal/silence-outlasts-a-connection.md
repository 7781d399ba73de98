# Silence outlasts a connection

**The problem.** With both mediators dead, a participant that reconnected cleared `NO_MEDIATOR`. The outside check saw it in one run of six. A member forgot who was present
whenever it dialled, and took "I do not know" for "nobody is silent". A new leader says nothing for 2 s, so after an election the node also sent trades that could only time out.

| option | verdict |
| --- | --- |
| keep only the alarm (argued) | The node would still send doomed trades, and a mediator would still forget who is silent. |
| keep the last attendance until a leader sends another (argued) | A member that came back during an election would be refused for up to 2 s more. |
| keep it, and let a new leader say at once whom it has heard (built at `53eb852`) | Chosen. A partial attendance only adds members. It costs each member at most one small message for every 50 ms in which somebody new has reported. |

With the forgetting put back, both tests fail: `cargo test --workspace -- reconnects_knows outlasts_a_change_of_leader`.
