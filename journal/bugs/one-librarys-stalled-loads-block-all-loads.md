# One library's stalled uploads blocked everyone's loads

**Found by** an independent test of limits and rights.

**How it showed.** Four paused loads on each node kept another library's load waiting for good.

**Cause.** The load's share was reserved in the service, unknown to the request's watch. One credential could take all shares. A refused upload also kept its thread while its caller stood still.

**Fix.** The budget notes the thread of each reservation, so the watch knows all that a request holds. `SourceTurns` keeps a credential to half of the loads and exports. A refused upload is closed after two seconds.

**Test.** `StalledCallersTest` and `SharedNodeIT.oneLibrarysStalledUploadsLeaveRoomForOthers`.

**Cost.** An upload that brings nothing for five seconds is cut off while another waits for what it holds. Otherwise it may still pause for ten minutes.

**What failed.** Cutting off alone fails on paper: each of a hundred queued uploads would stall for five seconds in turn. The first fix also demanded 16 KiB in five seconds, and an independent test showed that this cut off steady uploads on a slow line.
