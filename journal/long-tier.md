# The long tier

`.ci/run` always plays the same seeds. `.ci/long FIRST_SEED` plays new ones, and removes each safeguard from a copy to see the simulation fail.
The first seeds were chosen beforehand, and each ran once, on three shared cores, on candidates of release 0.8.0.

| part | from seed 200,000 | from seed 300,000 |
| --- | --- | --- |
| The simulation, 50,000 seeds | passed | passed |
| The 24 safeguards | stopped at the fifth | all caught |
| Raft, 100 seeds | passed, with 20,020 confirmed writes | passed, with 18,709 |
| Nights, 40 seeds | not run | passed |
| Histories, 4 seeds | not run | one failed |
| The fault harness | not run | Seed 300,000: stopped for lack of time, after its four episodes and before its verdict. |

## What it found

- The removal of one safeguard still matched its text, but no longer compiled. Only a run shows that.
- The failed history was the model's fault. A member of a split was renamed to the id of a member that had gone. The product lists that id once, and the model expected it twice. With the model mended, the history's replay passes.
- Twice in the first run of Raft, a follower logged "Failed to take snapshot", as its digest's temporary file had vanished. From reading, a snapshot that the leader installs deletes the older files meanwhile, and replaces that one. No check failed, and nothing was changed.
