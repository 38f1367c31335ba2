# Without a leader, dead nodes were shown as up

**Found by** an independent test of the web page.

**How it showed.** With three voters killed, the page said "Voters up 5 of 5".

**Cause.** `/v1/cluster` repeated the last leader's list.

**Fix.** Without a leader, the node calls each voter and connects to every other member.

**Test.** `HistoryIT.withoutALeaderOnlyNodesThatAnswerAreShownAsUp`.

**Cost.** Such an answer takes up to a second. A paused node without a vote still accepts connections, and so is shown as up.
