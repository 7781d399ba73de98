# What the scheduler costs a counterparty

**The aim was to take looks and attempts from 45 µs a trade to 15. Nothing was changed for it,** because the profile has no part that is worth a redesign, and no time was left to measure the small ones.

`perf record --call-graph dwarf` of `bench --participants 12 --rate 4000 --counterparty --counterparty-cash --settle-within-ms 3000`, in a `quick` build of `2ad19f77`, had 586 samples in the schedulers of all nodes, most of them the counterparty's.
The last column scales those to the 45 µs.

| work | samples | µs |
| --- | --- | --- |
| making the attempt: its own parcels 46, the tree and views 51, encoding and encrypting them 62, the other side's parcel 18 | 234 | 18 |
| reading the case, and assessing it again | 105 | 8 |
| hearing the core's news | 76 | 6 |
| giving turns | 50 | 4 |
| the rest: sending, allegements, gauges and the looks' appointments | 121 | 9 |

- **The attempt alone is over the aim.** Ciphers are only 32 of its samples. The rest is encoding, looking up names, and small maps. The busiest function of all is `memmove`, with 4%.
- **No second assessment would save at most 8 µs, and probably half of that.** 66 of its 105 samples read rows, and the attempt needs the same rows. The core's assessment would also have to be voided by
  a freeze, a bar or a calendar, [which is why it was left before](the-scheduler-as-a-stage.md#the-options).
- Appointments under numbers, in place of keys, would save about 1 µs: putting and striking have 31 samples.

To reach 15 µs, an attempt needs another form, in which a coordinator does not seal its own legs into parcels that it then wraps in views. That changes the protocol.
