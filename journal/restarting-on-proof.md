# Voters restart by themselves only on proof

## Problem

A confirmed entry is on three of five voters, and two machines may be lost. An old disk is a lost machine that looks sound. So if one voter is silent, it may hold the only copy, and four restarted voters [cannot tell](bugs/two-old-disks-lose-a-confirmed-load.md).
They see the same as after a power cut with one dead machine.

## The rule

A start is safe if no majority can have confirmed more than the best log shows. Two kinds of evidence prove that.

- **Every voter shows its log.** A voter on another address or on a failing disk takes no part, but its log counts if it is undamaged and not ahead.
- **A majority has kept its process.** Each node names the Raft ids that its present process has run. Such a disk was not put back, and every majority includes one. This keeps a stuck election, or a restart that was cut off, from needing the operator while a voter is dead.

Both are checked again after the voters have promised. Otherwise the operator states the missing fact with `cluster recover --no-old-disks`. That applies the former rule of four undamaged logs, so the word may be wrong about one disk. No confirmed change is lost, so the id stays.

## Options that lost

None of these was built.

| option | why not |
| --- | --- |
| Wait longer for the fifth voter | It may be later still. |
| Trust inodes, file times or the machine's boot id | A snapshot of a block device keeps the first two, and a power cut changes the last. |
| Trust nodes that do not vote | They may have been cut off with the two voters that were down. |
| Confirm entries on four voters | The cluster would stop when two are down. |
| Drop a dead voter from the list, so that the other four are all | It proves a later restart safe, but not one where the voter dies with the power. And a paused voter that returns could no longer help when two others fail. |
| Send the operator to `--force` | It draws a new id, so every user needs a new file, and suspends the libraries' credentials. |
| Let three voters restart on the operator's word | It is sound, but one forgotten old disk would then lose data under the same id. |
