# A continuation loses a control field that equals one of the first part

**Found by** an independent test of long exports.

**How it showed.** A record had 30 holdings with equal 007s and 008s. Its export had them all, but loading that kept 19 of the 007s, with exit 0. 0.6.0 does the same.

**Cause.** Library systems repeat the control fields in each continuation, so the reader leaves out those that equal the first part's.

**Fix.** None; it is a known issue, and no fix was tried in code. A repeated 007 and a holding's equal 007 have the same bytes. Only their place among the fields could tell them apart.

**Test.** `WholeOriginalsTest.equalControlFieldsOfHoldingsStayInAContinuation`, expected to fail. So is `aCarrierMayStandInAContinuation`, for a 007 that is kept but not read.
