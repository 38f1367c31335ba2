# Backups of a running cluster

## The problem

A backup meant stopping all nodes and copying all their folders. Folders that were copied while the cluster ran gave a cluster that lacked files.
The cold backup also stored every file three times, copied everything each night, and needed as many nodes to come back.

## Who carries the bytes

| option | for | against |
| --- | --- | --- |
| Each node writes to the target | The speed grows with the cluster | A request names a path or a host to a node, which needs a list of allowed places on every node. Every node needs the mount or the keys. "A folder" would not be the user's folder. |
| The caller fetches from the holders and writes | No node ever opens a path or a host for a caller. The keys stay on one machine. | One machine's network limits the speed. |

We took the second, and did not build the first. By arithmetic, 10 Gbit/s moves a terabyte in a quarter of an hour, and only the first backup is that large.

## What a backup is

It is the whole replicated state, encoded as for a snapshot, and every live file of a closed owner. There is no list of features, so a later feature is covered if it survives a restart.
The file table already knows what lives, or the garbage collector would be wrong. A restore builds the record of tables anew, so a new table does not compile until someone has said whose it is.

One log entry encodes the state and refers to all those files. We thought of pausing the garbage collector instead, but garbage is not healed, and a job's working files would pile up.
The hold lapses by the readers' ticks, so no clock decides. A new hold leaves out files that only other holds keep. Otherwise overlapping backups would hand dropped files on for ever.

The backup stores the state as it was, with its unfinished loads and jobs. The restoring release ends those. So the backing-up node never holds a second decoded state, and a fault in that step can be mended later for old backups.

## No lock at the target

A lock in a bucket needs a lease, and a lease needs clocks. But a file's life is one interval. A writer lists the place before it takes its moment, and deletes only files of that listing which its kept manifests lack.
No later moment can need such a file. A writer with an earlier moment may lose files, but it then finds the later manifest, which serves its caller too. No conditional write is needed either.

We wanted a restored cluster to go on at its original's place, to save one full copy. But a drill is a restored cluster too, and its backup would become the latest and push out the real ones. So each cluster needs its own place.

A later backup reads every earlier file in a folder again, because a flipped bit changes neither size nor time. In a bucket that would download everything each night, so there the ETag decides, unless the user gives `--verify`.

## Restoring

Files name other files, so restored files must keep their names. That breaks the store's rule that garbage stays garbage, in two ways:

- A file of an unknown owner is never garbage, so a failed restore would leak its files. The restore's first entry therefore closes all the backup's owners, and skips the cluster's own ids past them. No garbage is deleted until the restore ends.
- A node may learn that a name is garbage, pause, and delete the name after a repeated restore has written it. The audit now deletes only names that were not placed since it began.

Files are logged as they arrive, so they are healed during a long restore, and a repeat skips them. One entry then swaps the tables.

A cluster that has run a job is refused, even after everything was dropped. Nodes cache results by job id, and its `job-1` would meet the backup's `job-1`.

Publication numbers used to skip only if the catalogue named another cluster. A data set that was first published after the backup has no catalogue, and counted from 1 again.
The state now remembers that it went back. The price is that every new data set of such a cluster starts at a number from the clock.

Credentials of sources are left out by default. The backup cannot know which were revoked later, so the caller has to say that they should return.

## What failed

To swap in the cluster's copies, I made two fields of the file table non-final. Jackson then took them for properties, and overwrote them with empty ones after the constructor had filled them.
Every decoded state lost its files' locations, and the first restore "succeeded" with no file. The tests that pass each command through a snapshot found it. The fields are final again, and the restore builds a new table.

## Measurements

All figures are from `benchmarks/backup.py --night "--marc --scale 0.0005"` on a busy machine. The five nodes and the command shared four cores and one disk. Each backup beside a job copied everything, which is the worst case.

| | at full speed | paced |
| --- | --- | --- |
| Job alone, s | 14.2, 11.9, 10.0, 9.8, 10.4 | 13.2, 10.3, 10.1, 9.7 |
| Job beside a first backup, s | 13.9, 14.5, 12.5, 12.1, 15.1 | 13.3, 11.8, 10.9, 9.9 |
| Ratio of the medians | 1.34 | 1.11 |
| That backup, s | 8.0 to 10.8 | 12.1 to 16.0 |
| First backup of an idle cluster | 328 MB in 4.0 s | 356 MB in 3.7 s |
| Second backup, after 0.1% changed, with its job and publication | 1.3 MB, or 0.41% | 1.4 MB, or 0.38% |
| Restore into five nodes that had just started | 18.1 s | 16.5 s |

Other changes to the engine lie between the two columns, so compare only the ratios.

I had guessed that copying is too cheap to matter. But the command alone took 3.6 processor seconds for 266 MB, and 1.7 when it only checked them, beside a job of about 40.
So a node that has a job now sends at most 2 MiB a second for each thread. Healing instead rests for a multiple of its time, but that rule would also multiply the waits for a slow bucket.
The restore's figure includes the warm-up of its new nodes.

One run of the fault harness with `--backups` made six backups and killed eight, under pauses and damaged files. The restored backup had the nine jobs that were due.

## Why a restore looked slow

A restore always meets new nodes. During one, over half of a node's processor time went to its warm-up and its compilers, and no method of the restore stood out.
So I had the warm-up give way to a restore as it does to a load (4dd66147). These are seconds for 517 MB, with the nodes and the command on four cores of a busy machine:

| | before | giving way |
| --- | --- | --- |
| Three nodes | 8.2 | 8.0 |
| Six nodes | 13.4, 13.9 | 12.1, 14.2 |

That is no gain, so the change is reverted. My guess is that the compilers' queues are full by then.

A backup to a bucket hashed every byte without the processor's instructions, as the client allows the optimizing compiler only for a list of methods.
With MD5 and SHA-256 on that list, the same 517 MB took the command 8.5 processor seconds in place of 14.9, in one run each.
