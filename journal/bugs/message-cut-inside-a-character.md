# A message that was cut inside a character became an internal error

**Found by** an independent test of release 0.4.0.

**How it showed.** A mistake in a job file whose 60th UTF-16 unit began an emoji gave exit 1 and a `StreamWriteException`.

**Cause.** Texts were cut with `substring`, and CBOR refused the lone surrogate. The notes of a run and the list of columns were cut in the same way.

**Fix.** All three cut with `Text.first`, and `Wire` writes half a character as U+FFFD.

**Test.** `HalfCharacterTest`.
