# After a repaired loss, every backup still failed

**Found by** a tester.

**How it showed.** All copies of one file of a source were lost. The source was loaded again, but each backup exited 1, and nothing named the source.

**Cause.** The older dump was kept for `undo`, for as long as the library sent the same dump.

**Fix.** A dump gives up its undo if that would bring back a file that no node holds, unless an expired node may still have it. `undo` then says so. `backup` and `cluster status` name the sources and jobs that keep such a file (`FindKeepers`).

**Not chosen.** Giving it up without a new dump. A disk that is not mounted looks the same as a loss.

**Test.** `LostUndoTest`.

**Cost.** That dump cannot be undone, even if the missing disk turns up later.
