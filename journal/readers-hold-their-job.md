# Readers hold their job in the log

## Problem

An export is many requests to many nodes, and each looked its job up again. A drop between two of them
ended the export with an error. `verify` and `--record` could lose their files within one request.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Keep every dropped job for a fixed time | An export can outlast any time. And a user with a full disk drops jobs to get space now. |
| Refuse the drop while anyone reads | A read-only caller could then block a drop for ever. |
| The leader asks all nodes who is reading, as it does for uploads | No node knows of a reader between two parts, or of one whose node has just died. |
| A hold in the log | Chosen. A read already wrote a log entry to look its job up, so the hold costs no more. |

The log orders holds and drops, so "has begun" has an exact meaning. A drop hides the job at once, and
the last release frees it.

## Who releases

The first design had the node release when it had sent its last byte. But the last megabytes are then
still in socket buffers, and a client that loses them must resume. So only a client releases, by name.
Callers without a name, as all programs written for 0.1.0 are, share one hold that lapses. So do names
past the first 1,000 of a job, which bounds the state without refusing anyone.

## Time

Deadlines on the nodes' clocks would let skew end a read, and an outage would use up its minute. Timers
in the leader's memory would start again with each leader. So the leader logs a numbered tick every 10 s
while any hold exists, and holds count ticks. The simulation plays this with doubled and late ticks.

## The format version

A voter of 0.1.0 would skip the new commands as faults, and then free files that the others keep. So the
format version rose, and the two releases refuse to mix. The stored state only gained a field.

## Entities for the read-only credential

Reading entities computes and stores a row for every record, once for each distinct score, and a job can
have thousands of scores. Forbidding that to the read-only credential would break the web page and
documented use. Evicting old sets would bound the data but not the work. So it may add sets only while
the job has fewer than 16, which the log checks. The client credential has no limit, as it can load and
run whatever it likes anyway.
