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

Picocli is compiled for Java 5, and JDK 25 leaves such classes out of an AOT cache. Its 150 classes are
the largest cost that remains. A classic archive can hold them, but loses as much elsewhere. Picocli
is first on the class path, so that finding them does not open 50 MB of other jars.

## Choice

The launcher makes the cache at first use, from a rehearsal of the commands against a stand-in server.
Making it in the build would not do: the JVM accepts a cache only for the jar's exact time and for the
same JDK, and neither survives a copy to another machine. Recording a real first command would cover
only that command's classes.

Commands that move data keep the optimizing compiler for encryption only, since AES-GCM needs it for its
intrinsics. That cut the client's share of a 550 MB load from 6.8 to 3.7 processor seconds.
