# Pushing the day

A tester ran commit d35c7b33 on five cores of a shared machine, which the nodes and their Python clients shared. Two clusters ran side by side, one on two cores and one on three. Each node had one thread.
Each trial ran once, unless it says otherwise. Ten times the day's load was offered, but these cores could not reach it, so those rows show overload and not capacity.

After each phase, and every 45 s of the long run, the published entities were compared with a model. `changes` had to turn the previous publication into the new one, an older publication had to read as before, and ten old ids had to be kept, forwarded or unknown.
The records, the entities and the histogram of scores were also compared with the model or a fresh full job: at the end of a cluster's phases, and every sixth time in the long run.
Look-ups and matches asked for records that never change, and each answer was checked. Of harvests, which were pages of 100 from the API, only the status was checked. **No answer was wrong, no confirmed record was lost, and no node ended by itself.**

A client sent no request while too many of its kind were open, so the rates reached are below those offered. Waits are the median and the longest. "Published" is the wait of `GET follow`, asked once a second. Disk is that of all nodes, with their Raft logs. Misses are in **bold**.

| trial | cores; nodes; records | offered, a second | reached, a second | waits | refusals | disk, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 10,091 publications in 30 minutes, with 11 faults: kills, pauses, SIGTERM, and all nodes killed | 2; 3 of 512m; 2,100 | one writer, about 8 changes | 5 to 8 rounds; 1.7 to 4.5 after a restart | published within 1.1 s at each check, and once 5.4 s | not counted | 37 before, 60 at rest; 220 and 539 files |
| Stalls under faults, at full traffic | 3; 6 of 768m; 400,000 | 1,000 look-ups, 50 matches, 50 loads, and jobs | **about 490** look-ups | The client's backlog passed 80 s, so it was stopped. | | |
| the same with a backlog of at most a second, and six faults | the same | the same | **about 500 to 850** look-ups, 40 to 50 matches, **13 to 50** loads | longest gap: 2.9 s for look-ups and 4.0 s for loads, with a frozen leader; slowest load 10.5 s | not counted; all 164,000 answers right | not measured |
| A: the day, at a tenth of its look-ups | 3; 5 of 768m; 112,000 | 50 loads, 100 look-ups, 10 matches, 1 harvest | all | published 4.9 and 12.5 s on cold code, later 1.2 and 2.4 s | none | 97 to 107 |
| A: ten times the day, 40 s, 1,000 writers | the same | 500 loads, 10,000 look-ups, 500 matches, 10 harvests | **76** loads, **38** look-ups, 142 matches, 7 harvests | loads 9 and **40 s**; look-ups 0.8 and **29 s**; published 23 and 32 s. The next phase was as quick as a calm one. | 2,112 matches, in a median of 0.2 s, and 81 harvests; **no load or look-up** | to 142 |
| A: 4,000 sources at once | the same | 4,000 loads in one second | all in 21 s | loads 11 and 19 s; look-ups 1.9 and **15 s**; published 3.8 and 15 s | none | 144 to 154 |
| A: one source, 30 s, 300 writers | the same | 500 loads | 189, each after about one 409 | loads 1.4 and 4.2 s; published 4.8 and 8.5 s | none | 176 to 218 |
| A: a block of 8,000, 25 s | the same | 500 changes in 50 loads | 487 | published 8.9 and **13 s** | none | to 270 |
| A: an entity of 3,000, 25 s | the same | the same | 472 | published 6.0 and 8.4 s | none | to 301; **322 after 45 s of rest** |
| B: 4,000 sources, 100 s, 2,500 writers | 3; 5 of 512m; 151,000 | 500 loads of 3 records, 100 look-ups | **83** loads, 46 look-ups | loads 7 and **180 s**; published 83 and **106 s**. The leader's heap was nearly full. | **no load**; 3 searches | 143 to 383 |
| B: the leader and another node killed, 45 s | the same | 100 loads | 65 | published 34 and **59 s** | broken connections; 12 503s | to 450 |
| B: an entity of 10,000, beside a full job | the same | 20 loads | 19 | published 33 and **42 s** | none | to 491 |
| B: a block of 40,000, with two kills | the same | 1,000 changes in 50 loads | 835 | published 60 and **82 s** | broken connections | to 696; **583 after 40 s of rest** |
| 4,000 writers on ten nodes, 70 s | 3; 10 of 512m; 2,000 | each without a pause | 150 to 200, and **3** while the lead moved | loads 27 and **97 s** with repeats; all published 3 s after the end | 5,118, of which **1,201 were time-outs** | not measured |
| 4,000 sources, 270 s, and again 330 s, 200 writers | 3; 5 of 512m; 1,800 at first | 500 loads | 190 to 200, **falling to 51 and 57** | published up to **67 and 123 s**; afterwards, at 50 loads a second, medians of **32 and 60 s** | **none** during the overload | 61 to 343; 61 to 372, and **365 after 30 s of rest** |
| 4,000 sources, 300 s, 100 writers who only add | 2; 3 of 512m; 2,000 at first | each without a pause | about 180, steadily | loads 0.4 and 3.4 s; a round every 1.5 to 2 s | none | not measured |

The trials on ten nodes and with writers who only add checked only that every confirmed record was stored, and that the publication caught up.

The long run had 461 compactions, and a full job fell due 76 times. So it shows 10,000 publications of one order, but no chain of jobs that long. Folds were not counted. Its files stayed between 500 and 2,200, and a node's open files near 300.

Every cluster caught up by itself, and healed after its faults. The disks did not return to their first size within the 30 to 45 s of rest. The cluster keeps a day of publications and its Raft logs, so this proves no leak, but the freeing of disks after heavy use is not shown.

The trials showed two bugs: [look-ups waited behind small loads](bugs/look-ups-wait-behind-small-loads.md), and [steady small loads filled the leader's heap](bugs/steady-small-loads-fill-the-leaders-heap.md).
