# A store across three sites

**The problem.** The built-in object server keeps one copy, so [the guide for three sites](../docs/operate/sites.md) needs a store that outlasts one. The ledger had never run on a replicated one.

| option | verdict |
| --- | --- |
| A bucket in each site, replicated in the background | It was not tried. A node reads marks that only rise, and refuses a copy that lags |
| MinIO 2025.01, with two drives in each site and two of parity | It was tried first, as it is one program. Its distributed mode refuses loopback addresses inside a container, so it never started, and the guide says nothing of it |
| SeaweedFS, with each filer's own database | It was not tried, since those exchange their changes in the background |
| **SeaweedFS 4.18, with the filers on one etcd cluster, and two copies** | Chosen |

**The trial.** It had six sequencers, two mediators and four participants, of which one was down, on loopback. Segments were 64 KiB, volumes 64 MB, and backups a second apart. Each node's file was given the address of its site's gateway, in place of a name that resolves by site.
One site's nodes, its server and its member of etcd were frozen together, and later killed. The table has the results of that one run, at about 50 payments a second. All 5,982 payments that clients saw commit were in the receiver's balance, which had been restored twice, and the archive was pruned.

| event | result |
| --- | --- |
| A site falls silent, with its sequencers, mediator and store | Commits paused for 0.2 s. The store hung, and backups went on after 62 s, with `BACKUP_FAILING` meanwhile |
| A participant then loses its disk | It restored its backup from the other two sites |
| The site comes back, with the store's disk and none of the nodes' | All nodes became ready, and every alarm cleared |
| All sequencers restart | The store vouched for their log, and all were ready after 1.7 s |

The surprise was that a frozen site made uploads hang for a minute, though the other two were well. Once it was dead, a backup took 1.7 s. Trades did not wait, since the backlog stays on the sequencers' disks.
