# Level 3, and how a cluster reaches it

2027-01-10. Current.

## The problem

Columns, bitmaps and turns need new formats. What three releases stored must still open, and a second hot path for old formats would double the code that decides money.

## The options

- **One stop of all nodes.** The new program would only read old formats. That frees the shard to keep hashes in their buckets, which no checkpoint of level 2 can describe.
  Since [locks went into the index](locks-in-the-index.md), buckets would save about 70 ns a hash: 1.4 µs of a payment's 65. A central bank's outage, and no way back, cost more than that.
- **A rolling upgrade, with conversion at the edge.** There is one set of structures in memory. Until the cluster is finalised, the codecs write level 2's bytes from them, however slowly. We chose this.

## How it is checked

The simulator used to keep one level for a whole run, so only a few stories and real processes ever met the change itself.
`sim --level 2 --finalise` now raises it amid the faults, through the real map where a seed has one. Nodes learn of it up to three seconds apart.
At first 27 of 60 seeds never got there, because simulated nodes named no release and the map rightly refused. Now about one in twelve does not, as its faults leave the map too few sound sites.
