# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. An entry describes the code
of its day, and the [manual](../README.md#documentation) describes today's. The last column says where a later decision replaced it.

## The shape of a job

| entry | decision | superseded |
| --- | --- | --- |
| [count-first](count-first.md) | A sample finds the big keys, a matrix counts them, and sorted runs split their blocks | |
| [planner](planner.md) | Patches of tiles in two cost classes, compared with BlockSplit and PairRange | The shape of a patch by [patches-as-cliques](patches-as-cliques.md) |
| [patches-as-cliques](patches-as-cliques.md) | A worker takes the tiles among a set of sub-blocks | |
| [light-without-a-barrier](light-without-a-barrier.md) | The smallest blocks are scored as soon as their shard is counted | |
| [many-keys](many-keys.md) | A record with very many keys takes its own path | |
| [result-size-estimate](result-size-estimate.md) | A preview scores a sample to size the result | |
| [memory-of-jobs](memory-of-jobs.md) | A job's memory follows the node's limit | In part: giants no longer pass through one task, see [count-first](count-first.md) |
| [one-local-runner](one-local-runner.md) | One runner for flows outside a cluster | |
| [one-exchange](one-exchange.md) | Records travel once, and blocks are counted where they land | For big blocks by [count-first](count-first.md) |
| [pair-ownership](pair-ownership.md) | A pair belongs to its first key by rule and hash | In part: big keys now come first, see [count-first](count-first.md) |
| [keys-first](keys-first.md) | A whole job sends bare keys first if its records have many | By [many-keys](many-keys.md) |

## Scoring and results

| entry | decision | superseded |
| --- | --- | --- |
| [scoring-kernels](scoring-kernels.md) | Vector kernels that compare one text with 64 | For Jaro-Winkler in large joins by [slicing-jaro-by-bits](slicing-jaro-by-bits.md) |
| [slicing-jaro-by-bits](slicing-jaro-by-bits.md) | Jaro-Winkler on 512 texts at once, a bit for each | |
| [small-blocks](small-blocks.md) | Small blocks are bound by moving records, not by scoring | |
| [fold-by-table](fold-by-table.md) | Folding text by table, with ICU as the definition | |
| [result-encoding](result-encoding.md) | Pages hold runs of outcomes | For tiles by [reference-rows](reference-rows.md) |
| [reference-rows](reference-rows.md) | Tiles are stored as reference rows and exceptions | Its coding of exceptions and its cutting order by [layers](layers.md) |
| [layers](layers.md) | Rows with the same value share their exceptions; the roofline of a tile | |
| [reading-where-the-files-are](reading-where-the-files-are.md) | Look-ups and `verify` run on the nodes that hold the files | |
| [readers-hold-their-job](readers-hold-their-job.md) | A read that has begun outlives a drop | |
| [export-speed](export-speed.md) | Where an export's time goes | |

## Entities and match quality

| entry | decision | superseded |
| --- | --- | --- |
| [entities-by-contraction](entities-by-contraction.md) | Connected components by contracting stars, in few rounds | its questions and `finish`, by [entities-with-few-requests](entities-with-few-requests.md) |
| [entities-with-few-requests](entities-with-few-requests.md) | One question a star, rounds sized by what remains, and the last links solved at the homes | |
| [splitting-entities-by-rules](splitting-entities-by-rules.md) | Joining best first, and leaving out joins that break a rule | |
| [marc-preset](marc-preset.md) | How the MARC preset's rules and weights were chosen | |

## Reading files

| entry | decision | superseded |
| --- | --- | --- |
| [input-as-it-comes](input-as-it-comes.md) | Which everyday files to read, and which to refuse | |
| [undecodable-text](undecodable-text.md) | Finding the record that holds undecodable bytes | |
| [reading-marc](reading-marc.md) | What marc4j does, and what had to be written around it | |
| [latin1-or-marc8](latin1-or-marc8.md) | Telling Latin-1 from MARC-8 by spelling | |
| [broken-dumps](broken-dumps.md) | An empty or cut dump must not replace a source | In part: a dump that shrinks is now refused too, see [counting-at-load](counting-at-load.md) |

## Loads and data sets

| entry | decision | superseded |
| --- | --- | --- |
| [load-speed](load-speed.md) | Where a load's time goes | For large files and many small sources by [loading-in-pieces](loading-in-pieces.md) |
| [loading-in-pieces](loading-in-pieces.md) | Large files in pieces, and small sources in bundles | Its figures, by [reading-bytes](reading-bytes.md) |
| [loads-on-many-machines](loads-on-many-machines.md) | What 5,000 batches cost the leader, and when compaction pays | |
| [reading-bytes](reading-bytes.md) | Readers without characters or rows, and the limit of a load | |
| [memory-of-loads](memory-of-loads.md) | Bounding the memory of loads, above all of Parquet | |
| [segment-compression](segment-compression.md) | Why segments use zstd and not lz4 | |
| [settling-replaced-rows](settling-replaced-rows.md) | Replaced rows are found by merging id indexes | |
| [counting-at-load](counting-at-load.md) | Counting live records, and the limit on shrinking | For parts of one source, by [loads-on-many-machines](loads-on-many-machines.md) |
| [changes-in-order](changes-in-order.md) | The client holds a position, so that a late request cannot undo a newer one | |
| [compaction](compaction.md) | Merging batches, packing files, and undo | When to merge and to give way, by [loads-on-many-machines](loads-on-many-machines.md) |

## Scheduling

| entry | decision | superseded |
| --- | --- | --- |
| [moving-work](moving-work.md) | Idle workers take tasks, up to a limit on comparisons | |
| [short-runs](short-runs.md) | Short runs pass long ones | |
| [worker-protocol](worker-protocol.md) | Workers and the leader exchange whole states | |
| [cancelling-tasks](cancelling-tasks.md) | Stopping a cancelled task, also within one long pair | |
| [first-job](first-job.md) | Warming a node up for its first job | |
| [the-leaders-core](the-leaders-core.md) | Less work for the leader on each task | In part: the leader's rehearsal and benchmark were removed, see [one-local-runner](one-local-runner.md); Jackson's arrays gave way to a codec of our own |
| [the-leader-at-1000](the-leader-at-1000.md) | The leader waits less between stages, and workers outlast its loss | |

## The network

| entry | decision | superseded |
| --- | --- | --- |
| [transport](transport.md) | A lean protocol on BoringSSL between nodes | In part: BoringSSL now comes from Netty itself, see [a-nodes-overhead](a-nodes-overhead.md) |
| [a-nodes-overhead](a-nodes-overhead.md) | Fewer packets and compilations beside the tasks | |
| [exchange](exchange.md) | How partitions are stored and fetched | In part: above 256 nodes, [few-peers](few-peers.md) replaces the direct exchange and its standing mesh |
| [few-peers](few-peers.md) | A grid in the transport, so that each node has few peers | |
| [entry-code](entry-code.md) | Entries travel in a trained prefix code | |
| [fewer-bytes-a-record](fewer-bytes-a-record.md) | Two bytes of context, keys left out of bodies, and a stored sample | |
| [heartbeats-as-held-calls](heartbeats-as-held-calls.md) | Heartbeats are calls that the leader holds | In part: large clusters add [gateways](gateways.md) |
| [gateways](gateways.md) | A large cluster calls its leader through gateways | |
| [crowds-at-the-voters](crowds-at-the-voters.md) | Waiting nodes leave the voters alone | |
| [dead-links](dead-links.md) | A node that cannot reach some of the others is left out | In part: [failure-detector](failure-detector.md) decides when a link counts |
| [failure-detector](failure-detector.md) | One state machine judges members, and overload does not mislead it | |
| [half-cut-leaders](half-cut-leaders.md) | A leader with poor links gives way | |

## Consensus and storage

| entry | decision | superseded |
| --- | --- | --- |
| [reads-go-through-the-log](reads-go-through-the-log.md) | Why a read waits for a log entry | |
| [voters-never-restart-on-their-log](voters-never-restart-on-their-log.md) | A restarted voter cannot know that its disk is current | |
| [losing-the-leader](losing-the-leader.md) | Recovering from a lost leader sooner, with the same time-outs | In part: [a-leader-that-hangs](a-leader-that-hangs.md) shortens them |
| [a-leader-that-hangs](a-leader-that-hangs.md) | Voters call a quiet leader, and elect after 2 s without an answer | |
| [ratis-acknowledgements](ratis-acknowledgements.md) | A guard that lets a follower acknowledge only what is on its disk | By [patching-ratis](patching-ratis.md) |
| [patching-ratis](patching-ratis.md) | The faults in Ratis, and why the build patches it | |
| [copies-and-garbage](copies-and-garbage.md) | Deleting files without a grace period | |
| [checkpoints](checkpoints.md) | Garbage waits for a copy of the state, so that recovery survives compaction | |
| [full-disks](full-disks.md) | Keeping a reserve, and getting out of a full disk | |
| [backups-and-credentials](backups-and-credentials.md) | Cold backups, leaked credentials and the nightly script | |

## Upgrades

| entry | decision | superseded |
| --- | --- | --- |
| [upgrading-from-the-first-release](upgrading-from-the-first-release.md) | Stored data opens as it is, and running jobs start again | |
| [type-tags](type-tags.md) | Explicit tags for stored types, and stopping on anything unknown | |
| [results-outlive-normalizers](results-outlive-normalizers.md) | Older results are read as stored when normalizers change | |

## Clients

| entry | decision | superseded |
| --- | --- | --- |
| [dedupe-in-one-process](dedupe-in-one-process.md) | The engine as a library, and how `dedupe` starts in under 2 s | |
| [client-retries](client-retries.md) | The client asks whether a node lives, and repeats calls under a key | In part: [changes-in-order](changes-in-order.md) replaces the check for a closed connection and its timers |
| [client-start-up](client-start-up.md) | Starting the client from an AOT cache | In part, by its last section: the set-up threads and the recompiled picocli are gone |
| [broken-tables-over-http](broken-tables-over-http.md) | A broken table must not look whole to any HTTP client | |
| [web-page](web-page.md) | A proxy with a secret path for the web page | |

## Testing and measuring

| entry | decision | superseded |
| --- | --- | --- |
| [simulation](simulation.md) | A simulation of the real state machine, scheduler and healing plan | |
| [fault-harness](fault-harness.md) | Checking the promises from outside, and what that found | In part: [patching-ratis](patching-ratis.md) replaces its guard around Ratis |
| [outside-the-harness](outside-the-harness.md) | Scripts that checked what the harness leaves out | In part: [patching-ratis](patching-ratis.md) closes the gaps that it found in Ratis |
| [generator-by-construction](generator-by-construction.md) | A generator whose pair count needs no records | |
| [baseline](baseline.md) | The first working commit, which speed is measured against | |
| [the-night-on-real-machines](the-night-on-real-machines.md) | What broke on the way to 1,000 machines | |
| [the-night-with-a-matrix](the-night-with-a-matrix.md) | What each step gave on real machines, and why the night took 31 s | By [the-night-in-20-seconds](the-night-in-20-seconds.md) |
| [the-night-in-20-seconds](the-night-in-20-seconds.md) | From 31 s to 20, beside the last release on the same machines | |

## The code

| entry | decision | superseded |
| --- | --- | --- |
| [modules-and-names](modules-and-names.md) | Maven modules that hold the direction of imports, and the field's usual names | |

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

Each entry says who found the bug, how it showed, its cause, its fix and its test.

| entry | bug |
| --- | --- |
| [accompanying-disc-becomes-the-carrier](bugs/accompanying-disc-becomes-the-carrier.md) | A book with an accompanying disc was taken for the disc |
| [accompanying-material-hides-the-carrier](bugs/accompanying-material-hides-the-carrier.md) | A fix made a microfilm count as print if fiches accompanied the book |
| [apart-below-in-large-components](bugs/apart-below-in-large-components.md) | `apart_below` let vetoed records share an entity in a component of over 1,000 |
| [batch-of-many-files-fails-at-confirmation](bugs/batch-of-many-files-fails-at-confirmation.md) | A batch of over 90,000 files failed at its confirmation |
| [bundle-key-too-long-to-repeat](bugs/bundle-key-too-long-to-repeat.md) | A source of a bundle with a long key could not be sent alone |
| [bundle-renames-source](bugs/bundle-renames-source.md) | A bundle saved a source under another name |
| [call-out-of-memory-ends-node](bugs/call-out-of-memory-ends-node.md) | A call between nodes that ran out of memory ended the node |
| [call-to-leader-hangs-after-an-error](bugs/call-to-leader-hangs-after-an-error.md) | A call to the leader never ended if its thread died of an error |
| [cancelled-drain-never-ends](bugs/cancelled-drain-never-ends.md) | `cluster remove` waited on after its drain was cancelled |
| [change-without-position-undoes-newer](bugs/change-without-position-undoes-newer.md) | An API change without a position could undo a newer one |
| [checkpoint-readable-by-other-users](bugs/checkpoint-readable-by-other-users.md) | Every local user could read the checkpoint |
| [checkpoint-stays-on-removed-node](bugs/checkpoint-stays-on-removed-node.md) | A checkpoint was not taken again when its holders were removed |
| [cloned-node-trades-membership](bugs/cloned-node-trades-membership.md) | Two nodes with copies of one data folder traded one membership |
| [cluster-commands-fall-back-to-a-copy](bugs/cluster-commands-fall-back-to-a-copy.md) | Commands acted on a restored copy at a learned address |
| [cluster-commands-ignore-learned-nodes](bugs/cluster-commands-ignore-learned-nodes.md) | The cluster commands found no node once the listed ones were replaced |
| [commit-leaves-input-short](bugs/commit-leaves-input-short.md) | A commit restored the copies of its result, but not of its input |
| [commit-waits-for-a-node-that-cannot-call](bugs/commit-waits-for-a-node-that-cannot-call.md) | A commit waited 20 s for a node that could not call out |
| [committed-result-kills-its-readers](bugs/committed-result-kills-its-readers.md) | A result with an outcome for most pairs ended each node that read it |
| [compaction-uses-up-undo](bugs/compaction-uses-up-undo.md) | After a compaction, loading a bad dump again used up its undo |
| [component-must-fit-half-a-heap](bugs/component-must-fit-half-a-heap.md) | With entity rules, a component that outgrows half a heap is refused |
| [continuation-wipes-record](bugs/continuation-wipes-record.md) | The continuation of a rejected MARC record replaced the stored one with an empty record |
| [copy-keeps-a-voter-address](bugs/copy-keeps-a-voter-address.md) | A copy that kept one voter's address did not count as moved |
| [copy-less-one-voter-follows-original](bugs/copy-less-one-voter-follows-original.md) | A restored copy that lacked one voter followed its running original |
| [copy-stores-files-on-its-original](bugs/copy-stores-files-on-its-original.md) | A restored copy stored files on a node of its original |
| [copy-verifies-with-originals-files](bugs/copy-verifies-with-originals-files.md) | An incomplete backup passed `verify` on its original's files |
| [copy-with-default-names-joins-original](bugs/copy-with-default-names-joins-original.md) | A restored copy whose nodes have default names merged with its original |
| [delete-refuses-a-table-in-parts](bugs/delete-refuses-a-table-in-parts.md) | `delete` refused a table in several parts |
| [dumps-told-apart-by-crc32c](bugs/dumps-told-apart-by-crc32c.md) | Dumps that were crafted to have one CRC32C counted as the same |
| [crafted-hash-collisions](bugs/crafted-hash-collisions.md) | Ids or keys that were crafted to have one hash counted as equal |
| [crafted-id-revives-old-deletion](bugs/crafted-id-revives-old-deletion.md) | A crafted id makes compaction bring back a record that an older release deleted (partly open) |
| [ctrl-c-on-pipe-saves-partial-batch](bugs/ctrl-c-on-pipe-saves-partial-batch.md) | Ctrl-C on a pipeline saved the rows so far |
| [cut-dumps-that-still-replace](bugs/cut-dumps-that-still-replace.md) | Two dumps that were cut inside a record still replaced their source |
| [cut-marc-record-takes-next](bugs/cut-marc-record-takes-next.md) | A MARC record that broke off took the next one with it |
| [damaged-log-entry-drops-later-ones](bugs/damaged-log-entry-drops-later-ones.md) | One damaged log entry dropped all later ones |
| [damaged-parquet-page-reads-next-column](bugs/damaged-parquet-page-reads-next-column.md) | A damaged Parquet page made a column take the next one's values |
| [damaged-tar-header-cuts-file](bugs/damaged-tar-header-cuts-file.md) | A damaged tar header cut a file short |
| [damaged-zip-directory-drops-files](bugs/damaged-zip-directory-drops-files.md) | A zip with a damaged directory loaded only its first files |
| [datasets-listing-mixes-moments](bugs/datasets-listing-mixes-moments.md) | A listing gave counts from different moments |
| [dead-disk-is-never-healed](bugs/dead-disk-is-never-healed.md) | A node whose disk had died kept its copies counted |
| [delete-reads-table-as-list](bugs/delete-reads-table-as-list.md) | `delete` took tables for lists of ids, and deleted nothing |
| [delete-reads-tabs-as-ids](bugs/delete-reads-tabs-as-ids.md) | `delete` took the rows of a tab-separated `.txt` table for ids |
| [delete-refuses-zipped-table](bugs/delete-refuses-zipped-table.md) | `delete` refused `ids.csv.zip` |
| [disk-stall-counts-other-waits](bugs/disk-stall-counts-other-waits.md) | A job that waited for something else between two full disks failed at the second |
| [dotted-archives-share-a-source](bugs/dotted-archives-share-a-source.md) | `st.louis.zip` and `st.paul.zip` became one source |
| [dotted-key-merges-with-nested](bugs/dotted-key-merges-with-nested.md) | A JSON key `a.b` was merged with a nested one |
| [drain-returns-under-open-load](bugs/drain-returns-under-open-load.md) | A load was confirmed with its copies on nodes whose drain had returned |
| [drill-on-retired-seed-wrecks-original](bugs/drill-on-retired-seed-wrecks-original.md) | A restored copy on a retired seed's machine took its original out of service |
| [drop-of-unknown-job-succeeds](bugs/drop-of-unknown-job-succeeds.md) | A repeated `drop job` reported success for a job that never existed |
| [dropped-job-frees-nothing-on-full-disks](bugs/dropped-job-frees-nothing-on-full-disks.md) | On full disks, dropping a job freed none of its replaced batches |
| [drops-free-nothing-after-compaction](bugs/drops-free-nothing-after-compaction.md) | On disks that filled just after a compaction, no drop freed anything |
| [dump-cut-between-records](bugs/dump-cut-between-records.md) | A plain dump that is cut between records looks whole (open) |
| [election-on-a-disk-kept-full](bugs/election-on-a-disk-kept-full.md) | No leader is elected while another program takes every freed byte |
| [embedded-holdings-drop-record](bugs/embedded-holdings-drop-record.md) | A MARCXML record with holdings inside it vanished |
| [empty-node-joins-a-copy](bugs/empty-node-joins-a-copy.md) | An empty node joined a restored copy through one stale seed |
| [encoded-part-loads-as-text](bugs/encoded-part-loads-as-text.md) | A quoted-printable part was loaded without being decoded |
| [error-marks-pass-as-ids](bugs/error-marks-pass-as-ids.md) | A spreadsheet's errors in other languages passed as ids |
| [evaluate-at-commit-uses-threshold-zero](bugs/evaluate-at-commit-uses-threshold-zero.md) | `evaluate` measured at threshold 0 if the job committed as it began |
| [evaluate-guesses-a-labels-record](bugs/evaluate-guesses-a-labels-record.md) | `evaluate` guessed which record a label's id meant |
| [evaluate-prefers-other-id-columns](bugs/evaluate-prefers-other-id-columns.md) | A fix made `evaluate` take the ids of libraries for those of records |
| [evaluate-reads-entities-as-pairs](bugs/evaluate-reads-entities-as-pairs.md) | `evaluate` read entities as pairs under five more headers |
| [evaluate-reads-pairs-as-entities](bugs/evaluate-reads-pairs-as-entities.md) | A fix made `evaluate` read pairs behind a `cluster_id` as entities |
| [evaluate-refuses-two-cluster-columns](bugs/evaluate-refuses-two-cluster-columns.md) | A fix made `evaluate` refuse labels with two columns of clusters |
| [evaluate-takes-na-for-an-entity](bugs/evaluate-takes-na-for-an-entity.md) | `evaluate` took `NA` and `NULL` for an entity or a record |
| [evaluate-takes-noise-for-an-entity](bugs/evaluate-takes-noise-for-an-entity.md) | `evaluate` took the cluster -1 for an entity |
| [evaluate-takes-wrong-columns](bugs/evaluate-takes-wrong-columns.md) | `evaluate` gave wrong figures for labels with a row number or a cluster in front |
| [exit-2-after-batch-was-saved](bugs/exit-2-after-batch-was-saved.md) | `load` exited 2 after its own first attempt was saved |
| [exit-2-when-rejects-cannot-be-written](bugs/exit-2-when-rejects-cannot-be-written.md) | `load` exited 2 after its save if the earlier list of rejects was read-only |
| [explain-finds-no-chain](bugs/explain-finds-no-chain.md) | `explain` found no chain and named no rule in a component of over 1,000 records |
| [explain-names-no-rule-after-upgrade](bugs/explain-names-no-rule-after-upgrade.md) | `explain` named no rule for entities that an earlier release had parted |
| [explain-of-long-records-is-slow](bugs/explain-of-long-records-is-slow.md) | Explaining two entities of long records took over a minute |
| [explain-outlives-its-caller](bugs/explain-outlives-its-caller.md) | `explain` of two long texts gave no answer, and ran on after its caller had left |
| [export-widens-access-of-acl-file](bugs/export-widens-access-of-acl-file.md) | An export opened a file with an access control list to its whole group |
| [failed-export-ends-inside-row](bugs/failed-export-ends-inside-row.md) | A failed JSON export ended inside a row |
| [failing-fetches-give-no-reason](bugs/failing-fetches-give-no-reason.md) | A run whose fetches kept failing waited without saying why |
| [fastparquet-empty-table-refused](bugs/fastparquet-empty-table-refused.md) | An empty table from fastparquet was refused |
| [fault-tests-were-eased](bugs/fault-tests-were-eased.md) | Some fault tests had been eased, and some faults had no test |
| [field-name-limit-counts-halves](bugs/field-name-limit-counts-halves.md) | A field name of 129 rare characters was refused as over 256 |
| [field-names-kill-all-voters](bugs/field-names-kill-all-voters.md) | Field names of many sources ran every voter out of memory |
| [field-names-of-many-files-end-nodes](bugs/field-names-of-many-files-end-nodes.md) | One load of many files with different field names ended the nodes that took it |
| [field-names-within-limit-end-node](bugs/field-names-within-limit-end-node.md) | A batch within the limit on field names filled a small node's heap |
| [file-rewritten-during-load-saved-in-part](bugs/file-rewritten-during-load-saved-in-part.md) | A file that was rewritten during its load was saved in part |
| [files-stay-in-two-zones](bugs/files-stay-in-two-zones.md) | Files were not spread again if a zone returned without one of its machines |
| [fold-of-expanding-text-hangs](bugs/fold-of-expanding-text-hangs.md) | `fold` took hours on a long text that expands |
| [folder-with-latin1-name-refused](bugs/folder-with-latin1-name-refused.md) | A folder could not be loaded if a file's name was not UTF-8 |
| [folders-leave-out-data-files](bugs/folders-leave-out-data-files.md) | Folders and archives left out `_other.txt` and `bibs.md` in silence |
| [forgotten-refusal-runs](bugs/forgotten-refusal-runs.md) | A refused job could run under its key after 50,000 later refusals |
| [full-disks-free-files-without-a-checkpoint](bugs/full-disks-free-files-without-a-checkpoint.md) | On full disks, replaced files are freed without a checkpoint (open) |
| [full-metadata-refuses-slowly](bugs/full-metadata-refuses-slowly.md) | At the limit on metadata, a refused night took minutes |
| [half-character-takes-next-row](bugs/half-character-takes-next-row.md) | Half a character at a line's end took the next row with it |
| [half-cut-episode-waits-for-idle-runners](bugs/half-cut-episode-waits-for-idle-runners.md) | The harness reported a stuck cluster when none of its clients had started a job |
| [https-connection-cut-after-30-s](bugs/https-connection-cut-after-30-s.md) | A node closed working HTTPS connections after 30 s |
| [isbn-after-a-digit-is-dropped](bugs/isbn-after-a-digit-is-dropped.md) | `isbn` dropped a valid ISBN beside another number, or with typographic dashes |
| [job-file-with-emoji-at-1024](bugs/job-file-with-emoji-at-1024.md) | A job file failed if an emoji was its 1,025th character |
| [job-times-under-clock-skew](bugs/job-times-under-clock-skew.md) | A job's times were wrong under clock skew |
| [joined-header-becomes-record](bugs/joined-header-becomes-record.md) | In joined CSV files a reordered header loaded as a record |
| [joined-parquet-loses-records](bugs/joined-parquet-loses-records.md) | Of Parquet files joined with `cat`, only the first was read |
| [joined-zips-lose-first](bugs/joined-zips-lose-first.md) | Of two zip files joined with `cat`, only the last was read |
| [json-line-without-its-start-is-removed](bugs/json-line-without-its-start-is-removed.md) | A JSON line that had lost its start and its id removed the stored record |
| [kept-connection-gets-409-for-good](bugs/kept-connection-gets-409-for-good.md) | After a 404, a kept connection got 409 for every load |
| [kept-reject-undoes-confirmed-change](bugs/kept-reject-undoes-confirmed-change.md) | `--replace --rejects` brought back a deleted record, and reverted a confirmed update |
| [keyed-repeat-refused-after-upgrade](bugs/keyed-repeat-refused-after-upgrade.md) | A repeat of an older release's load was answered "not saved" |
| [large-parquet-page-refused](bugs/large-parquet-page-refused.md) | A valid Parquet file with large pages was refused |
| [latin1-passes-as-marc8](bugs/latin1-passes-as-marc8.md) | A small Latin-1 MARC file can be read as MARC-8 (open) |
| [leader-with-no-break-spaces](bugs/leader-with-no-break-spaces.md) | A leader with no-break spaces made a full record partial |
| [leader-with-stalled-disk-stops-cluster](bugs/leader-with-stalled-disk-stops-cluster.md) | A leader whose disk stalled kept its seat, and stopped the cluster |
| [library-add-merges-invalid-ids](bugs/library-add-merges-invalid-ids.md) | `Engine.add` merged ids that end in half a character |
| [library-add-nan-is-a-value](bugs/library-add-nan-is-a-value.md) | `Engine.add` stored NaN as text |
| [library-add-refuses-long-cyrillic](bugs/library-add-refuses-long-cyrillic.md) | The library refused 1.6 MB of Cyrillic as over 4 MiB |
| [library-add-shifts-jdbc-dates](bugs/library-add-shifts-jdbc-dates.md) | `Engine.add` stored a JDBC date as a time in UTC |
| [library-add-takes-rounded-floats](bugs/library-add-takes-rounded-floats.md) | The library took a rounded float for an id |
| [library-leaves-records-on-disk](bugs/library-leaves-records-on-disk.md) | The library's records outlived a program that was stopped |
| [limit-lifted-for-a-busy-worker](bugs/limit-lifted-for-a-busy-worker.md) | The limit on comparisons was lifted although no worker had failed |
| [load-falls-back-to-the-original](bugs/load-falls-back-to-the-original.md) | A load for a restored copy fell back to its original |
| [load-hangs-on-node-with-stalled-disk](bugs/load-hangs-on-node-with-stalled-disk.md) | A load that reached a node with a stalled disk never ended |
| [load-lands-in-other-cluster](bugs/load-lands-in-other-cluster.md) | A command acted on another cluster with the same credentials |
| [lone-former-voters-serve-old-state](bugs/lone-former-voters-serve-old-state.md) | Former voters that reached no other node served their old state |
| [lone-leader-stalls-when-drained](bugs/lone-leader-stalls-when-drained.md) | A draining leader that was the only voter stalled all requests |
| [long-field-names-end-voters](bugs/long-field-names-end-voters.md) | A data set with 60 MB of field names ended two of three voters |
| [long-ids-and-keys-fill-the-heap](bugs/long-ids-and-keys-fill-the-heap.md) | Long ids and keys filled a node's heap from outside any share |
| [long-note-refuses-valid-csv](bugs/long-note-refuses-valid-csv.md) | One long note refused a valid CSV file |
| [look-up-of-a-wide-record-kills-node](bugs/look-up-of-a-wide-record-kills-node.md) | Looking up a record with a million keys ended its node |
| [many-keys-component-refused](bugs/many-keys-component-refused.md) | A component of 1,500 records with many keys was refused on small nodes |
| [many-rejects-kill-node](bugs/many-rejects-kill-node.md) | Rejects within the limit ran a node out of memory after their batch was saved |
| [many-small-marc-files-kill-node](bugs/many-small-marc-files-kill-node.md) | An archive of many small MARC files filled a node's heap |
| [marc-fields-dropped-without-a-word](bugs/marc-fields-dropped-without-a-word.md) | Three MARC readers dropped a field that they could not place |
| [marc-json-loses-barcode](bugs/marc-json-loses-barcode.md) | MARC-in-JSON records never got a `barcode` |
| [marc-record-without-its-start-is-removed](bugs/marc-record-without-its-start-is-removed.md) | A MARC record that had lost its start removed its stored version |
| [marc-text-before-first-subfield-dropped](bugs/marc-text-before-first-subfield-dropped.md) | A MARC field that lacked its first `$a` lost that text |
| [marc8-loop-only-guarded](bugs/marc8-loop-only-guarded.md) | marc4j's endless loop on damaged escapes was only guarded by guesses |
| [marc8-subfield-0-joins-name](bugs/marc8-subfield-0-joins-name.md) | In MARC-8, a `$0` after an escape became part of the name |
| [marc8-wide-reference-garbled](bugs/marc8-wide-reference-garbled.md) | In MARC-8, a reference above U+FFFF became another character |
| [marcxml-bad-bytes-load-garbled](bugs/marcxml-bad-bytes-load-garbled.md) | MARCXML with bytes that did not fit its encoding loaded with U+FFFD |
| [marcxml-markup-drops-field](bugs/marcxml-markup-drops-field.md) | An element inside a MARCXML subfield dropped the whole field |
| [marcxml-text-beside-subfields-dropped](bugs/marcxml-text-beside-subfields-dropped.md) | MARCXML lost the text beside a field's subfields |
| [member-of-copy-carries-it-into-original](bugs/member-of-copy-carries-it-into-original.md) | A member of a restored copy could lead the nodes of the original to follow it |
| [member-with-worker-seeds-misses-the-move](bugs/member-with-worker-seeds-misses-the-move.md) | A member whose seeds are workers that the voters do not list misses a move (open) |
| [message-cut-inside-a-character](bugs/message-cut-inside-a-character.md) | A message that was cut inside a character became an internal error |
| [metrics-hang-without-a-majority](bugs/metrics-hang-without-a-majority.md) | A leader's metrics hung while it had no majority |
| [million-keys-fail-on-least-memory](bugs/million-keys-fail-on-least-memory.md) | A record with a million keys failed its job on the smallest nodes |
| [minority-of-voters-vouches-for-seeds](bugs/minority-of-voters-vouches-for-seeds.md) | Two of five voters could vouch for the seeds of a move |
| [missed-node-of-upgrade-names-no-version](bugs/missed-node-of-upgrade-names-no-version.md) | A node of 0.4.0 that an upgrade missed was down without a reason |
| [mistyped-job-id-takes-the-move-back](bugs/mistyped-job-id-takes-the-move-back.md) | A stale node's "there is no job" took the move back |
| [mixed-releases-wait-without-a-word](bugs/mixed-releases-wait-without-a-word.md) | Nodes of 0.5.0 and 0.4.0 wait for each other and name no version |
| [moved-cluster-loses-confirmed-load](bugs/moved-cluster-loses-confirmed-load.md) | Loads were lost after a running node's folder was moved |
| [moved-folder-nodes-work-in-restored-one](bugs/moved-folder-nodes-work-in-restored-one.md) | Nodes whose folder was moved went on in the restored folder at its path |
| [moved-voters-wait-for-members-that-missed-the-move](bugs/moved-voters-wait-for-members-that-missed-the-move.md) | Voters that had moved waited for ever for members that had yet to follow them |
| [mrk-blank-line-leaves-a-stub](bugs/mrk-blank-line-leaves-a-stub.md) | A blank line inside a `.mrk` record replaced it by its first lines |
| [mrk-braces-and-run-on-records](bugs/mrk-braces-and-run-on-records.md) | `.mrk` text lost a number in braces, and merged records that ran together |
| [mrk-mnemonics-race](bugs/mrk-mnemonics-race.md) | `.mrk` files that were read at once kept raw mnemonics |
| [new-commands-crash-on-old-nodes](bugs/new-commands-crash-on-old-nodes.md) | Operators' commands crashed on nodes of the last release |
| [new-holders-count-as-lost](bugs/new-holders-count-as-lost.md) | A file on only new members counted as lost |
| [new-node-carries-drill-into-original](bugs/new-node-carries-drill-into-original.md) | A new node carried a restored copy's history into the original, and `cluster recover` did not bring it back |
| [new-node-of-moved-cluster-needs-most-seeds](bugs/new-node-of-moved-cluster-needs-most-seeds.md) | A new node takes a cluster that has moved for a copy if half of its seeds are dead (partly open) |
| [nightly-goes-on-after-any-failure](bugs/nightly-goes-on-after-any-failure.md) | `nightly.sh` went on after any failure of `load` that exits 1 |
| [nightly-stops-at-one-missing-dump](bugs/nightly-stops-at-one-missing-dump.md) | One missing dump stopped the night for every source |
| [no-election-after-full-disks-are-freed](bugs/no-election-after-full-disks-are-freed.md) | Three voters elected no leader after their full disks were freed |
| [no-healing-after-recover](bugs/no-healing-after-recover.md) | After a recovery, a node that kept running never counted as a holder |
| [no-inodes-job-waits-and-no-election](bugs/no-inodes-job-waits-and-no-election.md) | Without free inodes, a job waited for ever and no leader could be elected |
| [oai-deletes-wrong-record](bugs/oai-deletes-wrong-record.md) | The OAI-PMH deletion of an authority record deleted the book with its number |
| [oai-deletions-behind-a-digit-prefix-miss](bugs/oai-deletions-behind-a-digit-prefix-miss.md) | OAI deletions missed behind a digit, and a repeat was refused |
| [oai-end-misses-the-001](bugs/oai-end-misses-the-001.md) | `--id oai-end` doubled changed records and kept deleted ones |
| [old-and-new-loads-differ](bugs/old-and-new-loads-differ.md) | A record that an early release loaded may miss its newly loaded copy (open) |
| [old-repeat-applies-twice](bugs/old-repeat-applies-twice.md) | A repeat older than the remembered keys applied twice |
| [old-voters-overwrite-recovered-cluster](bugs/old-voters-overwrite-recovered-cluster.md) | Old voters that returned after a recovery took the cluster back in time |
| [older-result-with-long-ids-has-no-entities](bugs/older-result-with-long-ids-has-no-entities.md) | An earlier release's result with long ids gave no entities on small nodes |
| [older-results-and-todays-normalizers](bugs/older-results-and-todays-normalizers.md) | An earlier release's result was explained by values that contradict it |
| [older-results-entities](bugs/older-results-entities.md) | Entities of an earlier release's result contradicted its stored pairs |
| [one-bad-number-stops-all-sources](bugs/one-bad-number-stops-all-sources.md) | An internal error in one dump stopped all other sources |
| [one-byte-write-has-no-stall-limit](bugs/one-byte-write-has-no-stall-limit.md) | A write of one byte to a JSON answer had no limit on a stall |
| [one-odd-row-lets-quotes-hide-1000](bugs/one-odd-row-lets-quotes-hide-1000.md) | Stray quotes hid any number of whole rows if their own first or last row was ragged |
| [out-dot-replaces-working-folder](bugs/out-dot-replaces-working-folder.md) | `--out .` left the shell in a deleted folder |
| [output-to-descriptor-replaces-log](bugs/output-to-descriptor-replaces-log.md) | `--rejects /dev/stderr` replaced the log that the shell appended to |
| [overlapping-nights](bugs/overlapping-nights.md) | Of two overlapping nights, the older could write last |
| [overload-looks-like-failure](bugs/overload-looks-like-failure.md) | Overloaded nodes count as down, and overload hides a dead link |
| [oversized-marc-not-repaired](bugs/oversized-marc-not-repaired.md) | Oversized records from MARC::Record were refused or lost their fields |
| [overtaken-deletion-names-wrong-unknown-ids](bugs/overtaken-deletion-names-wrong-unknown-ids.md) | A deletion reported stale unknown ids |
| [packed-files-refused](bugs/packed-files-refused.md) | Sound files from pzstd and bsdtar were refused or read as text |
| [padded-cells-let-quotes-hide-rows](bugs/padded-cells-let-quotes-hide-rows.md) | With a padded column, two stray quotes hid any number of rows |
| [pages-counts-plates](bugs/pages-counts-plates.md) | `pages` counted plates and volumes, so an RDA record missed its AACR2 copy |
| [pages-loses-the-only-count](bugs/pages-loses-the-only-count.md) | A fix made the preset merge two books of only plates |
| [parquet-error-varies](bugs/parquet-error-varies.md) | The message for one damaged Parquet file varied |
| [parquet-statistics-look-joined](bugs/parquet-statistics-look-joined.md) | A Parquet file that held small Parquet files in a column was refused as joined |
| [partition-tables-share-a-key](bugs/partition-tables-share-a-key.md) | Two tables of partitions could share one cache key |
| [partition-values-stay-text](bugs/partition-values-stay-text.md) | A partition of doubles or timestamps differs from the same column in a file |
| [pipe-load-refused-once-rejects-exists](bugs/pipe-load-refused-once-rejects-exists.md) | A load from a pipe failed once its `--rejects` file existed |
| [pipelined-change-lands-late](bugs/pipelined-change-lands-late.md) | A pipelined change that its client had given up landed on top of a newer one |
| [plan-of-older-result-crashes](bugs/plan-of-older-result-crashes.md) | The plan of an earlier release's job failed after an upgrade |
| [polish-marc8-refused](bugs/polish-marc8-refused.md) | A small, sound MARC-8 file of Polish books was refused |
| [position-reused-after-restore](bugs/position-reused-after-restore.md) | After a restore, a held request undid a newer load |
| [preset-loses-edition-number-to-reprint](bugs/preset-loses-edition-number-to-reprint.md) | The preset merged "Rev. ed. 2, corrected reprint" with that of "Rev. ed. 3" |
| [preset-matches-parts-under-other-captions](bugs/preset-matches-parts-under-other-captions.md) | The preset matched "Band 2" with "Heft 2" |
| [preset-merges-console-with-successor](bugs/preset-merges-console-with-successor.md) | The preset merged a game for "Xbox" with that for "Xbox 360" |
| [preset-merges-lettered-and-reprinted-editions](bugs/preset-merges-lettered-and-reprinted-editions.md) | The preset merged "Rev. A" with "Rev. B", and reprints of different editions |
| [preset-merges-lettered-parts](bugs/preset-merges-lettered-parts.md) | The preset merged parts that differ in a letter, a Roman numeral or a name |
| [preset-merges-parts-named-alike](bugs/preset-merges-parts-named-alike.md) | The preset merged "Vol. 1, Mississippi" with "Vol. 1, Missouri" |
| [preset-merges-parts-with-year-like-numbers](bugs/preset-merges-parts-with-year-like-numbers.md) | A fix made the preset merge "Series 2, 1001" with "Series 2" |
| [preset-merges-reprinted-revisions](bugs/preset-merges-reprinted-revisions.md) | The preset merged "Rev. 2, reprinted" with "Rev. 3, reprinted" |
| [preset-merges-volume-with-named-index](bugs/preset-merges-volume-with-named-index.md) | The preset merged "Vol. 2" with "Vol. 2, Cumulative author index" |
| [preset-merges-volume-with-special-volume](bugs/preset-merges-volume-with-special-volume.md) | A fix made the preset merge "Bd. 2" with "Sonderband 2" |
| [preset-merges-volume-with-supplement](bugs/preset-merges-volume-with-supplement.md) | The preset merged a volume with its supplement or index |
| [preset-parts-a-city-in-two-languages](bugs/preset-parts-a-city-in-two-languages.md) | The preset parted a meeting in "Wien" from the same in "Vienna", and "Tome 2e" from "Tome deuxième" |
| [preset-parts-british-and-american-names](bugs/preset-parts-british-and-american-names.md) | A fix made the preset part "Vol. 2, Paediatrics" from "Vol. 2, Pediatrics" |
| [preset-parts-lettered-parts](bugs/preset-parts-lettered-parts.md) | The preset parted "Part A" from "Pt. A" |
| [preset-parts-names-in-two-spellings](bugs/preset-parts-names-in-two-spellings.md) | A fix made the preset part "Böden" from "Boeden" in the name of a volume |
| [preset-parts-one-number-in-two-spellings](bugs/preset-parts-one-number-in-two-spellings.md) | The preset parted "21st" from "twenty-first", and a map from its copy that also gives its scale in words |
| [preset-parts-volume-names-that-it-matched](bugs/preset-parts-volume-names-that-it-matched.md) | A fix made the preset part "Vol. 2, Theatre" from "Vol. 2, Theater" |
| [preset-parts-years-after-roman-volumes](bugs/preset-parts-years-after-roman-volumes.md) | The preset parted "Vol. 2 (1990)" from "Vol. II (1990)" |
| [preset-plates-hide-the-pages](bugs/preset-plates-hide-the-pages.md) | A fix made the preset merge books of plates that have a few pages before them |
| [preset-printing-hides-edition](bugs/preset-printing-hides-edition.md) | The preset merged editions that name a printing, or differ in a letter or late in a word |
| [preset-reads-caption-v-as-five](bugs/preset-reads-caption-v-as-five.md) | The preset parted copies of a volume by reading "v." as five, or "T. I" as no number |
| [preset-reads-improved-as-impression](bugs/preset-reads-improved-as-impression.md) | A fix made the preset merge a "Second improved edition" with a third |
| [preset-reads-scale-into-next-number](bugs/preset-reads-scale-into-next-number.md) | A map's ratio ran into the length behind it |
| [preset-runs-numbers-together](bugs/preset-runs-numbers-together.md) | The preset merged "Vol. 1.1" with "Vol. 11", and "3.1" with "31" in a title |
| [preset-takes-letter-range-for-article](bugs/preset-takes-letter-range-for-article.md) | The preset merged "Vol. 2, A-Bar" with "Vol. 2, Bar-Cal" |
| [preset-veto-above-apart-below](bugs/preset-veto-above-apart-below.md) | Two numbered editions shared an entity, as their veto scored above `apart_below` |
| [preset-vetoes-miss](bugs/preset-vetoes-miss.md) | The preset merged records that its page calls "never a match" |
| [preset-vetoes-volume-by-its-name](bugs/preset-vetoes-volume-by-its-name.md) | The preset parted "Vol. 2" from "Vol. 2, 1900-1950" |
| [preset-vetoes-widescreen-version](bugs/preset-vetoes-widescreen-version.md) | A fix made the preset part "Widescreen" from "Wide screen version" |
| [preview-size-is-an-estimate](bugs/preview-size-is-an-estimate.md) | A preview's size of the result can be off twofold (open) |
| [progress-ahead-of-the-pairs](bugs/progress-ahead-of-the-pairs.md) | A job's progress stood at 0.97 with 22% of its pairs done |
| [quick-move-refused-as-copy](bugs/quick-move-refused-as-copy.md) | A node that restarted at once on a new address was refused as a copy |
| [quiet-pipe-fails-after-18-minutes](bugs/quiet-pipe-fails-after-18-minutes.md) | A load from a pipe that was quiet for 18 minutes gave up |
| [read-only-voter-blocks-restart](bugs/read-only-voter-blocks-restart.md) | After a power cut, one read-only disk kept the cluster without a leader |
| [ready-metric-disagrees](bugs/ready-metric-disagrees.md) | `evenmatch_ready` was 1 while `/ready` answered 503 |
| [record-lookup-kills-nodes](bugs/record-lookup-kills-nodes.md) | A look-up of many ids, within the request limit, ended its node |
| [recover-asks-the-wiped-node](bugs/recover-asks-the-wiped-node.md) | In a cluster that had moved, `cluster recover` found no log if the first node was empty |
| [recover-leaves-workers-with-the-copy](bugs/recover-leaves-workers-with-the-copy.md) | Workers that have followed a copy stay down after a recovery |
| [recover-loses-replaced-batches](bugs/recover-loses-replaced-batches.md) | Recovery from an old log found no files for a source that was replaced since |
| [recover-misses-checkpoints-on-new-addresses](bugs/recover-misses-checkpoints-on-new-addresses.md) | A recovery missed the checkpoints of workers on new addresses |
| [recover-misses-running-voters](bugs/recover-misses-running-voters.md) | `cluster recover` used a stale log although the present voters were running |
| [recover-takes-a-copys-log](bugs/recover-takes-a-copys-log.md) | A recovery could put a restored copy's log in place of the original's |
| [recover-trusts-a-leader-without-voters](bugs/recover-trusts-a-leader-without-voters.md) | `cluster recover` did nothing just after the voters were lost |
| [recover-disowns-its-own-move](bugs/recover-disowns-its-own-move.md) | `cluster recover` through learned nodes refused the move that it had made |
| [recover-ignores-restarted-learned-nodes](bugs/recover-ignores-restarted-learned-nodes.md) | The cluster commands said that no node answers while learned ones did |
| [stale-listed-node-takes-the-move-back](bugs/stale-listed-node-takes-the-move-back.md) | A listed node that had missed a move made commands refuse the real cluster |
| [worker-misses-move-while-two-voters-are-down](bugs/worker-misses-move-while-two-voters-are-down.md) | A member refused a move while two voters were down, if each voter listed only the others |
| [recovered-job-id-scored-by-lost-job](bugs/recovered-job-id-scored-by-lost-job.md) | After a recovery, a returning worker scored a new job by a lost job's rules |
| [recovery-cuts-off-nodes-with-other-seeds](bugs/recovery-cuts-off-nodes-with-other-seeds.md) | `cluster recover` on a serving cluster cut off healthy nodes that had other seeds |
| [reject-taken-for-another-id-is-removed](bugs/reject-taken-for-another-id-is-removed.md) | A reject that told a wrong id took its record away |
| [repeated-failures-fill-the-log](bugs/repeated-failures-fill-the-log.md) | Background work logged the same failure without end |
| [restarted-voter-stays-out-on-ext4-filled-by-root](bugs/restarted-voter-stays-out-on-ext4-filled-by-root.md) | A voter that ran as root did not vote again on an ext4 that root had filled |
| [shifted-marc-directory-removes-its-record](bugs/shifted-marc-directory-removes-its-record.md) | A byte too many in a MARC directory removed the stored record |
| [swapped-addresses-fail-a-job](bugs/swapped-addresses-fail-a-job.md) | Other members on its holders' addresses failed a waiting job |
| [voters-wait-for-old-workers-without-a-version](bugs/voters-wait-for-old-workers-without-a-version.md) | Voters waited for workers that an upgrade had missed, and named no version |
| [row-runs-into-a-second-header](bugs/row-runs-into-a-second-header.md) | A row that ran into the next file's header vanished |
| [unfinished-folder-stops-all-sources](bugs/unfinished-folder-stops-all-sources.md) | One unfinished folder stopped all sources of `--source-pattern` |
| [waiting-commands-pass-the-metadata-limit](bugs/waiting-commands-pass-the-metadata-limit.md) | Commands that waited for the log passed the limit on metadata together |
| [refusals-fill-the-metadata](bugs/refusals-fill-the-metadata.md) | Refusals could fill a small cluster's metadata for good |
| [refused-batch-lands-after-50000-refusals](bugs/refused-batch-lands-after-50000-refusals.md) | A refused batch took effect under its key after 50,000 other refusals |
| [rejected-record-leaves-holding](bugs/rejected-record-leaves-holding.md) | `--replace --rejects` removed a sound stored record whose new version was unreadable |
| [rejects-overwrites-input-in-folder](bugs/rejects-overwrites-input-in-folder.md) | `--rejects` replaced an input file inside a folder |
| [removal-names-entities-as-a-job](bugs/removal-names-entities-as-a-job.md) | `cluster remove` said to drop a job that does not exist |
| [remove-of-last-holder-never-ends](bugs/remove-of-last-holder-never-ends.md) | The removal of a file's last holder, once dead, waited for a day and named nothing |
| [removed-node-blocks-cluster-start](bugs/removed-node-blocks-cluster-start.md) | A local node that was removed through a copy of the connection file made `cluster start` fail |
| [removed-parts-are-loaded](bugs/removed-parts-are-loaded.md) | Parts that a Databricks write had removed were loaded |
| [renamed-voter-witnesses-itself](bugs/renamed-voter-witnesses-itself.md) | A voter under a new name let the voters start without their members |
| [repeated-undo-overtakes-itself](bugs/repeated-undo-overtakes-itself.md) | A repeated undo or drop was overtaken by itself |
| [replace-archive-empty-member](bugs/replace-archive-empty-member.md) | `--replace` took an archive with an empty part, and removed that part's records |
| [replace-takes-cut-mrk](bugs/replace-takes-cut-mrk.md) | `--replace` took a `.mrk` dump that broke off |
| [report-overtaken-by-drop](bugs/report-overtaken-by-drop.md) | A report that a drop overtook spoke of lost data |
| [restored-backup-repeats-job-ids](bugs/restored-backup-repeats-job-ids.md) | After a restore, new jobs got the ids of lost ones |
| [restored-copy-acts-on-the-original](bugs/restored-copy-acts-on-the-original.md) | A backup restored on other machines merged with its original |
| [result-of-many-files-fails-at-commit](bugs/result-of-many-files-fails-at-commit.md) | A result of over 500,000 files failed at its commit |
| [rewritten-then-moved-file-saved](bugs/rewritten-then-moved-file-saved.md) | A file that was rewritten during a load, and then moved, was saved as a mixture |
| [rolled-back-former-voters](bugs/rolled-back-former-voters.md) | Former voters with rolled-back disks could take the cluster over |
| [rounded-ids-replace-each-other](bugs/rounded-ids-replace-each-other.md) | Ids that a spreadsheet filled with zeros replaced each other, as did `NA` in two files |
| [row-without-id-becomes-header](bugs/row-without-id-becomes-header.md) | Two values that spelled column names made a row a header |
| [rows-ending-in-commas-are-hidden](bugs/rows-ending-in-commas-are-hidden.md) | Stray quotes hid 1,000 rows that had only an id, or ended in a comma and a space |
| [rules-fail-on-a-small-component-of-long-records](bugs/rules-fail-on-a-small-component-of-long-records.md) | Entity rules ran out of memory on a component of 20 long records |
| [saved-replace-answered-as-refused](bugs/saved-replace-answered-as-refused.md) | The repeat of a saved replacement was refused with "nothing was changed" |
| [scrubber-reads-the-cache](bugs/scrubber-reads-the-cache.md) | The scrubber read the page cache, and passed over corrupt inodes |
| [second-create-reports-other-tolerance](bugs/second-create-reports-other-tolerance.md) | A refused `cluster create` reported success, or overwrote the connection files |
| [second-night-uses-up-undo](bugs/second-night-uses-up-undo.md) | Running the nightly script again used up the undo of a bad dump |
| [slow-leader-keeps-the-lead](bugs/slow-leader-keeps-the-lead.md) | A leader with round trips of 0.3 s is not replaced |
| [slow-start-after-many-nights](bugs/slow-start-after-many-nights.md) | After nine nights of 4,000 sources, `cluster start` failed |
| [snapshot-deletes-entry-being-read](bugs/snapshot-deletes-entry-being-read.md) | A voter stopped when a snapshot replaced the entry that it was reading |
| [space-cells-hide-rows](bugs/space-cells-hide-rows.md) | Stray quotes hid any number of rows whose empty cells held a space |
| [spark-intervals-load-as-integers](bugs/spark-intervals-load-as-integers.md) | Spark's intervals in Parquet loaded as bare integers |
| [spark-json-folder-refused](bugs/spark-json-folder-refused.md) | A finished Spark folder of JSON was refused if its first part was empty |
| [spark-tsv-hides-rows-again](bugs/spark-tsv-hides-rows-again.md) | With `--format spark-csv` and tabs, stray quotes hid rows again |
| [spreadsheet-formula-after-nul](bugs/spreadsheet-formula-after-nul.md) | An id that began with NUL became a formula in `spreadsheet` output |
| [status-trusts-the-leaders-list](bugs/status-trusts-the-leaders-list.md) | `cluster status` judged nodes that it had not asked |
| [steady-reader-is-cut-off](bugs/steady-reader-is-cut-off.md) | An export that was read steadily was cut off as standing still |
| [steady-request-is-cut-off](bugs/steady-request-is-cut-off.md) | A long request that arrived steadily was cut off as standing still |
| [stop-says-stopped-while-nodes-run](bugs/stop-says-stopped-while-nodes-run.md) | `cluster stop` reported success while the nodes ran on |
| [stopping-node-answers-500](bugs/stopping-node-answers-500.md) | A node that was being removed answered 500 |
| [stray-quotes-join-csv-rows](bugs/stray-quotes-join-csv-rows.md) | Two stray quotes in a CSV file joined rows |
| [streamed-multipart-load-is-reset](bugs/streamed-multipart-load-is-reset.md) | A streamed multipart load was reset, though its batch was saved |
| [stricter-readers-refuse-sound-files](bugs/stricter-readers-refuse-sound-files.md) | Stricter readers refused files that 0.4.0 loaded |
| [superseded-log-loses-to-own-compaction](bugs/superseded-log-loses-to-own-compaction.md) | The way back from a recovery brought nothing back |
| [swapped-addresses](bugs/swapped-addresses.md) | Voters that got each other's addresses counted as damaged, and the cluster stayed down |
| [tail-of-a-split-record-refuses-the-dump](bugs/tail-of-a-split-record-refuses-the-dump.md) | Rejects that hid no id refused a dump |
| [table-without-line-ends-loads-as-a-header](bugs/table-without-line-ends-loads-as-a-header.md) | A table that had lost its line ends loaded as a header |
| [tar-name-fills-the-heap](bugs/tar-name-fills-the-heap.md) | A tar.gz of 63 KB filled a node's heap |
| [tiny-jobs-are-uneven](bugs/tiny-jobs-are-uneven.md) | A tiny job could pass 1.25 times the mean |
| [too-many-tiles-of-long-records](bugs/too-many-tiles-of-long-records.md) | A block of long records could have more tiles than the leader can hold |
| [tsv-value-split-into-records](bugs/tsv-value-split-into-records.md) | A sound quoted TSV value was split into records |
| [two-empty-disks-among-swapped-voters](bugs/two-empty-disks-among-swapped-voters.md) | Voters with two empty disks and swapped addresses do not restart by themselves (open) |
| [two-exports-block-each-other](bugs/two-exports-block-each-other.md) | Two exports that one program read stood still for ten minutes |
| [two-removes-pass-the-guard](bugs/two-removes-pass-the-guard.md) | Two removals at once both passed the check for enough nodes |
| [two-states-near-the-limit](bugs/two-states-near-the-limit.md) | Near the limit on metadata, a voter held two states |
| [undecodable-names-merge-sources](bugs/undecodable-names-merge-sources.md) | Two names that were not UTF-8 became one source |
| [underscore-in-url-refuses-marc8](bugs/underscore-in-url-refuses-marc8.md) | A sound MARC-8 file was refused for the underscores of an address in a note |
| [undo-skips-a-replace-with-other-partitions](bugs/undo-skips-a-replace-with-other-partitions.md) | `undo` took back two replacements that differed only in their Hive folders |
| [undo-skips-dump-after-sourceless-batch](bugs/undo-skips-dump-after-sourceless-batch.md) | `undo` also took back an earlier dump, if a batch without a source lay between two loads of it |
| [undone-sources-lose-fields](bugs/undone-sources-lose-fields.md) | A data set lost its fields when each of its sources was undone |
| [uneven-with-one-larger-node](bugs/uneven-with-one-larger-node.md) | One node with more threads did over 1.25 times the mean comparisons |
| [unfinished-handshakes-take-node-down](bugs/unfinished-handshakes-take-node-down.md) | Unfinished handshakes took a node out of its cluster and past its memory |
| [unfinished-spark-folder-loads](bugs/unfinished-spark-folder-loads.md) | A folder that Spark was still writing was loaded |
| [unmounted-disks-fail-a-job](bugs/unmounted-disks-fail-a-job.md) | A job failed while three of five data folders were unmounted |
| [upgrade-on-full-disks-does-not-start](bugs/upgrade-on-full-disks-does-not-start.md) | On full disks, no node started after an upgrade |
| [used-key-accepts-another-request](bugs/used-key-accepts-another-request.md) | A used key answered another request with success |
| [valid-multiline-csv-refused](bugs/valid-multiline-csv-refused.md) | A sound CSV value whose lines end in commas was refused |
| [verify-of-large-records-ends-nodes](bugs/verify-of-large-records-ends-nodes.md) | `verify` ran its node out of memory on long records |
| [voters-wait-for-workers-on-new-addresses](bugs/voters-wait-for-workers-on-new-addresses.md) | After a power cut, the voters waited for ever for workers that had new addresses |
| [wait-follows-the-wall-clock](bugs/wait-follows-the-wall-clock.md) | A wait for a job followed the wall clock |
| [waits-take-a-thread-each](bugs/waits-take-a-thread-each.md) | Each waiting request took a thread, far past the node's memory |
| [well-packed-start-refused](bugs/well-packed-start-refused.md) | A packed file within the limit was refused if its start packed very well |
| [wide-row-with-spoiled-neighbour-loses-its-id](bugs/wide-row-with-spoiled-neighbour-loses-its-id.md) | A wide row lost its id beside a spoiled cell |
| [xml-prefixes-pile-up-and-stall-the-node](bugs/xml-prefixes-pile-up-and-stall-the-node.md) | MARCXML with numbered namespace prefixes filled a node's heap |
| [yaml-merges-fill-the-heap](bugs/yaml-merges-fill-the-heap.md) | A job file of 1,110 bytes filled a node's heap |
