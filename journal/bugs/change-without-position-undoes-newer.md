# An API change without a position could undo a newer one

**Found by** a reading of the documents and the code of release 0.4.0.

**How it showed.** A load sent with plain curl, held by a paused node or a proxy, replaced a newer confirmed load.

**Cause.** Without a position nothing ordered it.

**Fix.** A client sends its request only after the node's part of the TLS handshake, or after the last answer on its connection (`LastExchange`). So it had not given up at that moment, and the position of that moment serves as if it had read it.
Every voter notes when it applied each position (`PositionHistory`). The node asks the leader by a duration, and counts the call's time against itself, so any delay gives an older position (`DatasetPositions`).
A request with a proxy's header gets position 0. An overtaken load still passes if it only adds new ids and no later change may have removed any, which keeps parallel curl loads of separate records working.

**Test.** `PlainChangesIT`, `ImpliedPositionTest`.

**Cost.** A change without a position takes a call to the leader before it and a read after it. It gets 409 if it would undo a change that began after its connection was opened or last used, as on an idle pooled connection. Through a proxy that names itself, every change that may undo anything needs a position.

**Still open.** A proxy that ends TLS, adds no header and connects only when it passes the request on sends exactly what a new curl sends. No rule can accept one and refuse the other. `PlainChangesIT` has it as a known issue.

**Tried and undone.** Counting every change without a position as older than all others closes that too. On a real node it gave 409 to a plain second `replace`, and to a plain load of a source after any `undo` or replacement. So every nightly curl script would fail, to guard a proxy that holds a client's key and hides that it is one.

**Not chosen.** A 307 makes `curl --fail-with-body` exit 0 with nothing saved. Looking whether the connection is still open fails behind a proxy that passes the close on late.
