# Named references, and a file's life apart from its place

## Problem

A file could be kept only by a load or a run, so nothing could outlive its job. Publications and backups must. And `FileTable` held four things at once:
which owners are open, which files live, where their copies are, and which garbage waits for a checkpoint.

## The split

`FileTable` now decides only which files live. `FileOwners`, `FileLocations` and `FileRetention` have the rest, and the planner of repairs sees only the locations.

A snapshot keeps its fields side by side, through `@JsonUnwrapped`, so older snapshots need no migration. Two attempts restored a table without its files' holders, and raised no error:
Jackson sets an unwrapped field last, and so replaced the part that had just been filled, also after a constructor had taken it. The annotation now stands on getters and on the constructor's parameters only.
Six existing tests caught both attempts. A new one checks that an unknown field still stops the reader, which Jackson has done for unwrapped values only since 3.1.

## References

| question | options | choice |
| --- | --- | --- |
| How is a snapshot kept? | List its files, or copy the job's pin | The pin, which is two fields however many files a night has. A reference can also list batch files. |
| How many names change at once? | One, or several | Several, so that a new layer and the head that points to it take one log entry. |
| What does a swap compare? | A version for each name, a history of request keys, or one position | The position at which the caller listed. With versions, a late repeat of a creation brings back a removed reference. A history needs a bound. The price is that any removal refuses a creation that had looked earlier, which then looks again. |
| When do released files leave the disks? | At once, like a dropped job's, or after a checkpoint | After a checkpoint, or a recovery could restore a reference without its files. They are held even if a job still keeps them, as the job may be dropped before that checkpoint. |
| May compaction move a kept snapshot's parts? | Yes, with holds for readers, or no | No, so that reading needs no log entry. Small files in that snapshot stay unpacked meanwhile. |

References share the table in which runs keep their inputs' files. That table asked every keeper about every file, which a year of nightly references would make slow; it now counts the keepers of each file.
Nothing here was timed. `ReferencesTest` compares 600 random steps with a model.

## In detail, as of release 0.6.0

### Lifetime

A file's *owner* is the load or run that wrote it. The log opens an owner before its first file is
written and closes it for ever. A file is garbage only if its owner is closed and nothing refers to
the file, so no pause or change of leader can make a needed file look abandoned. A dropped job's files
stay while it has [readers](../docs/clients.md#large-tables).

A *named reference* keeps files, and the snapshot of a job, after the runs and loads that wrote them have gone.
No command uses references yet. They follow these rules:

- One log entry sets and removes any number of references, all or none. It takes effect only if none of those references has changed since the caller listed them.
- A reference can keep only files whose owner is closed. Their holders first confirm the copies, as for a commit, and the files are healed like all others.
- Several references may keep one file, which lives until the last of them lets it go. The file then stays on the disks until the next checkpoint.
- Compaction moves nothing in a snapshot that a reference keeps, so readers of that snapshot need no hold. A reader whose reference is swapped away may find a file gone, and must then list the references again.
