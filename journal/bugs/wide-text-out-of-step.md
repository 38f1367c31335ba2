# An unknown wide character can garble the text after it

**Found by** an independent test of the fixes to MARC originals.

**How it showed.** In a local field in Shift JIS, ㈱図書館 came back as 叶}書館. Big5, EUC-KR and GB2312 do likewise, also in 0.6.0. The load counts the record as faulty.

**Cause.** The JDK reports one byte for an unused first byte, so the second starts a character.

**Fix.** None; it is a known issue. We tried both lengths for EUC-JP. A fault of one byte garbled the text after an unknown character, and one of two bytes garbles it after a stray byte. The same bytes can be either. Naming the vendor's encoding, such as `windows-31j`, reads the character.

**Test.** `MarcOriginalTest.alsoIfItsFirstByteIsUnused`, expected to fail.
