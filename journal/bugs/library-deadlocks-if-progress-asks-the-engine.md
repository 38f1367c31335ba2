# A progress callback that asked the engine hung the job

**Found by** an independent test of the Java library.

**How it showed.** A callback that called `overrides()` never returned, and an interrupt did not help.

**Cause.** Tasks' threads ran the callback, while the caller held the engine and waited for them.

**Fix.** The calling thread runs the callback. A job takes its overrides at its start.

**Test.** `EngineTest`.

**Cost.** None.
