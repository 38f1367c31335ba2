# A data set with 60 MB of field names ended two of three voters

**Found by** an independent test of the limit on metadata.

**How it showed.** 300 sources each had 900 names of their own, of 240 characters, on `512m` nodes. The limit refused the last ones. `datasets` then ran one voter after another out of heap.

**Cause.** The limit counted each name once, but a listing holds them all, and is copied several times between the leader and the node that answers. A bundle could also add any amount of names between two measurements.

**Fix.** A name counts six times its length. A bundle takes no more sources once it has a million characters of names; the rest go alone. A listing takes a share of the heap, as other look-ups do.

**Test.** `StateSizeTest.fieldNamesCountAsOftenAsAnAnswerCopiesThem` and `BundleTest.aBundleTakesOnlySoManyFieldNames`, which failed before. `RequestSharesTest.aListingWaitsForAShare` covers the share. On real nodes, twelve listings at once passed at the limit.

**Cost.** `512m` nodes take about 10 MB of different names, where they took 50. Sources that share their names are not affected. A listing may wait behind other look-ups.
