# A reading of kept ciphers, drafts of aborts, and one row for two deadlines

A model that wrote none of it read the core's changes from `824734df` to `32b18ba0`, but not the table of names. It ran nothing. **It found no loss and no wrong answer.** No existing test lost a line.

| change | what was checked |
| --- | --- |
| A pair's cipher is expanded once | The nonce and the associated data are as they were |
| A helper supposes that its attempt is in turn | The core puts each bid to the same rule before it adopts anything, and a draft that has read a sum which it changes is dropped |
| Helpers draft the aborts of attempts | The request that they are given may have an older local verdict. Only a final abort reads that, and such a draft strays |
| A plain coordinator keeps no rows for its two equal deadlines | Its readers either go through `given_in_role`, or get the same from the record |

A coordinator's contribution now goes ahead of its instruction in one notice, to save an assessment. Since [a plain coordinator sends none](../the-scheduler-as-a-stage.md), only one with controls or netting gains by that.
