# An edit from before the upgrade could not be undone

**Found by** an independent test of the catalogue.

**How it showed.** A MARC record was edited under 0.6.0 and edited back after the upgrade. `merged --since` wrote its entity.

**Cause.** A fix left the leader's layout out of the digests, so none equalled one that 0.6.0 had stored.

**Fix.** A change stores both digests of a MARC record, and two versions are equal if they share one.

**Test.** `OlderDigestsTest`. It compared the bytes of two digests, and now asks whether the change counts.

**Cost.** 32 more bytes for each stored version of a changed MARC record. A record that returns in another form of MARC than under 0.6.0 still counts as edited, as it did there.
