# A second election waited while another program took every freed byte

**Found by** the author of [the last fix](election-on-a-disk-kept-full.md), which left it.

**How it showed.** In the test: a follower without a spare segment confirmed nothing of a new term. Without a leader, `drop` waits too.

**Cause.** Ratis begins a segment for each term, and a voter has one spare.

**Fix.** A new term goes on in the open segment, whose 4 MiB are allocated already. Each entry names its term, and no reader takes it from the segment. More spares would only have moved the limit.

**Test.** `FollowerTest.followsNewTermsOnADiskThatHasNoBlockForANewSegment`.

**Cost.** One more change in the patch of Ratis.

A voter that takes entries back still closes its segment and uses the spare, and a restarted one needs a new log. Those voters wait for room, while a majority of others goes on.
