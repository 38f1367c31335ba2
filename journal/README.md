# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. An entry describes the code
of its day, and the [manual](../README.md#documentation) describes today's. The last column says where a later decision replaced it.
The work between 0.7.0 and the first commit of 0.8.0 came into the history as one commit, so the commits that entries name from that time are not in it.

## The shape of a job

| entry | decision | superseded |
| --- | --- | --- |
| [count-first](count-first.md) | A sample finds the big keys, a matrix counts them, and sorted runs split their blocks | |
| [planner](planner.md) | Patches of tiles in two cost classes, compared with BlockSplit and PairRange | The shape of a patch by [patches-as-cliques](patches-as-cliques.md) |
| [patches-as-cliques](patches-as-cliques.md) | A worker takes the tiles among a set of sub-blocks | |
| [light-without-a-barrier](light-without-a-barrier.md) | The smallest blocks are scored as soon as their shard is counted | |
| [many-keys](many-keys.md) | A record with very many keys takes its own path | |
| [result-size-estimate](result-size-estimate.md) | A preview scores a sample to size the result | |
| [memory-of-jobs](memory-of-jobs.md) | A job's memory follows the node's limit | In part: giants no longer pass through one task, see [count-first](count-first.md). Its separate shares, by [one-memory-budget](one-memory-budget.md) |
| [one-memory-budget](one-memory-budget.md) | One budget with ordered uses and floors, in place of shares that added up to more than the heap | |
| [one-budget-on-the-leader](one-budget-on-the-leader.md) | Plans, waiting commands and connections have limits, and the excess waits | |
| [pace-of-small-loads](pace-of-small-loads.md) | A leader that is short of heap paces small loads | |
| [what-staying-up-costs](what-staying-up-costs.md) | The fixes of stalls and memory, timed together | |
| [tasks-that-wait-for-memory](tasks-that-wait-for-memory.md) | A task keeps its place while it waits for more memory | |
| [one-local-runner](one-local-runner.md) | One runner for flows outside a cluster | |
| [one-exchange](one-exchange.md) | Records travel once, and blocks are counted where they land | For big blocks by [count-first](count-first.md) |
| [pair-ownership](pair-ownership.md) | A pair belongs to its first key by rule and hash | In part: big keys now come first, see [count-first](count-first.md) |
| [keys-first](keys-first.md) | A whole job sends bare keys first if its records have many | By [many-keys](many-keys.md) |
| [scratch-of-a-marc-job](scratch-of-a-marc-job.md) | What a MARC job's partitions hold at their peak, and how it was lowered | |

## Scoring and results

| entry | decision | superseded |
| --- | --- | --- |
| [scoring-kernels](scoring-kernels.md) | Vector kernels that compare one text with 64 | For Jaro-Winkler in large joins by [slicing-jaro-by-bits](slicing-jaro-by-bits.md) |
| [slicing-jaro-by-bits](slicing-jaro-by-bits.md) | Jaro-Winkler on 512 texts at once, a bit for each | |
| [small-blocks](small-blocks.md) | Small blocks are bound by moving records, not by scoring | |
| [fold-by-table](fold-by-table.md) | Folding text by table, with ICU as the definition | |
| [normalizing-marc](normalizing-marc.md) | Normalizers scan bytes, and see each distinct list once | |
| [ordinary-records](ordinary-records.md) | What a MARC record outside the big blocks costs, and what longer runs and pieces gain | |
| [result-encoding](result-encoding.md) | Pages hold runs of outcomes | For tiles by [reference-rows](reference-rows.md) |
| [reference-rows](reference-rows.md) | Tiles are stored as reference rows and exceptions | Its coding of exceptions and its cutting order by [layers](layers.md) |
| [layers](layers.md) | Rows with the same value share their exceptions; the roofline of a tile | For wide models, by [factored-tiles](factored-tiles.md) |
| [cost-of-real-records](cost-of-real-records.md) | The join by the rarest word, and each stage's distance from its limit on real MARC | |
| [factored-tiles](factored-tiles.md) | Wide models join each test once into lines of bits, and store those lines | In part, by [cheaper-joins](cheaper-joins.md) and [any-weights-in-factored-pages](any-weights-in-factored-pages.md) |
| [outcomes-apart-from-weights](outcomes-apart-from-weights.md) | Only a summary depends on the weights, and the pages' headers give it for any others | |
| [reading-where-the-files-are](reading-where-the-files-are.md) | Look-ups and `verify` run on the nodes that hold the files | |
| [readers-hold-their-job](readers-hold-their-job.md) | A read that has begun outlives a drop | |
| [export-speed](export-speed.md) | Where an export's time goes | |
| [tiles-on-small-nodes](tiles-on-small-nodes.md) | Long lists stay packed, and a task of tiles runs alone on a small node | |
| [cheaper-joins](cheaper-joins.md) | Edit distances by length, stems, signatures of words, and listed hits | |
| [any-weights-in-factored-pages](any-weights-in-factored-pages.md) | Factored pages count by outcome where weights do not add up exactly | |
| [swapped-letters](swapped-letters.md) | A variant of each edit kernel, at up to 1.9 times the cost | |

## Entities and match quality

| entry | decision | superseded |
| --- | --- | --- |
| [entities-by-contraction](entities-by-contraction.md) | Connected components by contracting stars, in few rounds | its questions and `finish`, by [entities-with-few-requests](entities-with-few-requests.md) |
| [entities-with-few-requests](entities-with-few-requests.md) | One question a star, rounds sized by what remains, and the last links solved at the homes | |
| [jobs-keep-their-matches](jobs-keep-their-matches.md) | A job stores its matches apart, so entities need not decode every pair | |
| [splitting-entities-by-rules](splitting-entities-by-rules.md) | Joining best first, and leaving out joins that break a rule | |
| [owners-on-small-nodes](owners-on-small-nodes.md) | Crowded owners are dealt their components by size, and the records of conflicts spill | |
| [marc-preset](marc-preset.md) | How the MARC preset's rules and weights were chosen | Some rules and its figures, by [marc-false-merges](marc-false-merges.md) |
| [marc-false-merges](marc-false-merges.md) | False merges that MARC 21 tells apart, and what each change costs in recall | |
| [evaluating-entities](evaluating-entities.md) | Entities are judged by their sizes, and missed pairs by reading every pair | |
| [normalizers-for-people](normalizers-for-people.md) | Dates, patterns, sounds and word lists from libraries | |
| [training](training.md) | How `train` tells corrupted duplicates from relatives, and its figures beside Splink's | In part by [training-faults](training-faults.md) and [what-training-refuses](what-training-refuses.md) |
| [linking-across-sources](linking-across-sources.md) | The source is one more earlier key, and a majority vote keeps the balance | |
| [two-unexplained-differences](two-unexplained-differences.md) | Why Splink finds fewer matches, and an oracle for the entities of large components | |
| [refitting-the-marc-preset](refitting-the-marc-preset.md) | The open date's giant block, missed copies by kind, and why trained weights were not taken | |
| [generic-titles](generic-titles.md) | Telling generic titles without counting them, and why a fit under constraints misses F1 0.97 | |
| [frequency](frequency.md) | Bands as levels, exact counts, and renewing only the records whose value changed its band | |
| [training-faults](training-faults.md) | Four faults of training without labels, competing pairs, and a sample of records with all their pairs | |
| [what-training-refuses](what-training-refuses.md) | A stated `one_per_source`, the least labels, the preset's look-alikes, and jobs without weights | |
| [readings-of-a-part](readings-of-a-part.md) | A numbered part has three readings in place of 108 | |
| [a-job-with-no-configuration](a-job-with-no-configuration.md) | How `suggest` chooses rules and levels for a table, and its figures beside Splink's | |

## Reading files

| entry | decision | superseded |
| --- | --- | --- |
| [input-as-it-comes](input-as-it-comes.md) | Which everyday files to read, and which to refuse | For quotes, by [stray-quotes](stray-quotes.md). For OAI-PMH ids, by [oai-harvests](oai-harvests.md) |
| [stray-quotes](stray-quotes.md) | Why no rule about stray quotes can be right, and the contract that replaces more rules | By [one-rule-for-quotes](one-rule-for-quotes.md) |
| [folders-and-their-names](folders-and-their-names.md) | What a folder's names may decide: the order of files, partitions and sources | |
| [hardwood-behind-one-class](hardwood-behind-one-class.md) | One class holds all use of the Parquet library's internals | |
| [undecodable-text](undecodable-text.md) | Finding the record that holds undecodable bytes | |
| [reading-marc](reading-marc.md) | What marc4j does, and what had to be written around it | |
| [latin1-or-marc8](latin1-or-marc8.md) | Telling Latin-1 from MARC-8 by spelling | |
| [broken-dumps](broken-dumps.md) | An empty or cut dump must not replace a source | In part: a dump that shrinks is now refused too, see [counting-at-load](counting-at-load.md). For rejects and open ends, by [damaged-dumps](damaged-dumps.md) |
| [damaged-dumps](damaged-dumps.md) | A damaged dump removes nothing, and recurring rejects are excused | For refusals and usual flaws, by [held-records](held-records.md) |
| [oai-harvests](oai-harvests.md) | The caller states the OAI-PMH prefix, and pages must form a whole list | For order and wholeness, by [harvests-by-datestamp](harvests-by-datestamp.md) |
| [continuations-by-the-stored-record](continuations-by-the-stored-record.md) | The stored title tells a MARC continuation | |
| [marc-on-bytes](marc-on-bytes.md) | One record of bytes for all four MARC readers | |
| [one-rule-for-quotes](one-rule-for-quotes.md) | The weakest rule under which stray quotes hide no readable row | |
| [what-cannot-be-read](what-cannot-be-read.md) | Stray text, open scripts, wide encodings, continuations and partitions: keep it, or ask | |
| [harvests-by-datestamp](harvests-by-datestamp.md) | Datestamps and counts decide a harvest, and one file may not displace another unasked | |

## Loads and data sets

| entry | decision | superseded |
| --- | --- | --- |
| [load-speed](load-speed.md) | Where a load's time goes | For large files and many small sources by [loading-in-pieces](loading-in-pieces.md) |
| [loading-in-pieces](loading-in-pieces.md) | Large files in pieces, and small sources in bundles | Its figures, by [reading-bytes](reading-bytes.md) |
| [loads-on-many-machines](loads-on-many-machines.md) | What 5,000 batches cost the leader, and when compaction pays | |
| [reading-bytes](reading-bytes.md) | Readers without characters or rows, and the limit of a load | |
| [keeping-the-byte-reader](keeping-the-byte-reader.md) | `PlainTable` saves a sixth of a node's time in a CSV load, and stays | |
| [memory-of-loads](memory-of-loads.md) | Bounding the memory of loads, above all of Parquet | Its separate shares, by [one-memory-budget](one-memory-budget.md) |
| [segment-compression](segment-compression.md) | Why segments use zstd and not lz4 | |
| [settling-replaced-rows](settling-replaced-rows.md) | Replaced rows are found by merging id indexes | |
| [counting-at-load](counting-at-load.md) | Counting live records, and the limit on shrinking | For parts of one source, by [loads-on-many-machines](loads-on-many-machines.md) |
| [changes-in-order](changes-in-order.md) | The client holds a position, so that a late request cannot undo a newer one | For requests without a position, by [no-implied-position](no-implied-position.md) |
| [no-implied-position](no-implied-position.md) | A change without a position is older than all others | |
| [one-request-table](one-request-table.md) | Six histories of request keys become one table that is bounded in bytes | For the keys of loads, in part by [small-loads](small-loads.md) |
| [compaction](compaction.md) | Merging batches, packing files, and undo | When to merge and to give way, by [loads-on-many-machines](loads-on-many-machines.md) |
| [cheap-loads](cheap-loads.md) | Where a MARC load's time goes; larger bundles and a faster multipart search | |
| [held-records](held-records.md) | A doubtful dump holds what it lacks, as copies in its own batch | |
| [renamed-records](renamed-records.md) | How a record keeps its lasting id and overrides under a new record id | Its two tables, by [one-kind-of-table](one-kind-of-table.md) |
| [small-loads](small-loads.md) | Small loads go through the leader in groups, with one file and one log entry | |
| [marc-stored-once](marc-stored-once.md) | Why a load keeps both columns and originals, and smaller originals | |
| [columns-that-cite](columns-that-cite.md) | A segment's text columns cite its originals, so a title is not stored twice | |
| [syncing-feeds](syncing-feeds.md) | How far `sync` has come is saved with each batch | |

## The next night

| entry | decision | superseded |
| --- | --- | --- |
| [next-night](next-night.md) | Comparing snapshots, choosing the parent, and falling back to a full job | The comparison of whole sources and the limit on layers, by [rounds-without-scans](rounds-without-scans.md) |
| [change-rounds](change-rounds.md) | One round for both kinds of change, with stored key hashes and giants | Its key hashes, by [job-tables](job-tables.md). Its reads of inherited files, by [rounds-without-scans](rounds-without-scans.md) |
| [masks-by-id](masks-by-id.md) | A mask lists ids by key, and applies on reading | By [rounds-without-scans](rounds-without-scans.md) |
| [new-weights](new-weights.md) | New weights and an exact histogram without comparing | |
| [entities-from-changes](entities-from-changes.md) | The usual stages run on dirty components, and patches hold the rows that differ | For small changes, by [repairing-entities](repairing-entities.md) |
| [unchanged-records](unchanged-records.md) | A dump lists its unchanged records again, with masks and a patched index | |
| [checking-the-mask](checking-the-mask.md) | How the commit checks a mask, and why the pairs that went are still scored | The check at each commit, by [rounds-without-scans](rounds-without-scans.md) |
| [digests-for-text](digests-for-text.md) | Passing over unchanged records in MARCXML, tables and JSON Lines | |
| [when-a-full-job-is-cheaper](when-a-full-job-is-cheaper.md) | When a later job gives way to a full one | |
| [roofline-of-a-later-night](roofline-of-a-later-night.md) | A later job's fixed and growing costs, and what each change gained | Its filter and excerpts, by [job-tables](job-tables.md) |
| [trimming-a-later-job](trimming-a-later-job.md) | Five trials on change rounds, folding by bytes, and giving way when most small blocks are touched | Its folding, by [rounds-without-scans](rounds-without-scans.md) |
| [fixed-costs-of-entities](fixed-costs-of-entities.md) | Fixed costs outweigh the passes over all ids | By [repairing-entities](repairing-entities.md) and [small-runs](small-runs.md) |
| [inputs-and-kept-files](inputs-and-kept-files.md) | Stored digests decide what a job builds on, and a walk finds the files that it keeps | |
| [job-tables](job-tables.md) | Look-ups in `rows` and `keys` replace the scan of key hashes | When its stages start, by [cheaper-tables](cheaper-tables.md) |
| [cheaper-tables](cheaper-tables.md) | Every byte of a full job; tables that start early, coded rows and short postings | |
| [rounds-without-scans](rounds-without-scans.md) | A later job stores a head, and reads only its changes and their partners | Its trust in inherited files outside rounds, by [inherited-files](inherited-files.md) |
| [inherited-files](inherited-files.md) | A commit has one holder verify each inherited file, except in an order's later rounds | |
| [repairing-entities](repairing-entities.md) | Entities and publications are repaired by look-ups, also inside a giant component | |
| [rounds-on-a-large-cluster](rounds-on-a-large-cluster.md) | What would grow in a round's job on 210 nodes, and how each part was bounded | |
| [rounds-at-full-size](rounds-at-full-size.md) | The same for a round's entities and publication | |
| [the-waits-of-a-rounds-job](the-waits-of-a-rounds-job.md) | A test counts a round's waits in a row, and the job has fewer | |
| [asking-the-holders](asking-the-holders.md) | A round's entities and publication leave old segments and indexes to their holders, and wait once for a probe | |
| [a-reader-of-fresh-changes](a-reader-of-fresh-changes.md) | Reading just published records takes a few fan-outs | |
| [a-dump-by-its-changes](a-dump-by-its-changes.md) | The indexes tell which rows a dump has moved; why small changes cannot pass it | |

## The catalogue

| entry | decision | superseded |
| --- | --- | --- |
| [publications](publications.md) | How lasting ids are paired, stored and looked up | Its overlay, by [one-kind-of-table](one-kind-of-table.md). Its history, by [a-history-of-seconds](a-history-of-seconds.md) |
| [overrides](overrides.md) | Decisions are kept by position in the replicated state, and act as the rules do | Its `--together` is now `--move`, see [joining-whole-entities](joining-whole-entities.md) |
| [originals](originals.md) | Whole MARC records in compressed pages behind a segment's columns | The layout of its pages, by [marc-stored-once](marc-stored-once.md) |
| [merged-marc](merged-marc.md) | What goes into a merged MARC record | In part by [merged-holders-and-copies](merged-holders-and-copies.md) |
| [merged-flow](merged-flow.md) | How an entity's members are brought together | |
| [searching-publications](searching-publications.md) | `find` and `match` as file tasks, without a run | For spellings, by [search-spellings](search-spellings.md). For `match`, by [match-by-look-ups](match-by-look-ups.md) |
| [a-short-chain-of-calls](a-short-chain-of-calls.md) | Which calls a look-up waits for on real machines | |
| [look-ups-without-the-log](look-ups-without-the-log.md) | How look-ups stay fresh without a log entry | Its 5 ms, by [match-by-look-ups](match-by-look-ups.md) |
| [source-credentials](source-credentials.md) | A client signs a library's certificate, and the cluster registers it | |
| [search-index](search-index.md) | A publication keeps hash tables from words and keys to segments | For `match`, by [match-by-look-ups](match-by-look-ups.md) |
| [the-catalogues-readers](the-catalogues-readers.md) | Deletions for a source, the limit on exports, and look-ups on a job | |
| [cataloguer-page](cataloguer-page.md) | Reasons in a cataloguer's words are found by trial | |
| [look-ups-during-a-job](look-ups-during-a-job.md) | What a look-up costs, and why look-ups miss their target during a job | |
| [joining-whole-entities](joining-whole-entities.md) | `--together` renames entities before they are saved | |
| [what-a-decider-has-seen](what-a-decider-has-seen.md) | Rival splits, and a repeated key on the page | |
| [importing-overrides](importing-overrides.md) | A table of decisions is added whole, and a second load changes nothing | |
| [entity-change-times](entity-change-times.md) | When each entity last changed, and what else a merged record depends on | Its layers, by [one-kind-of-table](one-kind-of-table.md) |
| [one-kind-of-table](one-kind-of-table.md) | Layers that merge geometrically, with filters, numbers as keys and one cache | |
| [match-by-look-ups](match-by-look-ups.md) | `match` through the job's tables, and tiles against cached big blocks | Its shares of memory, by [searches-beside-everything](searches-beside-everything.md) |
| [merged-holders-and-copies](merged-holders-and-copies.md) | Holders, copied records, links and valid MARCXML in merged records | |
| [search-spellings](search-spellings.md) | Searches and the index share their spellings of words and numbers | |
| [matching-a-list](matching-a-list.md) | `match` for tables without ids, with slips in their headings, or against MARC | |
| [standing-orders](standing-orders.md) | `follow` is a row of the replicated state, whose rounds the leader runs and fences | |
| [a-pipeline-of-rounds](a-pipeline-of-rounds.md) | The next round's job and entities run beside a publication | |
| [taking-over-ids](taking-over-ids.md) | A first publication pairs another system's ids with its entities | |
| [serving-harvesters](serving-harvesters.md) | OAI-PMH and SRU from servers without state, with datestamps that miss nothing | |
| [a-review-queue](a-review-queue.md) | A case is a pair of entities, and a decided one stays away | |
| [health-of-sources](health-of-sources.md) | The log tells a source's last load, and a survey counts its duplicates and missing fields | |
| [a-history-of-seconds](a-history-of-seconds.md) | Several publications a second: a day of whole ones, and an archive of changes | |
| [searches-beside-everything](searches-beside-everything.md) | Searches have memory and turns of their own, and a publication is opened by what changed | |

## Scheduling

| entry | decision | superseded |
| --- | --- | --- |
| [moving-work](moving-work.md) | Idle workers take tasks, up to a limit on comparisons | Its limits, by [slack-in-the-balance](slack-in-the-balance.md) |
| [slack-in-the-balance](slack-in-the-balance.md) | Moved work stops at 1.18 times the mean, and speeds count only after 5 s | |
| [short-runs](short-runs.md) | Short runs pass long ones | |
| [worker-protocol](worker-protocol.md) | Workers and the leader exchange whole states | |
| [cancelling-tasks](cancelling-tasks.md) | Stopping a cancelled task, also within one long pair | |
| [first-job](first-job.md) | Warming a node up for its first job | |
| [secondary-warm-ups](secondary-warm-ups.md) | What each secondary warm-up saves, and why the one for look-ups went | |
| [the-leaders-core](the-leaders-core.md) | Less work for the leader on each task | In part: the leader's rehearsal and benchmark were removed, see [one-local-runner](one-local-runner.md); Jackson's arrays gave way to a codec of our own |
| [the-leader-at-1000](the-leader-at-1000.md) | The leader waits less between stages, and workers outlast its loss | |
| [compute-nodes](compute-nodes.md) | Members with a role, which leave no trace and wait for the storage nodes on their own side | |
| [stragglers](stragglers.md) | Comparing times stage by stage finds a slow worker early | |
| [small-runs](small-runs.md) | A small run stays in the leader's process, and logs only its start and its commit | |
| [no-machine-holds-a-round-up](no-machine-holds-a-round-up.md) | Light stages stay with the leader, and late tasks and look-ups are repeated elsewhere | |
| [commits-that-wait-for-little](commits-that-wait-for-little.md) | Roll calls count node by node, and late saves, confirmations and healing are hedged | |
| [silent-compute-nodes](silent-compute-nodes.md) | A silent compute node's partitions are made again at once | |
| [where-a-failed-task-goes](where-a-failed-task-goes.md) | A failed task goes to a node that could do it, and to a spared one last | |

## The network

| entry | decision | superseded |
| --- | --- | --- |
| [transport](transport.md) | A lean protocol on BoringSSL between nodes | In part: BoringSSL now comes from Netty itself, see [a-nodes-overhead](a-nodes-overhead.md) |
| [a-nodes-overhead](a-nodes-overhead.md) | Fewer packets and compilations beside the tasks | |
| [exchange](exchange.md) | How partitions are stored and fetched | In part: above 256 nodes, [few-peers](few-peers.md) replaces the direct exchange and its standing mesh |
| [few-peers](few-peers.md) | A grid in the transport, so that each node has few peers | |
| [entry-code](entry-code.md) | Entries travel in a trained prefix code | For large records, by [large-records](large-records.md) |
| [fewer-bytes-a-record](fewer-bytes-a-record.md) | Two bytes of context, keys left out of bodies, and a stored sample | |
| [large-records](large-records.md) | Large records send their keys first, in a faster code | |
| [heartbeats-as-held-calls](heartbeats-as-held-calls.md) | Heartbeats are calls that the leader holds | In part: large clusters add [gateways](gateways.md) |
| [gateways](gateways.md) | A large cluster calls its leader through gateways | |
| [crowds-at-the-voters](crowds-at-the-voters.md) | Waiting nodes leave the voters alone | |
| [dead-links](dead-links.md) | A node that cannot reach some of the others is left out | In part: [failure-detector](failure-detector.md) decides when a link counts |
| [failure-detector](failure-detector.md) | One state machine judges members, and overload does not mislead it | In part, by [slow-machines](slow-machines.md) and [silent-compute-nodes](silent-compute-nodes.md) |
| [supervising-a-node](supervising-a-node.md) | A node whose lasting work ends or stands still dumps its threads and exits | |
| [half-cut-leaders](half-cut-leaders.md) | A leader with poor links gives way | |
| [slow-machines](slow-machines.md) | Slow machines are judged against their peers, and small transfers are hedged | |

## Consensus and storage

| entry | decision | superseded |
| --- | --- | --- |
| [reads-go-through-the-log](reads-go-through-the-log.md) | Why a read waits for a log entry | For published entities, by [look-ups-without-the-log](look-ups-without-the-log.md) |
| [voters-never-restart-on-their-log](voters-never-restart-on-their-log.md) | A restarted voter cannot know that its disk is current | |
| [restarting-on-proof](restarting-on-proof.md) | Voters restart by themselves only if two old disks cannot hide a change | |
| [ids-without-clocks](ids-without-clocks.md) | Numbers skip by random steps where a history may fork | |
| [losing-the-leader](losing-the-leader.md) | Recovering from a lost leader sooner, with the same time-outs | In part: [a-leader-that-hangs](a-leader-that-hangs.md) shortens them |
| [a-leader-that-hangs](a-leader-that-hangs.md) | Voters call a quiet leader, and elect after 2 s without an answer | |
| [ratis-acknowledgements](ratis-acknowledgements.md) | A guard that lets a follower acknowledge only what is on its disk | By [patching-ratis](patching-ratis.md) |
| [patching-ratis](patching-ratis.md) | The faults in Ratis, and why the build patches it | |
| [copies-and-garbage](copies-and-garbage.md) | Deleting files without a grace period | |
| [repair-by-priority](repair-by-priority.md) | Loads are spread evenly, and endangered files are repaired first | Its speed, by [healing-speed](healing-speed.md) |
| [named-references](named-references.md) | A file's life apart from its place, and references that outlive jobs | |
| [checkpoints](checkpoints.md) | Garbage waits for a copy of the state, so that recovery survives compaction | |
| [full-disks](full-disks.md) | Keeping a reserve, and getting out of a full disk | |
| [backups-and-credentials](backups-and-credentials.md) | Cold backups, leaked credentials and the nightly script | Its restore, by [one-id-for-each-history](one-id-for-each-history.md). The stop after a leak, by [rotating-certificates](rotating-certificates.md) |
| [one-id-for-each-history](one-id-for-each-history.md) | A forced recovery and a restore draw a new cluster id | |
| [one-durability-policy](one-durability-policy.md) | What a confirmed file needs in zones, and what healed means | |
| [balancing-and-expiry](balancing-and-expiry.md) | Four balancers that zones defeated, and why a dead member can expire after ten seconds | |
| [two-delays](two-delays.md) | A short first time-out also cut each round of an election short, and a trim waited for a paused node | |
| [backups](backups.md) | The caller copies the whole state and its files, and writers need no lock | |
| [final-backups](final-backups.md) | A writer claims its files before its manifest, so the latest manifest is final | |
| [checked-temporary-files](checked-temporary-files.md) | One class checks all temporary files, and another all mapped tables | |
| [inherited-files](inherited-files.md) | A commit verifies the files that it inherits, except in a standing order's later rounds | |
| [unknown-is-no-damage](unknown-is-no-damage.md) | An unreadable copy is replaced at once, and given up only after errors without a break | |
| [lists-of-files](lists-of-files.md) | A file may list others, so a commit keeps a layer by one name | |
| [healing-speed](healing-speed.md) | Healing at the speed of the disks | |
| [a-large-state](a-large-state.md) | Checkpoints and snapshots encode the state without its lock | |

## Upgrades and deployment

| entry | decision | superseded |
| --- | --- | --- |
| [upgrading-from-the-first-release](upgrading-from-the-first-release.md) | Stored data opens as it is, and running jobs start again | The full stop, by [rolling-upgrades](rolling-upgrades.md) |
| [type-tags](type-tags.md) | Explicit tags for stored types, and stopping on anything unknown | |
| [results-outlive-normalizers](results-outlive-normalizers.md) | Older results are read as stored when normalizers change | Its single version, by [revisions](revisions.md) |
| [revisions](revisions.md) | A result records the revision of each normalizer and measure that it used | |
| [older-batches](older-batches.md) | A batch records its MARC reader, and compaction gives old indexes their checks | |
| [checking-against-old-releases](checking-against-old-releases.md) | An old release's own answers are stored with its folder | |
| [rolling-upgrades](rolling-upgrades.md) | The version is in the log, and rises once every member runs the new release | |
| [starting-and-stopping](starting-and-stopping.md) | A node is ready once it counts again, and hands over before it stops | |
| [rotating-certificates](rotating-certificates.md) | Credentials are read again when they are used | |
| [image-and-chart](image-and-chart.md) | An image from `scratch`, and a chart that is tested without a kubelet | |

## Clients

| entry | decision | superseded |
| --- | --- | --- |
| [dedupe-in-one-process](dedupe-in-one-process.md) | The engine as a library, and how `dedupe` starts in under 2 s | |
| [client-retries](client-retries.md) | The client asks whether a node lives, and repeats calls under a key | In part: [changes-in-order](changes-in-order.md) replaces the check for a closed connection and its timers |
| [client-start-up](client-start-up.md) | Starting the client from an AOT cache | In part, by its last section: the set-up threads and the recompiled picocli are gone |
| [broken-tables-over-http](broken-tables-over-http.md) | A broken table must not look whole to any HTTP client | |
| [web-page](web-page.md) | A proxy with a secret path for the web page | |
| [idle-cores-of-dedupe](idle-cores-of-dedupe.md) | `dedupe` reads its files side by side, and writes its tables on all cores | |
| [where-dedupe-spends-its-time](where-dedupe-spends-its-time.md) | Long loops become short calls, and the JVM's options stay | |
| [object-storage](object-storage.md) | A bucket is shown as read-only files, and the SDK's defaults are never used | Its growing parts, by <equal-parts-in-s3> |
| [equal-parts-in-s3](equal-parts-in-s3.md) | Uploads have equal parts, by way of the disk | |

## Testing and measuring

| entry | decision | superseded |
| --- | --- | --- |
| [simulation](simulation.md) | A simulation of the real state machine, scheduler and healing plan | |
| [fault-harness](fault-harness.md) | Checking the promises from outside, and what that found | In part: [patching-ratis](patching-ratis.md) replaces its guard around Ratis |
| [faults-on-files](faults-on-files.md) | Failed, stuck and flipped reads and writes, aimed at each kind of file | |
| [pushing-the-day](pushing-the-day.md) | Rounds, small loads and look-ups far past the day's load, on one machine | |
| [at-the-manuals-limits](at-the-manuals-limits.md) | The limits of the manual from below and above, and the largest tables of ids | |
| [the-record-of-0.8](the-record-of-0.8.md) | What the manual promises, how the harness checks each promise, and its runs on this release | |
| [outside-the-harness](outside-the-harness.md) | Scripts that checked what the harness leaves out | In part: [patching-ratis](patching-ratis.md) closes the gaps that it found in Ratis |
| [promises-against-a-model](promises-against-a-model.md) | Later jobs, publications, overrides and backups under faults, against a model written from the manual | |
| [following-under-faults](following-under-faults.md) | How `follow` was checked under faults, and what that found | |
| [generator-by-construction](generator-by-construction.md) | A generator whose pair count needs no records | |
| [the-marc-night](the-marc-night.md) | Unique stems give whole MARC records a known pair count | |
| [later-nights](later-nights.md) | Each night touches a window of each source's shuffled records | |
| [baseline](baseline.md) | The first working commit, which speed is measured against | |
| [releases-compared](releases-compared.md) | The comparisons between releases that the benchmarks page no longer holds | |
| [the-night-on-real-machines](the-night-on-real-machines.md) | What broke on the way to 1,000 machines | |
| [the-night-with-a-matrix](the-night-with-a-matrix.md) | What each step gave on real machines, and why the night took 31 s | By [the-night-in-20-seconds](the-night-in-20-seconds.md) |
| [the-night-in-20-seconds](the-night-in-20-seconds.md) | From 31 s to 20, beside the last release on the same machines | |
| [roofline-of-a-marc-job](roofline-of-a-marc-job.md) | Each stage of a whole job beside its limit, and the JVM options that did not help | |
| [outside-the-tiles](outside-the-tiles.md) | What a warm job still compiles, and two stalls of nodes with many threads | |
| [the-whole-marc-night](the-whole-marc-night.md) | The whole night on 210 machines takes 26 core-hours, where its parts promised 30 | |
| [later-nights-on-1000-machines](later-nights-on-1000-machines.md) | On 500 machines every job is exact, and misses its time; 1,000 remain an open question | |
| [yardsticks-for-small-changes](yardsticks-for-small-changes.md) | Random histories against full jobs, and the benchmark of rounds and of the day | |
| [always-current-measured](always-current-measured.md) | Rounds and the day on nine million records: every run, the missed targets and their causes | |
| [the-day-on-real-machines](the-day-on-real-machines.md) | What a round costs when nearly no file is local, and when machines are lost | |
| [the-leaders-cost-of-a-round](the-leaders-cost-of-a-round.md) | What the leader of a large cluster did for each round, and no longer does | |
| [after-a-loss](after-a-loss.md) | Voters rehearse rounds, and a silent node is healed before it counts as down | |
| [a-night-and-day-on-1000-machines](a-night-and-day-on-1000-machines.md) | On the 500 that were to be had, every checked answer is right and both times are missed; a scan for a warning is replaced | Its figures, by [where-500-machines-wait](where-500-machines-wait.md) |
| [where-500-machines-wait](where-500-machines-wait.md) | The job and the day on 270 and 500 machines, before and after the mends, and what still stands in the way | |
| [cost-of-the-first-night](cost-of-the-first-night.md) | A full job with its tables beside 0.7.0, and what each change gains | |
| [where-the-time-goes](where-the-time-goes.md) | Whether the machines of a whole night compute or wait, and what the tables cost there | |

## The code

| entry | decision | superseded |
| --- | --- | --- |
| [modules-and-names](modules-and-names.md) | Maven modules that hold the direction of imports, and the field's usual names | |
| [dividing-flat-packages](dividing-flat-packages.md) | Tables stay together and commands lie by subject; what had to become public | |
| [rights-on-routes](rights-on-routes.md) | Each route states who may call it | |
| [one-request-fingerprint](one-request-fingerprint.md) | The API makes a keyed request's fingerprint once, and a parameter counts unless it is excepted | |
| [one-catalogue-reader](one-catalogue-reader.md) | The library and the server read publications through one reader | |
| [limits-and-not-bugs](limits-and-not-bugs.md) | Which expected failures are rules, and why a moved folder needs the operator's word | |
| [tests-side-by-side](tests-side-by-side.md) | One pool runs the unit tests of all modules | |
| [long-tier](long-tier.md) | New seeds and the removal of safeguards, and what they found | |
| [a-shorter-manual](a-shorter-manual.md) | Pages follow what a user does, and tests generate the references | |

## Old names

Entries from before [modules-and-names](modules-and-names.md) use these names. Among their words, a *seat* is a Raft id, a *drill* a warm-up,
a scheduler's *lane* a worker's queue, the leader's *orders* are assignments, and *patience* is a timeout.

| package | classes |
| --- | --- |
| `analysis` | Bodies → BodyCodec, Counts → ShardCounts, Entries → EntryFormat, Grouping → EntrySorter, Groups → EntryGroups, Overlap → EarlierKeys, OverlapBuilder → EarlierKeysBuilder, Partners → WideEntrySelector, ProbeAnswerer → ProbeResponder, SentKey → KeyCodec, Slices → ChunkSlicer, Subgroups → EntrySubgroups, Tally → BlockTotals |
| `api` | Exchange → ApiRequest, Holds → JobHolds, Neighbours → RecordNeighbours, Refusal → HttpFailure, StandIn → StartupApi |
| `base` | Computing → ComputeThreads |
| `cli` → `cli`, `cli.admin`, `cli.output` | ClusterTarget → ClusterOptions, Connection → ConnectionOptions, Draft → AtomicOutput, Rehearsal → AotTraining, ScratchCluster → TemporaryCluster |
| `client` | Answer → ApiResponse, Call → ApiCall, Changes → ChangeSender, LearnedNodes → AddressCache, Link → NodeConnection, Spool → ReplayableInput, Upload → UploadBody, Watchdog → CallWatchdog |
| `cluster` → `membership` | Beat → HeartbeatRequest, Detours → RouteBackoff, Gateways → GatewaySelector, Heartbeat → HeartbeatSender, LeaderLink → LeaderClient, Neighbours → GridRouter, Route → LeaderRoute, SeedTurns → SeedBackoff, Traffic → TrafficMonitor |
| `consensus` | Administration → AdminService, Candidacy → FastElection, Census → RecoveryQuorum, Founder → GroupBootstrap, Handover → LeadershipTransfer, Office → LeaderLifecycle, Outcome → CommandOutcome, Replica → RaftReplica, Seat → RaftNodeManager, SeatReport → RaftNodeReport, Snapshot → RaftSnapshot, StateKeeper → MetadataStateMachine, Term → LeaderSession, VoterChoice → VoterSelector, VoterKeeper → VoterReconciler |
| `dataset` | Effect → BatchEffect, Names → NameRules, Settlement → DeadRowResolver, Shares → FileShares, Spool → RunSpool, Tournament → LoserTree |
| `drill` → `warmup` | Coach → WarmUpScheduler, Drill → JobWarmUp, DrillFiles → WarmUpFiles, DrillRecords → WarmUpRecords, LoadDrill → LoadWarmUp |
| `embedded` | Workspace → EngineResources |
| `entity` | Contract → ContractLevel, Id → IdView, Joiner → EntityJoiner, Level → ContractionLevel, Link → StarLink, LinkTable → StarLinkTable, Locate → LocateMembers, MemberTable → ComponentMembers, Question → ComponentQuestion, Resolve → ComponentResolver, Row → RecordView, Sections → SectionReader, Sent → LevelOutput, Sizes → ContractionLimits, Split → SplitComponents, Splitting → ComponentSplitter, Stars → StarBuilder |
| `exchange` → `exchange`, `partition` | Block → PartitionBlock, Downloads → PartitionDownloader, Exchange → ExchangeService, ExchangeDrill → ExchangeWarmUp, Gathering → InputFetch, NoRoom → ScratchDiskFull, Request → FetchRequest, Shelved → BlockOnDisk, Sources → PartitionLocations, Space → PartitionSpace, Stored → BlockRef, Transfer → PartitionTransfer |
| `format` → `format`, `format.output` | Carry → ReaderState, Cuts → RecordBoundaries, Lines → LineReader, Marc8Signs → Marc8Detector, Marc8Tally → Marc8Evidence, Upload → UnpackedInput |
| `generate` | Dice → SplitMix64, Words → RandomWords |
| `io` | Intake → LoadSink |
| `job` | Editions → EditionNormalizers, Joiner → FieldJoiner, Mistakes → ValidationErrors, Prepared → PreparedChunk, RecentResults → NormalizerCache, Spellings → SpellingNormalizers |
| `local` | Startup → StartupMonitor |
| `match` | Coverage → CoverageCheck, Deliveries → DeliveryCounter, EarlyLight → EarlyLightPlan, Findings → AnalysisReport, FindingsBuilder → AnalysisReportBuilder, Resources → PlanResources, Round → AnalysisRound, Scored → MatchSummary |
| `metadata` | Acceptance → AcceptedAttempt, Tally → WorkerCounters |
| `node` | Operator → AdminClient, OutOfMemory → OutOfMemoryHandler, Retirement → Decommission, Survey → ClusterReport, Sweeper → IdleGc |
| `result` | Shape → PageShape, Written → WrittenFiles |
| `rpc` | Link → ConnectionPool, OperatorCalls → AdminCalls, Trunk → BundleChannel, Usage → TrafficStats, Watchdog → SocketWatchdog |
| `schedule` | Balancer → WorkStealer, Holdings → WorkerAttempts, Lane → WorkerQueue, Lanes → WorkerQueues, Orders → Assignments, Pace → ThroughputEstimator, Quota → ComparisonQuota, Range → TaskRange, Result → AttemptResult, Sync → WorkerReport |
| `score` → `score`, `score.measure` | Hits → HitSink, Ladder → ThresholdLevels, Runs → OutcomeRuns, Skips → SkippedPairs, WarmUp → ScorerWarmUp |
| `service` → `service`, `service.load` | Confirmer → BatchConfirmer, Holders → HedgedCaller, LookupDrill → LookupWarmUp, Readers → ReadLeases, UploadJanitor → UploadCleaner |
| `stage` → `execution`, `execution.coordinator`, `execution.worker` | Admission → AdmissionControl, Chronicle → RunStatsCollector, Contact → LeaderPoller, Crew → WorkerSet, DispatcherDrill → DispatcherWarmUp, Meter → WorkMeter, Permits → ComputePermits, Replay → DurableFlowContext, Runs → RunClient, Scribe → AttemptCommitter, StageService → ExecutionService, Workshop → WorkerResources |
| `store` | Audit → DiskAudit, Catalog → FileLookup, Claims → ReplicaReporter, CopyReader → ReplicaReader, CopyReport → ReplicaReport, CopyWriter → ReplicaWriter, Disk → ReplicaDisk, Fetcher → ReplicaFetcher, Healer → ReplicationMonitor, Healing → ReplicationPlanner, Inspector → ReplicaInspector, Keeper → ReplicaManager, Nodes → StoreNodes, Operations → StoreOperations, Restorer → ReplicationEnforcer, Upkeep → ReplicaMaintenance |

## Bugs

Each entry in [bugs/](bugs) says who found the bug, how it showed, its cause, its fix and its test. [One page](bugs/README.md) has the rules that they taught.
[One entry](cost-of-the-fixes.md) times the fixes of 0.7.0. These pages say which kinds of fault recurred and which rule ended them, and they link every entry.

| lessons | what recurred | entries |
| --- | --- | --- |
| [The MARC preset](bugs/lessons/marc-preset.md) | Each fix for one wording traded a false merge for a missed match | 39 |
| [Reading tables, JSON and Parquet](bugs/lessons/reading-tables.md) | Guesses about quotes and ids, and libraries that read damage without an error | 50 |
| [Reading MARC](bugs/lessons/reading-marc.md) | Lenient parsers that dropped text, and encodings that only spelling tells apart | 23 |
| [Loads and data sets](bugs/lessons/loads.md) | Ids salvaged from broken bytes, late requests, and repeats | 44 |
| [Membership, recovery and restored copies](bugs/lessons/membership.md) | Telling a moved cluster from its copy by inference | 65 |
| [Disks and stored files](bugs/lessons/storage.md) | Full and dead disks, and copies that counted but did not exist | 23 |
| [Memory](bugs/lessons/memory.md) | Input within the limits that still filled a heap | 28 |
| [Jobs, results and upgrades](bugs/lessons/jobs.md) | Uneven work, large components, and results of earlier releases | 24 |
| [Commands, the API and `evaluate`](bugs/lessons/clients.md) | Exit codes after a save, time limits, output files, and guessed columns | 42 |
| [Damaged dumps, and what a source is](bugs/lessons/dumps.md) | Damage that passed for withdrawals, and sources that were only names | 57 |
| [Recovery and identity](bugs/lessons/recovery-and-identity.md) | Files deleted on incomplete knowledge, and nodes that changed by themselves | 36 |
| [Backups and buckets](bugs/lessons/confirmations.md) | Absences that were taken for facts | 15 |
| [The catalogue, decisions and the page](bugs/lessons/catalogue.md) | Changes that did not name the state that they were meant for | 44 |
| [The feed and merged records](bugs/lessons/feed.md) | Exports that did not name their publication, and one record that stopped all | 23 |
| [Requests on a shared node](bugs/lessons/requests-on-a-shared-node.md) | Guessed memory, endless waits, and runs that outlived their readers | 31 |
| [Reads, tables and training](bugs/lessons/defaults-that-answer.md) | Empty or unknown things that got a meaning | 34 |
| [A test must fail when what it claims did not happen](bugs/lessons/tests.md) | Faults that tests claimed and never made, and the bugs behind them | 7 |
