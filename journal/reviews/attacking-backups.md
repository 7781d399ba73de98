# Attacking the fixes to backups

The fixes of bugs 110 to 113, 302, 305, 314, 317, 318 and 322 to 324 were read by somebody who had not written them, who looked above all for a backup that is wrongly deleted or promised, and for a forgery that is taken.

| what was tried | what was found |
| --- | --- |
| Why a twin's period was ignored although it was in the object store | The second cause of [bug 175](../bugs/175-a-replaced-store-forgets-the-longer-history.md) |
| A replica gives up its backups for its twin's (318) while the archive stands still (110) | [Bug 194](../bugs/194-a-twin-deletes-what-stood-in-for-an-anchor.md) |
| A full store meets a voucher, or a replica that has just restored | Two missed cases of [bug 305](../bugs/305-archive-crowds-out-backups.md) |
| A thief renames or forges a catalog, or replays a voucher | Nothing, by reading. A voucher fixes the catalog's whole name under the new seed, and that name fixes every byte. A test with a real forgery beside a voucher holds |
| Keys that stand in for a lost seed are used for a backup | Nothing, by reading. They are the member's own later keys |

A node that restores a forgery before the rotation still goes on from it, and then vouches for what it has, as [the guide](../../docs/operate/governance.md) warns.
The scripts of all these bugs held afterwards, without their variants. The five smaller items under 331 were read only where they lie in the same code.
