# Does the whole MARC night cost what its parts promise?

Yes. The night took 26 core-hours from files to entities, where small runs projected 30. It still misses the target of 15, and every checked answer was right.

## The question

Does a record of the whole [MARC night](the-marc-night.md) cost what it costs at a small scale?
At scale 0.005, five local nodes took 544 processor seconds from files to entities, or 121 µs a record. That projects to 30 core-hours.
The projection leaves out the network and real disks, and the leader has 200 times the data to keep track of.

One machine cannot answer, because the night's projected peak is 2.6 to 3.6 TB of disk before any publication.

| what | target | projection from small runs |
| --- | --- | --- |
| from files to entities | 15 core-hours | 30 |
| the job after 0.1% changed, as a share of the first job | 5% | 11 to 12% |
| peak disk use in the first night | 3 TB | 2.6 to 3.6 TB |
| a job that loses two machines | the same answers | |

## The smallest cluster

The disks decide. A machine has at most 24 GiB for a node's folder. A full job beside two kept jobs and their publications is estimated at 4.3 TB,
and a fifth more allows for uneven disks. That takes 210 machines. Each had two cores and 8 GiB, to halve the wait.

A machine's 7.5 GB of input would take a third of that disk, so the generator is piped into `load`. Each pipe has under 2 GiB, which `load` can send again.
At scale 1, a generator took 3.4 processor seconds for a source of 44 MB and 8.6 for 466 MB, with up to 400 MiB of memory.
So about 5,000 pipes should cost 10 core-hours. That time is counted apart from the nodes' time. The nodes get 6 GiB, which leaves room for both ends of the pipe.

## Method

`benchmarks/night.sh` runs these steps, and `benchmarks/night-costs.py` adds up all machines' measurements.

1. Pipe the first night in. Run a full job, compute its entities, and publish.
2. Load a night with 0.1% changed. Run a job that builds on the first, compute its entities, and publish.
3. Run that night again in full, and cut off the leader and a worker for good during the job. The loss has a job of its own, so that healing is not charged to the other two jobs.

Each job must have the generator's pair count, and the sampled records' pairs must equal a brute force.
At scale 1, the brute force took 0.6 ms a pair for varied titles and 9 ms for the sheets of a series. So the sample leaves out its first five ids, which are in giants, and is computed beforehand.

## The answer

Commit 6f7071e4 ran once, on 210 VMs with AMD EPYC cores that have AVX-512. Of those, 202 were workers. The nodes logged a line for each task, and three of them were profiled.
The small runs had other processors, without AVX-512, so a difference of a tenth or two says little.

| step | seconds | the nodes' core-hours | projected | target | the machines' core-hours | peak disk, TB |
| --- | --- | --- | --- | --- | --- | --- |
| load | 379 | 8.6 | 12 | | 26.2 | 1.61 |
| job | 234 | **14.9** | 16 | 8 | 18.8 | **3.27** |
| entities | 67 | 2.5 | 2 | | 3.6 | 1.86 |
| from files to entities | 680 | **26.0** | 30 | 15 | 48.7 | |
| publish | 45 | 2.4 | | | 3.2 | 2.14 |
| load of 0.1% changed | 9 | 0.11 | | | 0.29 | 2.15 |
| its job | 48 | 1.08, or **7.2%** of the first job | 11 to 12% | 5% | 1.6 | 2.15 |
| its entities | 44 | 0.91, or **37%** of the first entities | 24 to 28% | 25% | 1.4 | 2.15 |
| its publication | 31 | 0.81, or 5.4% of the first job | 9% | 20% | 1.2 | 2.15 |
| a full job that loses two machines | 291 | 15.5 | | | 19.9 | 3.81 |

The machines' figure adds the generator, the clients and the tunnels that carry the traffic. The peak is the sum of each node's own peak, so it is an upper bound. The fullest node held 21 of its 25.6 GB.

The first job committed the generator's 667,252,050,986 pairs, and both later jobs its 667,716,818,711. All pairs of 195 sampled records equalled the brute force in each job: 1,791,799 on the first night and 1,431,665 on the second.
The entities were not compared with an independent answer. The max/mean comparisons were 1.18, 1.17 and 1.24.
The reports list no retry but the lost worker's, and the lead changed only when the leader was cut off.

## Where the first job's time goes

| stage | from; to, in seconds | share of the tasks' computing |
| --- | --- | --- |
| sample | 1; 8 | 1% |
| keys | 8; 60 | 33% |
| count | 65; 94 | 9% |
| late entries | 94; 110 | 5% |
| tiles, with 98% of the pairs | 65; 197 | 13% |
| light | 113; 206 | 37% |
| the leader alone | 206; 232 | |

So the job's cost is that of its records and small blocks, and not of its giants. A worker sent 6.0 GB, which is 1,340 bytes a record.

## What only the whole night showed

**The leader read the tasks' histograms one by one.** A histogram of over 4 KiB is a file, not a part of the log. Many of the preset's are that long, and the job has 10,935 tasks that score.
The leader fetched each file in a round trip of its own, after the last light task, while 404 cores waited for 26 s. The same wait took 6 s in the later job.
Local nodes hide this, as a leader among five holds most files itself. A profile showed only 2 s of computing, and the thread dumps of the last job showed the reads.
`HistogramSum` now reads 4 MiB of such files in a batch, 32 at a time, also for new weights. The MARC night has not run since that change.

These were found and left:

- One component took one thread 10 s to split by the entity rules, on both nights. That is a quarter of the wait for the later night's entities.
- In the same stage of the first night, many workers waited up to 8 s for one node's answers. That was not traced.
- During the leader's 26 s, a third of its Java profile sorted the names of nodes' files for their audits. That is about a tenth of a core.

## Why the later night misses

Two stages visit every stored record, however few have changed. `change-keys` reads all key hashes, and computed for 1,800 s. `diff-hash` computed for 580 s.
Scoring the changed records' pairs took about 510 s, of the job's 3,885 processor seconds.
The later entities spent most on `records`, `scan` and `list-ids-sparse`, which had as many tasks as on the first night. The publication spent most on `compare`, `members` and `content-hash`.

## Losing two machines

The leader and a worker were cut off 119 s into the job, just after the count. Another voter led 3 s later, and had replayed the flow after 5 s more.
The late entries then took 43 s in place of 15, as the lost worker's partitions were made again and another worker answered late. The job took 58 s more than the first, of which 17 s came before the loss, in settling and sampling the changed batches.
There was no calm full job on that night to compare it with. The store had healed when it was asked, 35 s after the commit.

## Wrong guesses

- We expected time-outs, a full heap or an overloaded leader, as on [earlier visits](the-night-on-real-machines.md). None came.
- We called the projection optimistic, because each record has far less memory here. A record cost 104 µs, against 121.
- We expected a later night's shares to fall with the scale, since fixed costs matter less. The shares of the job and the publication fell, but that of the entities rose.
- The generator was to cost 10 core-hours. With the clients and the tunnels, it cost 17.6.

The visit took 296 core-hours. The cluster stood idle by accident for 82 of them.
