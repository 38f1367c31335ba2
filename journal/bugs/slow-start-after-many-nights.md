# After nine nights of 4,000 sources, `cluster start` failed

**Found by** the developer who tried the fix of [field-names-kill-all-voters](field-names-kill-all-voters.md) over more nights.

**How it showed.** 4,000 sources of 200 columns were loaded with `--replace` on nine nights, on five 512m nodes, with the jobs kept.
After `cluster stop`, `cluster start` exited 3 and advised `cluster recover`, as two running voters did not answer. The cluster came back by itself after 99 s.

**Cause.** Thread dumps showed the first two.

- `BatchList.add` copied and indexed the whole list for each replacement, so a night cost its sources times all kept batches. The replay took 88 s.
- `RaftNodeManager.replay` held the lock that every report needs. The others took the node for absent, and the next began a rival start and fell silent too.
- Snapshots came only every 8,192 entries, whatever those held. All nine nights were still in the log.

**Fix.** A replacement changes only its source's entries. A replay holds no lock, and its result is kept, so a start that was outbid does not replay again.
A voter also takes a snapshot once the entries since its last one took 3 s to apply, which bounds the replay for every kind of command.
The same folders now replay in 7 s.

**Test.** `BatchListTest` counts allocated bytes, and `SlowReplayTest` stalls a command. All failed before, but for one that pins what a replacement does.

**Cost.** More snapshots under heavy loading, each of which holds the state's lock while it is encoded. No format changes.
A log that an earlier release wrote is replayed whole, once.

**At the limit on metadata,** reached on night 17, the starting voter also ran out of memory: `GroupBootstrap` encoded the state plain, and kept it decoded while its own server loaded it.
It now does neither. `SlowReplayTest` shows the first, and only a real cluster showed the second.

Other places that held two states have [their own entry](two-states-near-the-limit.md).

**Wrong guess.** The cluster seemed to be without a leader for good. It was only slow, but more so with every night.
