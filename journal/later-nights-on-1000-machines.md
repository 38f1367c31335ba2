# Do the new placement, pages and layers work on 1,000 machines?

This run was made on only 500 machines. [A later release](a-night-and-day-on-1000-machines.md) ran on 1,000.

## The question

Release 0.4.0 ran the night of five fields [in 20 s](the-night-in-20-seconds.md) on 1,000 machines. Since then, the placement of copies and the result's pages have changed,
and a job can [build on an earlier job](next-night.md). None of that has run on so many machines.

| what | target | release 0.4.0 |
| --- | --- | --- |
| a full job | 20 s | 24.4 s at first, and then 20.3 to 21.0 s |
| a job after 0.1% changed | 10 s | always a full job |
| max/mean comparisons without failures | 1.25 | 1.19 to 1.21 |
| a full job whose leader and a worker are killed | 6 s more | 2.5 and 11.5 s more |

## The smallest cluster

The question needs all 1,000 machines. The leader's work, the number of peers and the wait at each barrier grow with their number, and
[earlier faults](the-night-on-real-machines.md) appeared at 570 machines that 304 had not shown. Local processes share one kernel and have no real network.
A later night has only 900 changed records for each machine, so fixed costs should decide its time.

## Method

`benchmarks/night.sh` runs these steps on nodes that have warmed up, and `benchmarks/night-costs.py` adds up all machines' measurements.

1. Load the first night, and run two full jobs.
2. Load a night with 0.1% changed, and run a job that builds on the last one. Do the same for one more night, because the first such job runs cold code.
3. Run a calm full job. Then run another, and kill the leader and a worker about 8 s into it.

Each job must have the generator's pair count, and all pairs of 200 sampled records must equal a brute force.

## The result on 500 machines

Commit 306459e4 ran the night of five fields once at scale 0.5, on 500 VMs of one core. That gives each machine the work that it has among 1,000.
All six jobs had the generator's pair count and the expected sampled pairs. The targets are those for 1,000 machines.

| what | measured | target |
| --- | --- | --- |
| three full jobs | **23.4, 29.1 and 27.1 s** | 20 s |
| two jobs after 0.1% changed | **21.8 and 53.5 s** | 10 s |
| the leader and a worker killed | **38.0 s** | 6 s more |
| max/mean comparisons | at most 1.17, and 1.22 with the loss | 1.25 |

The later jobs took 22% and 43% of the first job's processor time. The slower one spent 25 s on finding replaced rows.
