# Ten minutes, and a lost site

## The questions

Every run on separate machines since format 5 has lasted 40 s, and only one lost a site, by a cut and not by its power. One machine cannot answer these, since the load needs more than its cores, and its sites share a disk.

1. Which rate holds for ten minutes? What grows, or comes round only every few minutes, that 40 s hide?
2. When the leader's site loses power with the counterparty's primary twin, what do the trades wait that can do without it? What do its return and a wiped twin cost?
3. Where does the counterparty's time go when it has a machine to itself?

The layout is that of [the last runs](where-the-time-goes.md#the-method), with one more machine of participants in each site, since the issuers and the busiest members now have twins.
