# At the limit on metadata, a refused night took minutes

**Found by** the developer who tried [the limit](field-names-kill-all-voters.md) over 17 nights of 4,000 sources.

**How it showed.** The load that was refused took 280 s, many times as long as one that was saved.

**Cause.** A refused bundle said nothing of its sources, so the command sent all 4,000 again alone. Each was stored, refused and tidied up, which looks through all kept batches. The leader also measured the state again every second.

**Fix.** A bundle that meets the limit makes each source's refusal final, and lists it under `refusals`. A full state is measured again only once a batch, run or member has come or gone.
On three 512m nodes of a crowded machine, the refused night took 62 s, and a saved one 43 s.

**Test.** `FullStateTest.aBundleIsRefusedAtOnceButForWhatItSavedEarlier`, `SourceLoadsTest.aSourceThatItsBundleRefusesIsNotSentAlone`, `StateSizeTest.aFullStateIsNotMeasuredAgainForEachRefusal`.

**Wrong guess.** The measuring looked like the whole cause. With only that fixed, the load took 373 s on that machine.

**Left.** A load is still read to its end first, since a final refusal needs its fingerprint.
