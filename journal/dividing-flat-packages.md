# Dividing three flat packages

## Problem

`metadata` had grown to 115 files, `entity` to 86 and `dataset` to 76. A reader could not tell from the folder which files made up one job.
[An earlier count](modules-and-names.md#packages) had left all three flat, because each division had a cycle or made too much public.

## Method

A script took the references between files from javac. For a proposed division it listed the cycles and the declarations that must become public, and then it made the moves.
It also listed what only a test would open. Six such tests moved beside their classes instead, and a few declarations stay public for tests of whole flows.
Jackson finds public fields, getters and constructors by itself, so the script listed those too. None added a stored field.

| package | subpackages added | largest, in files | declarations made public, about |
| --- | --- | --- | --- |
| `metadata` | 6 | 54 | 170 |
| `entity` | 6 | 34 | 185 |
| `dataset` | 7 | 14 | 120 |

## The choice in `metadata`

A package for each subject, with its table and its commands, would keep the tables' methods hidden. But `ClusterState` names every table and every command takes a `ClusterState`, so that division is one cycle.
The tables therefore stay together, and the commands lie in a subpackage for each subject. First, the answers that snapshots store had to leave their commands, as `UndoAnswer` did.

The price is that the methods which change the tables are public. `LayersTest` forbids code outside `metadata` and `consensus`, other than commands, to set a table's field or to call its methods that return nothing.
The test cannot see a method that both changes a table and returns a value.

## Clean-ups

The four Bloom filters now share `BloomFilter`, but each still picks its own word. Two are built in slices and one sits in a scoring loop, so one rule would have changed their bytes or their speed.

Two clean-ups were not made:

- `StagedBatch` keeps its fields for the rules of a load. The rules themselves are in `service.load`, and no command reads those fields. Old logs hold them as plain fields, so moving them would need an untyped map, which would also accept unknown fields.
- `JobFile.parse` keeps its latest result. It has over 20 callers, and many are tasks that get the job as text on another machine. Without the field, those would parse more often.

## Speed

Three local nodes on four cores of a busy machine took 129,339 real MARC records, before and after the clean-ups. Both builds have the new packages. Matches and entities had the same checksums.

| processor seconds | before | after |
| --- | --- | --- |
| load, older build first | 7.0, 9.8, 8.4 | 11.0, 11.4, 9.3 |
| load, in mixed order | 6.5, 7.3, 10.5 | 8.6, 6.9, 8.3 |
| a second load, in mixed order | 9.5, 8.8, 10.3 | 5.0, 8.0, 7.1 |
| job | 15.5, 16.8, 14.9 | 18.5, 15.4, 15.7 |

The first row looked like a loss, and the next two did not repeat it. The noise would hide a change of a fifth.

## The manual

The aim was to take the docs from 54,000 words to under 35,000. Byte layouts moved into the comments of the classes that write them, which took about 4,400 words out of the manual.
Most other cuts were repetitions of other pages, of `--help` and of `openapi.yaml`, or rare cases. That did not reach the aim.
What remains is mostly reference that stands nowhere else, such as limits, MARC fields, normalizers and the steps of a recovery.
