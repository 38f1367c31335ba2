# Look-ups during a job

## The problem

The target is 5,000 look-ups a second, with the slowest 1% within 20 ms, and within 100 ms during a job. On four busy cores [the queue grew to 22 s](the-catalogues-readers.md).

## What a look-up costs

Five nodes with 2.7 million records shared those four cores with the client. Seven sets of 50,000 look-ups cost the nodes 1.96, 1.28, 1.07, 0.79, 0.63, 0.51 and 0.50 ms each.
The profile was flat. Writing the answer took 13%, finding the rows 10%, and parking and waking threads 10%. A cache of answers could save less than a tenth, and was not built.
Each request found its route twice, and parsed the roles' subjects. Routes and roles took 3 to 6% together. Each is now done once, which was not measured by itself.

So four cores were simply too few. On ten quiet cores the slowest 1% start at [12 to 16 ms](../docs/benchmarks.md).
Only the first ten seconds miss, at 474 to 687 ms, while a look-up still costs 1.5 ms. No warm-up covers the path of a request.

## During a job the target is missed

Each figure is where the slowest 1% start, in milliseconds, in one period of ten seconds. Full jobs ran one after another.

| five nodes, nine million records, ten quiet cores | first run | second run |
| --- | --- | --- |
| As released | 242, 111 | 205, 99 |
| The next 20 s, with the tasks' threads at niceness 10 (175c236e, taken back) | 23, 196 | 106, 148 |

A third run reached its time limit before it printed these periods. The next runs had one node on two cores of the busy machine, with a fifth of the records and of the rate.

| one node | periods | pauses of over 25 ms |
| --- | --- | --- |
| It collects between runs; the last two periods at niceness 10 | 22, 153, 18, 152 | Those two collections, of 206 and 201 ms |
| It puts that collection off while it serves (7fa01309) | 24, 84, 55, 40 | 13 young ones of up to 110 ms, and full ones of 116 and 99 ms |
| The same again | 25, 75, 164, 26 | 9 young ones of up to 108 ms, and a full one of 216 ms |
| As the first row, with `EVENMATCH_JAVA_OPTS=-XX:+UseZGC` | 23, 20, 30, 44 | Not logged |

The first guess was that tasks crowd look-ups off the cores. On one node that was wrong: a period without a long pause stays near 20 ms at either priority.
The collector's pauses make the slowest 1% there. The five nodes' pauses were not logged, but every look-up also waits for the leader, and so for the leader's pauses.

| option | outcome |
| --- | --- |
| A lower priority for tasks | Not kept. It missed in three periods of four. Any thread that a task starts would inherit the priority. |
| No collection between runs above 20 requests a second | Kept, for a small gain. That collection stopped each of five nodes for 190 to 310 ms when the limit is 20 ms. The next job pays with longer pauses of its own. |
| ZGC | The only option that met the limit in every period, in one run. The job cost 18.1 s against 15.8 s, which every user would pay, so the default stays. Five nodes were not tried. |

## The other targets

After 0.1% changed, `publish` of nine million five-field records costs 16 to 20% of a full job, and 22 to 27% with the job's entities. It still compares every record's entity with the published table.
`match` takes 30 ms at the median and 75 ms on average, but its slowest tenth takes over 290 ms. It unpacks a whole segment for each candidate.
