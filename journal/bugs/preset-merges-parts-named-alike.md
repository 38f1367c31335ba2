# The preset merged "Vol. 1, Mississippi" with "Vol. 1, Missouri"

**Found by** an independent test of the clients and the preset.

**How it showed.** With the identifiers of their set these matched, as did "Virginia" and "West Virginia". "To 1877" matched "From 1877" even without identifiers.

**Cause.** A name's words were cut to two and four letters, and any subset passed. A word before a bare number could be a caption.

**Fix.** Words are also cut to six letters, and each stem carries its place in the name, without articles. A word before a number is [no caption](preset-merges-volume-with-special-volume.md).

**Test.** "Parts of one number whose names start alike" in `marc-cases.txt`.

**Still open.** "Internal" and "International" agree in six letters. `MarcPresetCasesTest` has that as a known issue. Whole words would part every abbreviation and inflection from its copy, as one record cannot tell where the other cuts a word.
