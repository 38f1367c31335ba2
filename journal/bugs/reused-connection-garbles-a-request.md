# A reused connection could garble the next request

**Found by** the fault test, on a busy machine.

**How it showed.** Once, `restore` exited 2 with "the request was refused: No URI", as the node had met no request line.

**Cause.** Inferred, as the race was not repeated. A body is sent on its own thread, through the connection's one buffer. The answer can arrive before that thread has cleared the buffer after its last write. The next request then sent the body's last chunk again before its own first line. Our first guess was that it lost its start, but an independent test showed that this gives "Illegal character COLON", and a stray last chunk gives "No URI".

**Fix.** A connection whose thread is still sending is closed instead of kept.

**Test.** `DialerTest` holds that thread up, and requires another connection.
