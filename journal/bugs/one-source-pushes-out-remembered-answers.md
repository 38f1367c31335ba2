# One source pushed out the others' remembered answers

**Found by** a reading of the promises.

**How it showed.** After 50,000 loads of one source, another's retry was refused as forgotten.

**Cause.** The oldest answer always made room.

**Fix.** The answers of loads and undos note their source. A source with over half of a kind's answers, by number or by bytes, gives up its own oldest. Entries before format 7 note none, and so replay as before.

**Test.** `SharedAnswersTest`, which now names the sources.

**Cost.** Five bytes for each such answer.

Always taking from the source with the most was rejected: among 4,000 sources each would keep only 12 answers, so a burst of 20 loads would lose fresh ones. Refusals of loads have no owner, as a forgotten one is refused too.
