# `dedupe` in one process

## Problem

`dedupe` made certificates, chose ports, started a node, and talked to it over TLS. For 1,000 MARC records that took 8 s. No Java program could match records without
doing the same, although the flows already ran in one process for tests.

## One engine

`embedded` adds only what a cluster has its own kind of: a folder of files with checksums, threads for pieces, and a list of batches. What both need moved down:
reading a piece, the limit on rejects, opening a result, its report and warnings, streaming pairs, the two tables, and the plan for the heap. `DedupeIT` and `TutorialIT`
compare the files of both.

Records from memory are written as JSON Lines and read back. That is slower than building columns, but leaves one place that says what a missing value, a number and an id are.
Tasks still pass through their encoding, so that nothing is shared that a cluster would copy.

## Starting in under 2 s

A thousand records are all cold code: loading classes, linking lambdas, and interpreting. No step stands out. These are three runs each on a quiet VM of 32 cores.

| | all cores | four cores |
| --- | --- | --- |
| a private node (4803076) | 8.0 to 9.2 s | |
| one process, with the client's cache of classes (8721ecb) | 3.0 to 3.1 | 2.3 to 2.6 |
| the engine's classes in that cache, a thread for each 500 records, and the job file read beside the records | 2.2 to 2.5 | 1.7 to 1.9 |
| the same with four compiler threads, which was kept | 1.7 to 1.8 | |
| the same with the optimizing compiler ten times later | 2.2 | |
| the same without the optimizing compiler, which large blocks need | 1.6 to 1.7 | |

The three changes of the third row were not timed apart. More cores were slower at first, as each thread got tasks of its own and each compiler thread had work.
The larger cache costs every other command about 0.04 s, by a rough measure on a busy machine.

**The vector module.** With `--add-modules jdk.incubator.vector`, the JVM prints a warning and cannot cache linked classes or lambdas: 1,600 of them were made anew in each run.
So the launcher exports `jdk.internal.module`, and the engine adds the module after the start. The cache cannot hold a class that uses it either, and the JVM then makes none at
all. So the rehearsal's two records share no key, and no scorer is loaded. A program that uses the library simply names the module.

**The compiler's options for the scorers** cut the match phase of 1.3 billion pairs from 11.1 to 7.2 s, in one run each on four busy cores. Starting the JVM again with them, as a
node does, would cost a second start. The rehearsal writes them into a file for the launcher.

The same 1.8 million records also ran in a heap of 150 MB.
