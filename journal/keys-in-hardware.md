# Keys in hardware

**A token wraps one data key for each folder of secrets, and a process opens it once. A governor's Ed25519 key lives in the token itself.**
Only this was built, at `51aa368`, and only against SoftHSM. The rivals were argued.

## The problem

A node signs, decrypts or derives with its keys several times for each trade, so they cannot stay in a module: a call over a network takes about as long as a trade's whole budget of CPU.
They must be opened into memory. What is left to choose is when the module is called.

A node reads its seed file far more often than we had thought: each time that it dials, before each change to the registry, and while it backs up. That is how a rotation needs no restart.

| option | |
| --- | --- |
| The token decrypts each file as it is read | A module that is away would end every node at the next change to the registry, and stall its core meanwhile |
| The same, remembering each file's content | Only a rotation calls the module, but from the core's thread, and while somebody is dealing with a theft |
| **A data key, which the process keeps** | `new-keys` writes the longer file under the same data key, so no running node calls the module. Whoever has read a node's memory and later gets its new seed file can open that. After such a break-in, unwrap and wrap again before rotating |

Each file carries its wrapped data key, so a replica whose token has the same key can take a copy of its twin's. The token's settings are in a file of their own, so that a copied secret
never names a library to load. They are not in `node.toml`, since governance rewrites that, and a governor has none.

## What we nearly missed

`harbourline run` starts a node again for ever, at first within 0.1 s. With a wrong PIN that would lock a real token in seconds, which SoftHSM never does. So `run` leaves a node down after `WRONG_PIN`, and a
process remembers a failure as it does a success.

## What we got wrong

The test passed, and we landed it at `51aa368`. Run again, it failed 3 times in 8, and 3 in 3 on two starved cores: a node was told that there was no such token. Ten nodes had
started at once on one SoftHSM token. We take it that a login rewrites the token's file while another process reads it, but did not trace that. A machine's processes now take turns at a module, and it passed 12 times in 12, and 5 in 5 starved.

```sh
scripts/setup --hardware
cargo test --workspace --test governance hardware
```
