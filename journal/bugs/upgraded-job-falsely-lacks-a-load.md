# After an upgrade, a job was said to lack a load

**Found by** an independent test of upgrades.

**How it showed.** `publish` refused a job of 0.5.0, because of a load into another data set.

**Cause.** For an older pin, the whole cluster's position stood for the data set's last change.

**Fix.** The data set's own last change bounds it too.

**Test.** `DatasetTableTest`.

**Cost.** It is still only a bound once the data set has changed again, as 0.5.0 stored nothing better. The older of two such jobs is then refused.
