# A MARC original lost the undecodable bytes of unused fields

**Found by** a reading of the documents.

**How it showed.** `Ch`, 0xE2, `teau` in a note of a UTF-8 record was stored as `Ch`, U+FFFD, `teau`. Nobody could mend it from an export.

**Cause.** Every decoder put one sign in place of any fault.

**Fix.** One decoder, `UndecodedBytes`, gives each such byte a lone surrogate of its own, for all four forms of MARC. The original stores the byte, and exports write U+EF00 plus the byte.
The record still counts as lossy, and as a dump's flaw, since the byte may be damage.

The new test found a second loss, which no load had counted: inside Chinese, Japanese or Korean MARC-8, marc4j turns an undefined byte into a zero. The byte now takes that zero's place.

In MARC-in-JSON, a list or an object under a subfield's code lost all its text. Each text now repeats the subfield.

**Test.** `MarcOriginalTest.undecodableBytesOfUnusedFieldsAreKept` and the four after it, `theTextsInAListUnderASubfieldsCodeAreKept`, and `AmbiguousInputsTest.anOriginalKeepsEveryByte`.
That one used to demand that the load count no loss. It now looks at the stored byte.

**Cost.** The stored form gains two bytes after 0xFD; older originals read as before. A program that searches exports for U+FFFD must look for the new characters.

**What failed.** The decoder first ended each fault of a legacy encoding after one byte, as the readers of text did. An independent test of this fix showed that an unknown character of EUC-JP then put the sound text after it out of step, which binary MARC had been spared.
A fault now has all of such a character, but still no line end or quotation mark (`MarcOriginalTest.theTextAfterAnUnknownWideCharacterStaysInStep`). In Shift JIS and GB2312 the JDK itself may report one byte, as it always has.
The same test found that a ligature or a second undefined byte outside the Chinese text left the whole field unconverted, and that a bad byte in a tag was not counted. Both are mended (`WholeOriginalsTest`).

**What I rejected.** `\xE2` is easier to read, but four characters would shift indicators, codes and the positions of a control field, and could push a field past 9,999 bytes.
`&#xDCE2;` would become half a character in any program that resolves MARC's references.

**Still open.** Text between two fields of MARCXML, signs beside its subfields, and unknown members in MARC-in-JSON have no place in either form of export.
Such a member [may be content or the writer's bookkeeping](inputs-that-cannot-be-told-apart.md), so any field made of it would put text into some catalogues that nobody wrote there. The load counts these, and `WholeOriginalsTest.textBetweenFieldsIsKept` is a known issue.
