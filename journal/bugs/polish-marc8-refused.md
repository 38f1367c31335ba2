# A small, sound MARC-8 file of Polish books was refused

**Found by** an independent test of the readers' fixes.

**How it showed.** Records whose only special letter was the `ł` of `Bolesław` needed `--encoding marc8`.

**Cause.** The [fix for Latin-2](latin1-passes-as-marc8.md) took no byte for proof that is a Polish letter there, whatever stood beside it.

**Fix.** It is proof again where Polish cannot have that letter, as an `ą` before a vowel.

**Test.** `Marc8OrLatinTest.whatPolishCannotSpellInLatin2ShowsMarc8`.
