# A task that waits for memory keeps its place

## The problem

On a node of 512 MiB with twelve threads, tasks of large MARC blocks had run out of memory. The input of that run was not recorded.

Five jobs under the presets did not show it: generated maps and varied titles, the night at scale 0.0005, the real records, and 40,000 varied real titles. At most 132 MiB were live after a full collection.
The last input did show it once the preset's weights had two decimal places. Then 193 MiB were live, the node made 417 full collections in 50 s, and it stopped answering.

## Two wrong guesses, and the cause

I first added up the worst cases of a task's parts, which come to nearly twice its share of 20 MiB. Next I suspected the pages that a result keeps for its match file.
A heap dump refuted both. A task held about 8 MiB, and no such page. But **14 tasks were alive in the memory of five**.

Such weights fill the histogram, whose generous estimate was doubled. So each task asked for a little more than its share, which on a small node means running alone.
A task gives back its reservation while it waits for that, or two such tasks would wait for ever. A queued task took the share, filled it, and joined the wait.

## Options

| option | verdict |
| --- | --- |
| A waiting task keeps its reservation | Two of them deadlock. Not built. |
| A task that needs more starts again with more | Nothing is ever unreserved, but the work so far is lost. Not built. |
| There are as many *places* as shares, and a task holds one from its beginning to its end | Built (4ae42695), for every kind of task. The budget never let more tasks begin than that, so a task that fits waits no longer than before. |

The same commit counts the histogram once. It also ends a result file when the decoded counts of its pages with matches reach an eighth of the task's memory. Only their compressed size had been limited.

## Result

These are single runs on four cores of a busy machine. The three changes were not measured apart.

| 40,000 varied titles | before | after |
| --- | --- | --- |
| Weights of two decimal places | 193 MiB live; no end | 139 MiB; 32 s |
| The preset | 132 MiB; 13.5 s | 132 MiB; 11.6 s |

`TaskMemoryTest` and `ResultWriterTest` each have a case that fails without its change.
That bounded the waiting tasks' memory, and [a later fix](bugs/waiting-tasks-hold-unreserved-memory.md) reserved it. A task's size remains an estimate.
