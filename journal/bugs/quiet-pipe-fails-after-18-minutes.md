# A load from a pipe that was quiet for 18 minutes gave up

**Found by** an independent test of the clients.

**How it showed.** It exited 3 on a healthy cluster after 1,081 s.

**Cause.** The first sender waited for the pipe inside a lock. Each later one waited for that lock before it had sent anything, so its node closed it after 30 s.

**Fix.** The kept bytes are read without the lock, so each attempt lasts the full ten minutes.

**Test.** `ReplayableInputTest`.
