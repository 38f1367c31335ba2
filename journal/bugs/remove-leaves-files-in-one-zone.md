# `cluster remove` left all copies of a file in one zone

**Found by** a tester of release 0.7.0.

**How it showed.** Only one of three zones had room. The removal succeeded, and the loss of that zone then lost records.

**Cause.** Healing takes any node with room, as a copy in the same zone is better than none. The drain counted those copies and ignored their zones.

**Fix.** `CountShortFiles` asks `DurabilityPolicy.isDurable`. The command waits, and says how much room each zone has.

**The same mistake elsewhere.**

- A commit looked only at inherited files whose holders were too few or away. One with all copies in one zone passed (`ListWeakPlacements`).
- The log dropped a holder that was drained just before a confirmation, and only counted the rest (`Adoption`).

Trimming and balancing keep a file's zones, "healed" asks the policy, and readiness counts no copies.
Expiry asks whether files are healed, not durable. It deletes nothing, and waiting for zones that are gone would stop all saves for good.

**Test.** `ZonesTest`, in its three cases of a drain, an inherited file and the log.

**Cost.** In a cluster that can lose a zone, a commit looks at every distinct set of holders. That was not timed.
