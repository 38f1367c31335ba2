# Full disks

Only stored files left the reserve free. Scratch files and the temporary files of a load did not, and took voters to 0 bytes.
A job that could not fit waited for ever, and with all logs unwritable `drop`, the way out, was refused.

`benchmarks/full-disks.sh` runs five nodes on a tmpfs of 100 MiB each, whose reserve is 5.24 MB. Each cell is one run unless it says otherwise.

| case | 926ce17 | now |
| --- | --- | --- |
| A 200 MB Parquet upload: least free | 0 | 5.28 MB |
| Working data that does not fit | 0 free; still waiting after 150 s | 5.32 MB free; fails after 70 s |
| A result that does not fit | still waiting after 150 s | fails after 81 s; its files are gone 8 s later |
| Another program fills all disks, and the log grows by 800 KB: `drop` | exit 3 after 40 s | exit 0 after 1 s, in both runs |
| The same, and it fills them again 3 s later | not run | exit 0 after 1 s |
| The same, and it takes every freed byte twice a second | not run | exit 3 after 32 s |

## The reserve

`DiskSpace.require` asks the file system before each write. Counting our own bytes would miss other programs, and other nodes on the same disk.
The store used to ask once for a whole file, so saves at the same time could each see the same room. It now asks again for every 128 KiB.

## When a job can never fit

| option | verdict |
| --- | --- |
| Refuse by the estimate of the result's size | It may be off by a factor of two, and says nothing of scratch files. Not built. |
| Fail at the first refusal | One full disk, or garbage that is about to go, would end a night's work. Not built. |
| Fail after a time in which full disks let nothing succeed | In use, with 60 s, as a large cluster may take 45 s to delete what was dropped. |

A plain timer would be wrong in three cases, and `DiskStallTest` has each:

- One full node is refused again and again while the others run long tasks. So every worker that holds a task must have been refused lately.
- Another run holds the space, and will free it. So the time starts again when a run that was active at the start of the stall gets further.
  Later runs do not count, or a stream of small jobs would keep the large one waiting for ever.
- Two runs block each other. The first to fail starts the other's time again.

A refusal counts as `DISK_FULL` only if the nodes that failed for other reasons could not have made up the copies. A cluster with nodes down still waits.

## Room for the log

The reserve binds only us. Against other programs a voter keeps two files of zeros, as CockroachDB keeps a ballast file. It deletes one when
the disk runs short, and the other when it must start a new log on a full disk. Each takes 1 MiB and the size of a snapshot.

Our first test of the old release passed, probably because Ratis allocates 256 KiB of log ahead. It submitted two long job files of zeros. With four of random text, it failed.

We hoped that the second file would also beat a program that keeps taking every byte. It does not. The likely reason is that a new log allocates its
room only after the election, up to a second after the file is deleted. Freeing space at the moment of a failed write would need hooks in three places inside Ratis, and was not built.

In the run that filled the disks twice, four nodes had not yet deleted the dropped files after 8 s. We did not time them further. A node pauses for up to 45 s after a slow audit.

## Room that cannot be taken

Any freed byte is a race with the other program, so the log must not need one. As in etcd and PostgreSQL, the next segment is now a file
that already exists: a voter keeps 4 MiB of zeros, and a few patched lines in Ratis rename it instead of making a new file.
A segment then never grows, and the log always owns between 4 and 8 MiB. With `full-disks.sh kept`, `drop` failed after 31 s just before the change,
and passed after 1 and 2 s with it.

| option | verdict |
| --- | --- |
| Free the ballast at the failed write, and retry | It only shortens the race. Not built. |
| Have Ratis allocate whole segments | The room is anything from 0 to 4 MiB, and a new log on a full disk would need all 4. Not built. |
| Reuse files for votes, snapshots and new logs too | An election under such a program would then work. But votes are replaced by rename, and a new log needs folders. Not built. |

So a running group drops data whatever the other program does, for its next 4 MiB of entries. One that loses its leader meanwhile waits until the
program stops, and loses nothing. A file system that copies on write gives no such room; we tested tmpfs.

## A recruit that cannot write

The fault harness (seed 902, seven nodes, `fill` on the leader) ended with four voters for good. The full node was given a new seat,
its ballast let the server start, and the first segment of the log then failed. Such a server still answers heartbeats, and Ratis gives up
only on a silent recruit. A node used to stop a failed server when the leader next inspected it, but that leader's thread was waiting for
the recruit. Meanwhile it also held back all writes for 6 s in every 16.

| option | verdict |
| --- | --- |
| A time limit on a change of voters | Ratis cannot cancel one, and a large snapshot takes long. |
| The leader inspects on a second thread | Does not help a recruit whose snapshot never fits, as its log has not failed. |
| The node stops its own server within a second, if its log has failed or it is a recruit on a full disk | In use. `FailedRecruitTest` has both cases. |
