# The preset merged parts that differ in a letter, a Roman numeral or a name

**Found by** an independent test of the clients and the preset.

**How it showed.** "T. 2a" matched "T. 2d", "Part A1" matched "Part B1", and "Vol. 2, A-L" matched "Vol. 2, M-Z" if they shared the set's ISBN.

**Cause.** Four normalizers each read a piece of the statement, with four lists of captions, after `fold` had dropped its punctuation. Whatever none of them kept was ignored, and the digits that were left lifted the veto.

**Fix.** `PartStatement` reads the statement once, before `fold`, with one vocabulary (`PartWords`). Every word ends up in the numbering or in the name. The numberings must be equal, and one name must be within the other. Two numbered parts that fail this are vetoed, unless their titles have the same words.

**Test.** Cases at the end of `marc-cases.txt`, run by `MarcPresetCasesTest`.

**Cost.** Copies that word the name of one volume differently no longer match.

**Wrong guesses.** [Three earlier versions](preset-matches-parts-under-other-captions.md) each patched one list, and each was broken by the next test. Two more levels used up the outcomes kept for a user's comparison. The first preset with this parser missed two HathiTrust pairs, in which one record has a bare 1 as its part; that got a case.
