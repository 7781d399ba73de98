# Keys and governance, attacked

The fixes of 114 to 118, 327, 403, 415 and 417 were read by somebody who had not written them, and what seemed wrong was tried on the cores or on real processes.

**Found and fixed.** The replay of lost changes [missed four cases](../bugs/415-what-was-taken-back-counted-again.md). It also let a counterparty [stop a member](../bugs/397-a-laggard-stops-a-repetition.md), and
[left a member without a backup](../bugs/398-a-replayed-rotation-strands-a-member.md).

**Reproduced, and open.** [Twins differ](../bugs/117-a-rotation-to-keys-that-nobody-has.md) if one has a seed that was given up. Three [smaller holes](../bugs/417-stolen-tls-keys.md) now have tests.

**Read, with nothing found.** `new-keys`, `rekey-sequencer` and an admission only add to a file of secrets, or leave it alone. A replayed change must have a quorum's signatures, cover its parts and follow the last change, like any other.
The API issues a certificate only for the name of a seed that it has, so a stranger cannot fill its cache.

**Seen by reading only.** `rekey-sequencer` with a spare copy of the records that lacks an earlier replacement writes the earlier pin back. That has since been shown and fixed, as [bug 460](../bugs/460-spare-records-bring-a-stolen-key-back.md).
