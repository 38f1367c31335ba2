# Commands piled up while the log stood still

**Found by** a review of the design. No script showed it.

**Cause.** The leader's queue had no bound. A caller gave up after 20 s and sent again, but its command stayed, with up to 16 MiB, and was applied later.

**Fix.** `LeaderSession` takes a command back that the log has not reached in 20 s. Beyond a limit in bytes, `CommandBacklog` tells callers at once to try again.
The leader's own duties are exempt, as each waits for its answer and sends no repeats meanwhile.

**Test.** `LeaderSessionTest`.

**Cost.** Two atomic updates for each command from a caller.
