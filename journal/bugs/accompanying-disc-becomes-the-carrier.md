# A book with an accompanying disc was taken for the disc

**Found by** an independent test of the MARC preset.

**How it showed.** An RDA record of a book with a CD-ROM missed its older copy, and matched the work on CD-ROM alone. Print matched `[computer file]`.

**Cause.** RDA gives accompanying material a 338 and a 007 of its own, and any carrier there won over print. Some general material designations were unknown.

**Fix.** A carrier that 300 names only in $e, or after a `+`, is not the item's. `MarcCarrier` knows the older designation, and those of four more languages.

**Test.** `MarcReadersTest.theCarrierIsThatOfTheItemItself`. Of about 30,000 real records one changed, a book of 56 pages with a CD-ROM, from `disc` to `print`.

**Cost.** Such records keep their carrier until their source is loaded again.
