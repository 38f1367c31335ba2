# After a power cut, the voters waited for ever for workers that had new addresses

**Found by** an independent test of [the fix for former voters](lone-former-voters-serve-old-state.md), which caused it.

**How it showed.** Eight nodes restarted with their disks, and the three that did not vote had new addresses. The five voters called them silent, and did not start.

**Cause.** The voters asked only the addresses in their log, and only a leader logs new ones. The workers did call their seeds, but a call did not say where it came from.

**Fix.** A hint names its sender's address. A node keeps the last 16 members that asked it for a leader, and names them in a search. A voter that misses members asks those too (`MemberRoll`).

**Test.** `HistoryIT.voterFindsItsMembersOnNewAddresses`.

**Cost.** One more field in two messages between nodes. A worker on a new address needs a live seed.
