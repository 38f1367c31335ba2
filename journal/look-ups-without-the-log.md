# Look-ups without the log

## The problem

Entity look-ups should reach 5,000 a second on five two-thread nodes, with the slowest 1% within 20 ms, or 100 ms during a job.
They [reached 930](publications.md). A look-up must see every confirmed publication, so each node asks the leader, and
[every query waited for a log entry](reads-go-through-the-log.md). Under steady look-ups, five voters wrote and synced empty entries without a pause.

## Options

| option | outcome |
| --- | --- |
| Leases, which `publish` waits out | Not built. A pause would make an answer stale. |
| `publish` tells every node first | Not built. One cut-off node would stop all publications. |
| The leader asks all voters for their terms, in rounds 3 ms apart | 3.4 ms of node time a look-up at 1,000 a second, on nodes that were not yet warm |
| The same, 5 ms apart, and only of the last round's majority unless that is slow | Chosen. `TermCheck` says why it is safe. |

A round that finds no majority within a second, or meets a change of voters, falls back to a log entry. So Raft's rules for changes are not repeated.
Only the query for the catalogues' version takes this way. Other queries still share the entries that commands write.

A profile of the third option was flat. The kernel took 35%, two thirds of it in switching and waking threads. Finding rows took 16% of the Java samples, so the pages were left alone.
A look-up now stays on the virtual thread that read its request, where it had crossed two more threads. Each route's template is split once.
These changes were not measured one by one.

## Results

Nine million records; the n-th key is asked in proportion to 1/n, and every answer is checked. Five nodes and the client shared four cores of a machine whose load was about 85. Each row is one run.

| build | client | answered a second | median | slowest 1% | node time each |
| --- | --- | --- | --- | --- | --- |
| before, first 50 s | `LookUpLoad`, 1,500 a second | about 640 | a queue of 23 s | | 4.9 ms |
| after, first 10 s | 150 bare connections, without pause | 995 | 121 ms | 1,168 ms | 3.9 ms |
| after, seconds 40 to 50 | the same | 4,320 | 33 ms | 71 ms | 0.83 ms |
| after, seconds 90 to 100 | the same | 7,658 | 18 ms | 42 ms | 0.43 ms |
| after, warm, twice 10 s | the same, 5,000 a second | 5,000 | 13.5 ms | 76 and 38 ms | 0.62 ms |
| after, during a full job | the same, 1,000 a second | 1,000 | 43 and 38 ms | 323 and 361 ms | |

The first row is no fair match for the others. `LookUpLoad` took over 1 ms a look-up from the same cores, so a bare client replaced it, and the old build was not run again.

The rate is reached once the nodes are warm, which takes a minute of full load. A wrong guess was that 20 s would do: a two-thread node optimizes a method only after 25,000 calls.
Both limits on the slowest 1% are missed on these four cores. The ten cores that such nodes should have were not tried.
