# A source's export, loaded back, doubled the source

**Found by** a tester.

**How it showed.** The export of `crm`, loaded with `--source crm`, added records such as `crm:crm:99`. No option loaded it back as a dump.

**Cause.** A source's prefix went before every id.

**Fix.** A load or deletion is refused if an id, as it is written, names a live record of its source, and with a second prefix does not. With `--prefixed-ids`, an id that has the prefix gets no second one.

**What I rejected.** Refusing every batch whose ids start with the source's name. The ids of a source `urn` or `oai` do so by right, and loading them as prefixed would rename all their records.

**Test.** `SourcePrefixesTest.anExportDoesNotDoubleItsSource` and `aSourcesOwnIdsMayStartWithItsName`; `SmallLoadsTest.aSmallExportDoesNotDoubleItsSource`. The first fix missed the path of small loads, which only the real cluster showed.

**What failed.** Checking only a batch whose lowest or highest id has the prefix twice. An export passed if new ids sorted around its own (`anExportWithNewIdsAroundItsOwnIsRefusedToo`).
Each chunk now reports a sample of such ids while it is stored.

**Cost.** One byte of each id is compared. A batch with such ids is checked by up to 200 look-ups, and shares no log entry with other small loads.
