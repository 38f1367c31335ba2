# One moment without descriptors broke Parquet until a restart

**Found by** a tester.

**How it showed.** Idle clients had used up a node's descriptors during its first Parquet export. From then on it cut the connection of each Parquet export and load, and logged nothing.

**Cause.** Snappy and Brotli unpack their libraries at their first use, and never try again. `ApiHandler` took the `Error` for a broken connection.

**Fix.** A node loads both when it starts (`NativeLibraries`). Any `Error` in a request is logged and answered with 500.

**Test.** `NativeLibrariesTest` and `ErrorInRequestTest`.

**Cost.** Every node unpacks two more libraries at its start. That was not timed.
