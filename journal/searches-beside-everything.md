# Look-ups and searches beside everything else

## The problem

`entity` should take 2 ms and reach 20,000 a second on ten cores, and `match` 5 ms and 1,000 a second, while publications change three times a second.
[Both](look-ups-without-the-log.md) [were](match-by-look-ups.md) built for a publication that lasts a night. Searches also took the exports' shares, so two exports held up every `match`.

## What changed

| change | why |
| --- | --- |
| Searches have their own shares, threads, and turns on the holders. Long ones get half of the shares. | They wait for no export, and a quick `match` for no `find`. A heap under 512 MiB has no floor for them. |
| A search is refused when its line is full. | A limit on the wait would refuse searches behind one slow scan. A limit on the line refuses at once, and only crowds. |
| One caller opens a publication for all. `match` asks for an outline instead of the snapshot, and keeps the analysis' base decoded. | Each node fetched all batches for each publication, once for every concurrent request. |
| The cache of big blocks borrows the partitions' idle memory, and gives it back on demand. | It grows from a sixteenth of the heap to a quarter. Soft references were rejected: the node takes their clearing for a full heap. |
| A match's entities are looked up side by side. | In a large cluster each takes several reads from other nodes. |
| The leader does not call itself for its term, and the list of other nodes is kept. | A call and a stream less for each look-up |

## Measured

`benchmarks/match.sh` on a quiet machine: 2.7 million MARC records, five nodes of two threads and 6 GiB on ten cores, and one publication. Old and new ran in turn, three times each.
The nodes had just started, and each step lasted 2 to 4 s after 8 to 14 s of warming. The changes were not measured one by one.

| | before | after | target |
| --- | --- | --- | --- |
| `entity`, one connection: median, ms | 2.1, 2.6, 2.5 | 1.9, 2.3, 2.1 | 2 |
| `entity`, 64 connections: a second | 6,470, 5,180, 6,763 | 9,616, 7,582, 8,067 | 20,000 |
| `match`, one connection: median, ms | 11.5, 12.2, 10.6 | 9.7, 10.9, 10.6 | 5 |
| the same: slowest 1% from, ms | 36, 43, 44 | 37, 52, 34 | 100 |
| `match`, 32 connections: a second | 553, 529, 628 | 594, 584, 677 | 1,000 |
| `match`, 600 connections: a second | 765, 734, 789 | 496, 421, 448 | no fall |

**The rates and the median of `match` are missed**, and `match` gained nothing that these runs can show. They do not exercise changing publications or a full cache.
With one connection the nodes still used eight cores, presumably for compiling. So these are figures of cold code, and the gain of `entity` may be only that of less compiling. A warm look-up once took 0.43 ms, which would be 23,000 a second.

The last row is a loss. That build let 62 searches run at once on a node, where 16 had run before, and a node keeps only 16 idle scorers. The limit is 16 again, and has not been measured since.

## The roofline, and what lost

A look-up must cross TLS twice and read two cached pages, which is under 0.1 ms. In a profile on crowded cores, waking and switching threads took 20%, Jetty 12%, the tables 11%, and the calls between nodes about 15%.
A `match` needs 2 to 4 ms. Its profile was as flat: tiles 15%, threads 13%, fetching and normalizing rows 11%.

| option | verdict |
| --- | --- |
| Optimize methods ten times sooner | On crowded cores the first 30 s fell from 141 matches a second to 49, and the next were no faster (one run each). Dropped. |
| The asking voter brings its own term along | It saves one call of three, but only some askers could share a round. Not built. |
| Search beside the term check, and repeat it if the publication has changed | At three publications and ten searches a second on a node, 30% would run twice. Not built. |
| A cache of answers | It would last a third of a second, and save only the tables' share. Not built. |

Next to try: a warm-up that drills these two requests, and a look-up that probes on the holder when its pages are not cached. A new publication still costs a reader the edition's whole list of pieces.
