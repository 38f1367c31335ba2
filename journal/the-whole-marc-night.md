# Does the whole MARC night cost what its parts promise?

This question has no result yet.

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
and a fifth more allows for uneven disks. That takes 210 machines, with one core each.

A machine's 7.5 GB of input would take a third of that disk, so the generator is piped into `load`. Each pipe has under 2 GiB, which `load` can send again.
At scale 1, a generator took 3.4 processor seconds for a source of 44 MB and 8.6 for 466 MB, with up to 400 MiB of memory.
So about 5,000 pipes should cost 10 core-hours. That time is counted apart from the nodes' time. The nodes get 2,700 MiB, which leaves room for both ends of the pipe.

## Method

`benchmarks/night.sh` runs these steps, and `benchmarks/night-costs.py` adds up all machines' measurements.

1. Pipe the first night in. Run a full job, compute its entities, and publish.
2. Load a night with 0.1% changed. Run a job that builds on the first, compute its entities, and publish.
3. Run that night again in full, and cut off the leader and a worker for good during the job. The loss has a job of its own, so that healing is not charged to the other two jobs.

Each job must have the generator's pair count, and the sampled records' pairs must equal a brute force.
At scale 1, the brute force took 0.6 ms a pair for varied titles and 9 ms for the sheets of a series. So the sample leaves out its first five ids, which are in giants, and is computed beforehand.
