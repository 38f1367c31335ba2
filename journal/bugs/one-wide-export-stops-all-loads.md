# One steady read of wide Parquet stopped all loads of a small node

**Found by** an independent test of the clients.

**How it showed.** While a library read 1,400 columns at 700 KB/s, a load of one row got 503.

**Cause.** The export's reservation was cut to leave room for a load, and at once enlarged again. A steady reader gave way only to other oversize requests.

**Fix.** It takes that room only for bytes that it has announced. Then it also gives way to loads and exports that lack room.

**Test.** `RunningRequestTest`.

**Cost.** Such an export is written again each time that it gives way.
