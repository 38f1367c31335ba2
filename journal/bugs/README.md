# The rules that the bugs taught

Each file in this folder describes one bug: how it showed, its cause, its fix and its test. Most of them broke one of the rules below.
New code should go through the class that enforces a rule, and not repeat its check. Each heading links to the entries behind its rules.

## [Tables](lessons/reading-tables.md), [MARC](lessons/reading-marc.md) and [dumps](lessons/dumps.md)

| rule | enforced by |
| --- | --- |
| If the same bytes can mean two things, the caller says which. A better guess only moves the mistake. | `QuotedLines` for quotes, `Marc8Detector` for encodings, `LabelColumns` for labels |
| Records with one id replace each other, so refuse an id that cannot be the intended one. | `RecordIds`, `RoundedIds`, `BinaryIds` |
| Libraries return part of a damaged file without an error. Check that its structure accounts for all its bytes. | `ZipDirectory`, `ParquetFile` |
| An input that changes while it is read fails its load. | `WatchedFile` |
| Text that a reader does not expect is kept, or makes its record unreadable. It is never skipped. | `MarcRecord`, which all four MARC readers build |
| Damage can hide any record, so a doubtful dump removes nothing by itself. | `DumpSigns`, `CutSigns`, `LackingRecords` |
| A name that an id happens to have does not put its record into a source. | `SourcePrefixes` |
| One name of an encoding means one table, and one class decides which files a load leaves out. | `Encodings`, `SideFiles` |

## [Changes](lessons/loads.md) and [the catalogue](lessons/catalogue.md)

| rule | enforced by |
| --- | --- |
| A late request has the same bytes as a new one, so a change must say which state its sender saw. | `UnlessOvertaken`, `ChangeSender`; `SwapReferences` for publications |
| A repeat gets the first answer, also a refusal. A key whose answer is forgotten is refused. | `RequestTable` |
| A file of a feed may undo any that was loaded before it, so the newer ones follow again. | `FeedFiles` |
| A key binds the whole request, with any parameter that is added later. | `Fingerprints`, `RequestFingerprint` |
| "The latest" changes between two steps, so [a read](lessons/feed.md) names its publication and holds it. | `HeldPublications`; `ReadLeases` for jobs |
| One record or one source must not stop everybody's load or export. | `SourceLoads`, `Overflow` |

## [Jobs](lessons/jobs.md), [defaults](lessons/defaults-that-answer.md) and [the preset](lessons/marc-preset.md)

| rule | enforced by |
| --- | --- |
| A result commits only after a count has shown that no work was lost or doubled. | `CoverageCheck`; `MaskCheck` and `NewBaseFlow` for chains of jobs |
| New code must not recompute what old code stored. Store the revision that made each value. | `Revisions`, `MarcRevisions` |
| A job builds on another only if every input that it cannot handle is equal, also an unknown one. | `JobInputs` |
| A commit keeps no inherited file that nobody can read. | `StepLog` |
| Answers age. A confirmation of copies begins again if a node goes down in it, and before each repeat of its command. | `LeaderFiles.watchNodes`, `Metadata.submit` |
| The bound on a worker's share also holds when it helps others. | `ComparisonQuota` |
| A fit that has taken look-alikes for duplicates is refused. | `Plausibility`, `LookAlikes` |
| A fix that parts two look-alikes often parts two copies. Test the opposite case too. | `MarcCase`, with the pairs of `marc-cases.txt` |

## [Membership](lessons/membership.md), [recovery](lessons/recovery-and-identity.md), [disks](lessons/storage.md) and [backups](lessons/confirmations.md)

| rule | enforced by |
| --- | --- |
| Each history of a cluster has its own id, and every connection checks it. | `ClusterIds`, `NodeGate` |
| Only the operator knows whether a folder was moved or copied. | `FolderPlace` |
| A voter cannot tell whether its own disk is current. | `RestartVerdict`, `KnownAncestry` |
| A check outside the log races with other changes, so a guard runs inside its command. | `StartDrain`, `SwapReferences` |
| That a table lacks a file proves nothing once the table can go back in time. | `FileRetention`, `LostHistories` |
| A copy counts only if its holder confirms it and its disk works. | `ReplicationEnforcer`, `DiskMonitor` |
| The way out of a full disk needs space itself, so reserve it. | `Ballast`, `SpareInodes` |
| The lack of an error is no confirmation, and a listing that lacks a file is no proof. | `Visibility`, `BackupPruner` |
| Only bytes that were read prove damage or absence. A failed call is tried again, and never cached. | `StoredSegment`, `StateFile`, `FileLookups`, `ReadErrors` |
| A failed call is no answer. A recovery refuses while a running node cannot say what it holds. | `Threads.poll`, `LogSearch` |
| A silent voter may be the only sound holder of a change. Restart on proof, or on the operator's word. | `RecoveryQuorum` |
| No id depends on a clock. Where a history may fork, numbers skip by a random step. | `IdGaps` |
| A count of copies does not say that a file is durable. | `DurabilityRule` |
| Check every byte that comes back from a temporary file, and never blame the input for the disk. | `TemporaryFile`, `CheckedTable`, `Blame` |
| Report and count a backup only if it is final and would restore. | `BackupWriter`, `BackupPruner` |
| Read back what replaces the only other record of a state. | `StoredLog`, `ReservedFile` |
| A probe of one file says nothing about another. Watch the work itself. | `LogStall` |

## [Memory](lessons/memory.md), [shared nodes](lessons/requests-on-a-shared-node.md) and [commands](lessons/clients.md)

| rule | enforced by |
| --- | --- |
| Bound every structure in bytes. The code that allocates states the size, and the request fails, not the node. | `MemoryBudget`, `OversizeAccount` |
| Every voter holds the whole state, so check its size before a command is logged. | `StateLimit` |
| What the leader holds for others is reserved before it is made, also in a replay. | `LeaderMemory`, `CommandBacklog`, `WebConnections` |
| What loads only once loads at the start. | `NativeLibraries` |
| One node's size is not every node's. Work that does not fit moves, and a reader bounds what it decodes. | `RetryPlacement`, `HeapTooSmall`, `PageDecoder` |
| Lasting work is watched, and a process's own pause is no time-out. | `Supervisor`, `NodeWatchdog`, `AwakeClock` |
| A disk or a log can hang like a peer. | `TimedReads`, `PendingRead`, `LogFlush`, `NodeLog` |
| Hold nothing for a silent caller while another waits for it. | `RunningRequest`, `RequestBody`, `TransferTurn` |
| A run that serves a reader ends with that reader. | `StartLeased` |
| One library gets only its share, and each route states who may call it. | `SourceTurns`, `DiskShare`, `Route` |
| An output appears only when it is complete, and replaces no pipe, device or log. | `AtomicOutput`, `OpenOutputs` |

## [Tests](lessons/tests.md)

| rule | enforced by |
| --- | --- |
| A fault test fails if its fault never had an effect. | `FaultHarness`, with `--require` |
| A right answer that came from a fallback after an internal error still fails the test. | `HiddenErrors` |
