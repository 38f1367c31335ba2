# Two components within the limit were refused together

**Found by** a tester of 0.7.0.

**How it showed.** Nodes of `384m` refused two components of 400,000 records as "692,971 or more connected records". Either would have fitted.

**Cause.** A component's owner was the home to which its least id hashes, and an owner holds all its components at once.

**Fix.** `SortMembers` counts its components. If several may outgrow the smallest worker together, it only reports their sizes. `ComponentOwners` then deals the large ones by size, and keeps the small ones away from a giant's owner.
See [the decision](../owners-on-small-nodes.md).

**Test.** `SmallOwnersTest`. The tester's data set now gives both entities.

**Cost.** A run that crowds an owner sends and sorts its members twice. Other runs add one count for each member. Neither was timed.
