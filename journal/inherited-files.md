# Who reads the files that a run inherits

## The problem

[Rounds without scans](rounds-without-scans.md) stopped reading inherited files, for all later jobs. Damage to every copy then passed from job to job, and running the job again did not help.
Later entities kept lists of tiles unread, and `publish` read its inherited tables only if they were under 1 MiB.

## Options

| option | verdict |
| --- | --- |
| A stage in each flow, as in 0.7.0 | Each flow must list what it keeps, and the entities forgot some. |
| **The commit has one holder verify each inherited file** | Chosen. The log knows what a commit keeps, also through lists, so no flow can forget a file. No content crosses the network. |
| The same in every round of `follow` | A round at 900,000 records would read about 281 MB where it reads 179 kB, and wait for the slowest holder. |
| Rounds verify while all is under a bound | It would pass the test, and mend no catalogue of a real size. It also adds a wait to each small round. |
| Each round verifies a slice, or a duty does so beside the rounds | The round could still commit before the damaged file's turn. The scrubber already does this, at 8 MiB a second on each node. |
| The publication waits for a check that the job began | The same reads, and a barrier |

Only the chosen one was built. The figures are those of the entry above.

A file that its first holder cannot verify is put to all holders. If none can, the leader reads it, since the reader already tells damage from a passing fault, and joins copies that are damaged in different blocks.
Damage leads to the flow's fallback, and anything else waits.

`publish` again has the holders read everything first, and now also the tables of lasting ids. Nothing can make those again, so their loss refuses the publication and names the file.

## What stays open

An order's first round verifies what it takes over from a user's job. Its later rounds do not: damage can come at any time and shows only to a read, so no round can both exclude it and cost as little as its change.
Such a round gives no wrong answer. A read of the file fails, its holders give it up, and the next round runs in full. `ChainChecksTest` keeps the case as a known issue.

## Measured

Commits deb7e8a85 and 90b7710ce ran in turn, three times each, with 3.6 million records on five local nodes. The later one verifies inherited files and checks temporary ones, among other fixes. The first load, job and publication did not change.

| seconds | before | after |
| --- | --- | --- |
| a later job | 0.70 to 0.95 | 0.89 to 0.97 |
| its `publish` | 1.0 to 1.1 | 1.1 to 1.4 |
| the first repeated dump | 3.5 to 4.1 | 5.1 to 5.5 |
| the second | 2.7 to 3.1 | 3.0 to 3.1 |

The dump's loss was that of `CheckedTable`, which now checks by the line. In one process and without parsing, 3.6 million rows take it 1.6 to 2.0 s, for 2.6 to 3.2 before and 1.4 to 1.6 unchecked.
