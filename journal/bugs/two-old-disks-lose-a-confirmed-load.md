# Two old disks and a late voter lost a confirmed load

**Found by** a tester. The manual had it as a condition.

**How it showed.** Three voters confirmed a load while two were down. All stopped, and two of the three came back with older disks. Four voters restarted without the load, took writes, and shut out the fifth, which had it.

**Cause.** `RecoveryQuorum` let four of five logs decide. That outweighs one old disk, but two lost machines are promised.

**Fix.** Voters restart by themselves only if every voter shows its log, or if a majority has kept its process. Otherwise four need `cluster recover --no-old-disks`, which keeps the cluster's id. [The decision](../restarting-on-proof.md) has the proof and the other options.

**Tests.** `UnheardNodeIT.fourVotersWithTwoOldDisksWaitForTheFifth`. `RecoveryQuorumTest` tries every combination of faults and kept processes.

**Cost.** A power cut with one dead voter needs that command, or an empty node in the dead one's place. So do two restarts beside a dead voter whose vote could not move. `--force` with four voters now draws a new id.
