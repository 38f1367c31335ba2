# A library's new folder reached no node

**Found by** an independent test of the operator's tools.

**How it showed.** After the first nodes were replaced, the operator's commands worked, and the library's exited 3.

**Cause.** `credentials add` copied the listed addresses, while it had itself used learned ones.

**Fix.** It writes the learned addresses too.

**Test.** `MembershipIT.statusTurnsToLearnedNodesOnceTheListedOnesAreGone`.

**Cost.** None.
