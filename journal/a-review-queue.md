# A review queue that empties

## The problem

The page listed the 200 pairs of records nearest to the threshold. Ten decided pairs were all listed again the next night, and of the 100 weakest matches on real records, 82 were copies of one record.
Each decision took five steps.

## What a case is

| option | verdict |
| --- | --- |
| A pair of records, left out once decided | Three copies on one side and two on the other are six decisions. |
| An entity, left out once any of its members has a decision | One confirmation would hide every weak match that joins it later. |
| Two entities, or one entity with its weakest match | Chosen. Any decision between two entities settles them. A confirmation inside an entity settles it only while no weaker match comes. |

Nothing is stored for the queue. It follows from the job's pairs, the publication and the overrides, so two cataloguers, a revert or `override --file` cannot put it out of step.
The price is that each reading scans result files, as the list did. The page takes 50 cases at a time.

A reading holds one publication and its job. At first it took the entities from whatever was latest after the scan, so under `follow` it could list a pair that had gone.

Filtering the same 200 pairs would have emptied the queue for good, with undecided pairs just behind them. So a reading takes 200 pairs, and 10,000 if those leave too few cases.
With ids of 1,000 bytes, the deep reading filled a heap of 512 MiB in `RouteMemoryIT`, so it also ends at 600,000 characters of ids. Beyond either limit the queue still ends, and the page says how many it looked at. Going further needs the decided pairs left out inside the scan.

## One key

A key that decides at once also decides the next case when it is pressed twice. The keys are therefore dead from a decision until the next case has been on the screen for 0.4 s, and a held key does not repeat.
`U` forgets the last decision. Each decision names the publication in which its case was found, so the cluster refuses it if either entity has changed since.
Under `follow`, that refused the key after `U`: the user's own decision had changed the entities. Naming the latest publication is not enough, as the forgetting is published a moment later. So an undone case waits for that publication, and names it.

## Other faults of the page

- **Search.** The cluster finds records in the order of their storage. The page ranks 1,000 at a time. For a word with more hits, the exact title may still be in a later thousand; mending that needs whole titles in the index.
- **Bookmarks.** A secret that stays the same across starts would be caught by any user who listens on the port meanwhile. The secret stays random, and a browser that has opened the new address forwards its old bookmarks.
- **Time left.** The phase's mean pace includes its slow start and any outage. The page uses the last 20 s instead.
