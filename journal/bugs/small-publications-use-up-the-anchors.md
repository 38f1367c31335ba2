# Small publications could push the day's oldest ones out

**Found by** a tester, who checked whether a whole day stays readable at four publications a second.

**How it showed.** After 40 publications of 19,000 changes each and 499 reverts, `merged --publication 1` said that it "is older", within minutes. The manual allows 500 large publications a day, and those 40 are not large.
By calculation, some 1,200 changes a second would do the same without any large one.

**Cause.** The archive keeps an edition whole every 200,000 changes, to shorten the way back. It took no images of that edition, so the edition counted among the 500 [anchors](../a-history-of-seconds.md) that nothing can replace.

**Fix.** Such an anchor is now *spare*: it has images too, and a limit of 500 of its own. Beyond that, the spare ones with the closest neighbours go, and no publication loses its records.

**Tests.** `AnchorsTest.spareOnesThinOutEvenlyAndCostNoPublicationItsRecords`, and `ArchiveTest.smallPublicationsKeepTheirRecordsWithoutTheAnchorsBetweenThem`.

**Cost.** One more publication's images for every 200,000 changes. A log entry can list 1,000 anchors in place of 500. Above 100 million changes a day, reading an old publication takes longer; we have not timed that.

A publication that gives the data set a new field, or takes one away, [needed an anchor too](a-new-field-uses-up-an-anchor.md).
