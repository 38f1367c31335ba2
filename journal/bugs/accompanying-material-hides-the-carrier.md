# A fix made a microfilm count as print if fiches accompanied the book

**Found by** an independent test of the clients and the preset.

**How it showed.** A book "+ 2 microfiches" matched its copy whose only 338 is "microfilm reel". So did one with an online supplement and its online copy.

**Cause.** Every 338 of the [accompanying kind](accompanying-disc-becomes-the-carrier.md) was left out.

**Fix.** A record's only 338 is about the item itself, unless its $3 names a part.

**Test.** "A record's only 338 is its own" in `marc-cases.txt`.
