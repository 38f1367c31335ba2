# Overloaded nodes count as down, and overload hides a dead link

Open. [Starving nodes on purpose](../failure-detector.md#starved-on-purpose) showed the first. A review of the manual's caveats found the second.

**Cause.** Time-outs stop growing at about 20 s. And a dead link counts only between two nodes that have been on time for a whole time-out, which overload also lengthens.

**Not fixed.** A node that does not run for 20 s cannot be told from a paused one, whose work must move. It returns by itself, but its open loads are closed.
Counting reports about late nodes is what marked live nodes down on 1,000 machines. Adding up a link's punctual stretches might serve both; it was not tried.

**Tests.** `FailureDetectorTest.membersThatAreAllStarvedForHalfAMinuteStayUp` and `aDeadLinkIsFoundThoughOverloadKeepsItsEndsLate`, on a simulated clock, are expected to fail.
In the second, six nodes stop for 5 s in every 10, and the link is not found in five minutes. With only one end stopping for 3 s in every 5, it was found.

Why a node first stopped on 1,000 machines is still unknown. That needs the machines.
