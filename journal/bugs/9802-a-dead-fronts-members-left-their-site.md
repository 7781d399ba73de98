# 9802: the members of a dead front stayed in another site

**How it showed.** A member whose front dies goes to the next replica by number, which is often in another site. It stayed there until its front was back, which added up to 40 ms to its trades.

**The cause.** A member knew only one replica of its site.

| option | verdict |
| --- | --- |
| Go straight to the neighbour | A member that outlives its site would sit out one more silence, and its second reports last for only two |
| Name the neighbour in `node.toml` | It would also serve a node that starts while its front is down. But every existing ledger would need new files |
| **A replica names its neighbour to its readers, and they scout it** | Chosen. The failover is as quick as before, and a reader moves only once the neighbour has given it a head |

So a member is back in its site after about 3 s. While it is with neither replica it scouts them in turn, and so its home as often as before.
A node that has not reached its front since it started knows of no neighbour, and stays where it is until that is back.

**Which test shows it.** `the_members_of_a_front_that_fails_go_on_in_their_own_site` failed without the fix.
