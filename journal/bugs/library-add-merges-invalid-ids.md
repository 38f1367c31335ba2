# `Engine.add` merged ids that end in half a character

**Found by** an independent test of release 0.4.0.

**How it showed.** Three records with different ids, each cut inside a surrogate pair, became one record `Yo?`.

**Cause.** `String.getBytes` replaced what it could not encode.

**Fix.** The line is written with escapes, so the reader of JSON Lines sees the half and refuses it. A null key or a cycle is a `Failure` too. A first version also changed the spelling of constants and nested names, which a second test noticed.

**Test.** `EngineTest.addRefusesWhatJsonLinesCannotHold`.
