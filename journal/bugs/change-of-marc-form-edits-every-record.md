# Another form of MARC made every record count as edited

**Found by** an independent test of the catalogue.

**How it showed.** The same 100 records, first as MARCXML and then as ISO 2709, were all in the feed.

**Cause.** The digest covered the leader's length, base address and encoding, which describe the file.

**Fix.** The comparison of two snapshots leaves those places out. A merged leader has zeros for the lengths, or MARCXML would have changed without an entry in the feed.

**Test.** `EngineCatalogueTest`.

**Cost.** A record that was edited under 0.6.0 and edited back later is sent once more than needed (`OlderDigestsTest`). The stored digest cannot be converted, as its record is gone.

**What else was considered.** Loads store the same digest to recognize unchanged rows, so theirs stays exact.
