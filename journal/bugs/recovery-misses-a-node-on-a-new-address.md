# A forced recovery missed a running node on a new address

**Found by** a tester.

**How it showed.** The checkpoint's holder ran on an address that no log had. A former voter, its only live seed, was started and recovered at once. The recovery used that voter's old log, and once took the holder in afterwards, without `--discard`.

**Cause.** A node without a leader asks one seed every 3 to 6 s, so it can stay unknown for a whole round of its seeds. The command waited only after the recovery, and then checked late nodes only if one had a log.

**Fix.** A round takes at most 30 s, however many seeds there are, and `AdminRecovery` waits that long before it forces a start. It names the silent members, and checks every late node.

**Tests.** `ClusterRecoverCommandTest`, `SeedBackoffTest.eachOfManySeedsGetsItsTurnWithinARound` and `UnheardNodeIT.aWorkerThatShowsItselfJustAfterARecoveryIsCheckedToo`.

**Cost.** A forced start comes 30 s later. A safe one does not wait.

**Not chosen.** Asking all seeds at once would shorten the wait, but bring back [the crowds at the voters](../crowds-at-the-voters.md). Counting the wait from the seed's start would miss a node that was paused meanwhile.
