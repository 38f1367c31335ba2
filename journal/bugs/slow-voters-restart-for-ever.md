# Slow voters were restarted before they could elect

**Found by** a tester, in the logs of test clusters that failed to start on an overloaded machine.

**Cause.** Voters without a leader were restarted after 20 s, however often that had been too short. Reading the code showed two more faults. The 20 s began before the restart, so a slow restart used them up.
And the first voter to receive a new generation had the best log, saw too few others run, and began the next generation at once.

**Fix.** `RestartDelay` gives each generation its own wait, which begins once the restart has ended. It doubles after each generation without a leader, from 20 s up to 80 s. A voter whose fellows are still starting waits 4 to 16 s.

**Test.** `RestartDelayTest`.

**Cost.** Voters that are stuck several times in a row are restarted later.

**Not explained.** `ResultLossIT` once got "no leader is in reach" after all five voters were back, and its logs were lost. Only these faults were found on that path. They would prolong the loss of a leader, but not cause it.
