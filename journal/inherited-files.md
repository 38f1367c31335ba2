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
