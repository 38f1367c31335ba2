# Starting the client from an AOT cache

## Problem

A command that does nothing should take 0.5 s. `jobs` loads about 4,300 classes, and makes a TLS
handshake with code that is still interpreted.

All figures are from a machine with 32 cores at a load of 40 to 140, so processor time (user and
system) is the better guide, and it too is inflated.

## What was tried

| variant | processor s | wall s |
| --- | --- | --- |
| no cache | 2.2 | 1.19 |
| first AOT cache | 2.1 | 1.25 |
| without the signed library in it, TLS and JSON set up on other threads | 1.75 | 0.9 to 1.1 |
| one compiler thread, cache mapped at its own address | 1.15 | 0.70 |
| no replay of the training run's compilations | 0.92 | 0.61 |
| classic CDS archive with picocli in it, same flags | 1.0 | 0.60 |
| P-256 as the only key share; higher compile thresholds; no bytecode verification | within the noise | |

The first cache gained nothing. Its training run made certificates, which put two references to Bouncy
Castle into the cache, and every start then checked the signature of that jar for 0.35 s. The
certificates are now made by a separate process.

## What was left

Medians of alternating runs on four cores, at a load of about 40:

| variant | `jobs`, wall s | `--version`, wall s |
| --- | --- | --- |
| the cache above | 0.59 to 0.63 | 0.43 |
| picocli in the cache too | 0.55 | 0.30 |
| that, and four set-up threads in place of two (531f78e) | 0.47 | |
| the launcher and a JVM that runs nothing | | 0.16 |

Picocli is compiled for Java 5, and JDK 25 leaves such classes out of an AOT cache, along with ours that
implement its interfaces. A classic archive can hold them, but loses as much elsewhere. The build now
compiles picocli's published sources into our jar. Rewriting its class files worked too, but needs a tool of our own.

We took picocli for the largest cost, but a wall-clock profile by thread showed the TLS thread finishing last.
It spent 80 ms opening every jar, because the JDK's cipher policy makes a URL and looks for its handlers, and then
80 ms on the tables of P-256. These now run side by side. Jackson (75 ms) was never on the longest path, and YAML hardly showed.

A job on 1,000 records had no timer or poll in its path. Its 0.2 to 0.4 s are a dozen or so round trips to the
log and the workers. A first one also loaded classes, which [the drill](first-job.md) now does.

## Choice

The launcher makes the cache at first use, from a rehearsal of the commands against a stand-in server.
Making it in the build would not do: the JVM accepts a cache only for the jar's exact time and for the
same JDK, and neither survives a copy to another machine. Recording a real first command would cover
only that command's classes.

Commands that move data keep the optimizing compiler for encryption only, since AES-GCM needs it for its
intrinsics. That cut the client's share of a 550 MB load from 6.8 to 3.7 processor seconds.

## Each trick by itself

A trick costs code, so it stays only if it saves a user 0.15 s. We took out one at a time and ran the variants in turn, on two cores of a machine at
a load of 40 to 60. Each cell is the median wall time of `jobs` in one series, of 21, 21 and 41 runs.

| variant | seconds | the trick gains | kept |
| --- | --- | --- | --- |
| all tricks | 0.56, 0.52, 0.58 | | |
| no cache | 0.90, 0.95, 1.04 | 0.35 to 0.46 | yes |
| a cache trained on `--help`, without the stand-in server | 0.71, 0.73, 0.78 | 0.16 to 0.21 | yes |
| no set-up threads (`HeadStart`) | 0.64, 0.66, 0.68 | 0.08 to 0.146 | no |
| picocli's own jar | 0.64, 0.63, 0.67 | 0.08 to 0.11 | no |
| neither of the last two | 0.67 and 0.72, in the last two series | 0.14 to 0.15 | |

So a command now takes about 0.15 s longer than with every trick. More idle cores might have favoured the set-up threads; that was not measured.

The compiler directives stay. With and without them, a load of 92 MB took 2.51 and 2.63 s (7 runs), and one of 362 MB took 5.17 and 5.47 s (9 runs).
The client's processor time for the larger was 2.1 and 3.1 s.
