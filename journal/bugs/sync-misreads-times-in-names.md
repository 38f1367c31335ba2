# `sync` misread the times in some names, and loaded old changes over a new dump

**Found by** a tester of `sync`.

**How it showed.** January's changes and deletions were loaded again after February's dump, with exit 0.

**Cause.** In `lib1.D260105.csv`, the date passed for an extension, so all files had the time 1. And `20260102` came after `202602`, as any longer number does.

**Fix.** A part with digits is an extension only if it is a known one. Times whose first differing numbers look like two forms of a date are refused, until `order` names the digits that they share.

**Test.** `FeedFilesTest.aDateBetweenDotsIsNoExtension` and `monthsBesideDaysNeedAnOrder`.

**Cost.** Such sources need `order`.
