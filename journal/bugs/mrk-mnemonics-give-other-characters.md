# Some mnemonics in `.mrk` gave other characters

**Found by** a tester.

**How it showed.** `{yen}` became Y, `{sect}` a bar, and `{dotb}ê` put its dot under the letter before.

**Cause.** Mnemonics went through MARC-8, by a table with stand-ins for what MARC-8 lacks. A mark moved only behind ASCII.

**Fix.** I went through the whole table. `Mnemonics` maps each sign with a stand-in straight to Unicode, and moves a mark behind any letter. Cyrillic letters, which the table transliterates, count as another script. A code that MARC-8 lacks stays as it is written.

**Test.** `MarcSpellingsTest.mnemonics` and `aCyrillicMnemonicIsNotTransliterated`.

**Cost.** A record with Cyrillic mnemonics in a used field is unreadable until it is saved as UTF-8.
