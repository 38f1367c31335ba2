# Modules, and the field's usual names

## Problem

Over 70,000 lines stood in 30 flat packages of one module. Only a test held the order of imports, and it let the cluster import the engine.
Many names were a private language (`Seat`, `Office`, `Scribe`, `Coach`), and 21 class names stood twice.

## Modules

The imports showed that the cluster needs nothing of the engine but the descriptions of batches and snapshots. So `dataset` is a module
below both, and `cluster` and `engine` do not see each other. The in-process runner lies below the engine too, because the engine's tests run on it,
and the Java API lies above. Few imports went the wrong way: stored partitions knew the call that moves them, the worker knew the service above it, and the tests of Raft found their ports
through the command line's fixture.

| question | options | choice |
| --- | --- | --- |
| What is shipped | A jar for each module; one merged jar | One jar. The start-up cache is tied to one file's time, running nodes keep that file open while a checkout is rebuilt, and the patched Ratis classes must come first. Lists of tags are appended to each other. |
| Shared fixtures | One module of fixtures; each module's test jar | Test jars. A module of fixtures would depend on the modules whose tests use it, and Maven refuses that cycle. |
| Tests on real processes | With their modules; all in `testkit` | `testkit`. They need the whole program, and there they share one pool of forks. |
| Folders | At the top; under `modules/` | `modules/`, since the README's first example makes a folder named `cluster`. |

## Packages

Java has no visibility between a package and its subpackages, so each grouping makes something public. We counted, from the compiler's symbols,
the package-private types and members that each would open.

| grouping | would open | cycle | done |
| --- | --- | --- | --- |
| `format.output` | 0 | | yes |
| `service.load` | 2 | | yes |
| `cli.admin` and `cli.output` | about 20, which are commands and helpers for printing | | yes |
| `score.measure` | about 35, the interface of the measures | | yes |
| `execution.worker` and `execution.coordinator` | about 30: the two entry points and the calls between them | | yes |
| `metadata` by table | 17, among them the methods that change the replicated state | yes | no |
| `analysis`: the prefix code; the big blocks | 20; 21 | | no |
| `dataset`: the index; compaction | 26; 41 | the first | no |
| `score`: pages | 31 | yes | no |
| `entity`: the rules | 60 | yes | no |
| `format`: MARC and Parquet | 65 | yes | no |

The packages that stay flat name their groups in `package-info.java`.

## Names

A script renamed symbols from javac's trees, compiled the result, and checked that every name still referred to the same declaration.
A pattern among the JVM's options that names an old package would fail silently, so `ModulesTest` checks that each finds a class.
The [index](README.md#old-names) lists the classes. Components of stored records keep their names, as CBOR stores them by name. So `boot` stays,
where Kafka says *incarnation*. The names of calls between nodes stay too. *Copy* stays beside *replica*, since the commands and the report say it,
and `Ballast` stays with its files.

## What it cost

Imports and longer names added about 450 lines to the shipped source. A search of the compiler's symbols found only 21 lines that nothing or only tests use
and that could go. Most of what the source repeats to the letter is in the unrolled kernels.

Jobs are no slower. Three jobs of the night at scale 0.003 on five local nodes took 20.6 s (18.2 to 27.5) before the step and 20.1 s (19.8 to 25.7) after it,
in four runs each, in turn on a quiet machine. The shipped source did not shrink, as was hoped: it has 79,400 lines, against 79,000 before the step and 71,600 before the
in-process engine and the last speed work.

`.ci/run` took 16 to 18 minutes on 32 cores. With modules side by side, four forks for unit tests and six for the others, one run took 14 min 49 s
while other work held the machine's load between 60 and 230. `FaultHarnessIT` is the longest path, at 8 of those minutes.
