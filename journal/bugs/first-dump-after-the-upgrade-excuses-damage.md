# A source's first dump after the upgrade was excused new damage

**Found by** an independent test of the fixes for dumps.

**How it showed.** 0.6.0 had loaded a sound table. The next dump had lost a stretch from inside a Cyrillic letter, and removed 60 records with exit 0.

**Cause.** 0.6.0 noted only a dump's rejects without an id. So that a usual Latin-1 letter would not block its source, every "slight" flaw was presumed usual. That guessed a fact which nobody had stored.

**Fix.** The presumption is gone. Where no dump tells which flaws are usual, the refusal says so, and the caller states it with `--usual-flaws`. Once a dump does tell, the option excuses nothing, so a script that keeps it stays protected until a compaction merges a flawless dump.

**Test.** `HoledDumpsTest.aSoundDumpOfAnOlderReleaseExcusesNoHalfLetter` and `onlyTheCallerKnowsWhatAnOlderReleaseDidNotNote`.

**Cost.** After the upgrade, a source with usual flaws and a withdrawal is refused until the option is given once.

**What I rejected.** Loading the last dump again needs a file that may be gone, and fails for joined DOS files, whose second header 0.6.0 stored as a record. Refusing only rejects whose id is live misses flaws without an id, and a usual reject keeps its stored version live anyway.
