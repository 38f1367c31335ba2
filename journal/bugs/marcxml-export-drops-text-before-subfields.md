# MARCXML was written without the text before a field's first subfield

**Found by** a reading of the writers, while mending the loss of undecodable bytes.

**How it showed.** The note `=590  10Bound with` was stored whole, and came back in ISO 2709. In MARCXML it had only its indicators, and nothing said so.

**Cause.** The writer took two characters for the indicators, and went on at the first delimiter.

**Fix.** The rest becomes a subfield with the code `?`, which MARCXML's schema allows. The code `a` would be a guess, and text beside the subfields is not valid.
One character before a subfield is a third indicator, which the readers pass over too.

**Test.** `MarcOriginalTest.textBeforeANotesSubfieldsIsWrittenAsMarcXml`.
