# Reads go through the log

## Problem

A deposed leader must never answer. The plan was Ratis's `LINEARIZABLE` read option, which a trial
had timed at 1 ms against 5.7 ms for a commit.

Its source (`ReadIndexHeartbeats`, 3.3.0) asks the followers once for each commit index, and answers
all later reads at that index without asking. A leader that is cut off has a commit index that stands
still, so it answers until it steps down. That takes an election timeout on its own clock, and a
paused process has no such bound. This was found by reading, not by a run.

## Options

1. Keep the option, and rely on the leader stepping down before another is elected. That makes an
   answer depend on clocks, and a pause breaks it.
2. Ask a majority ourselves, beside Ratis. It would save the disk write, but repeats Raft's rules on
   terms and joint configurations.
3. Wait for the next log entry, an empty one if need be. Chosen. The leader writes one entry at a
   time, holding all commands that arrived meanwhile, so any number of readers share one write.

A test pauses four followers and asks the leader, which must refuse.

## What it costs

A read takes as long as a write, and metadata cannot be read while three voters' disks are full.
Duties on the leader that can live with an old view use `Leadership.read`, which costs nothing.
