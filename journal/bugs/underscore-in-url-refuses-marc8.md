# A sound MARC-8 file was refused for the underscores of an address in a note

**Found by** an independent test of the readers, on government publications' records.

**How it showed.** 23 of 10,065 records were unreadable without `--encoding marc8`. Each spelled the `_` of an address in its 530 with MARC-8's byte F6.

**Cause.** That is Latin-1's `ö`, and the detector judged the spelling of addresses too.

**Fix.** It leaves out 530 and 856, of which only ASCII words count, unless the id is there. A record with no other special character needs no verdict.

**Test.** `Marc8OrLatinTest.anUnderscoreInAnAddressIsNoSignOfLatin1`.
