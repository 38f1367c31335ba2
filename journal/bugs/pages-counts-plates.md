# `pages` counted plates and volumes, so an RDA record missed its AACR2 copy

**Found by** an independent test of the clients and the preset.

**How it showed.** "32 pages, 96 unnumbered pages of plates" gave 96, "12 Bde." gave 12, and "1,312 p." gave 312.

**Cause.** Only a few spellings of plates and volumes were known, directly after the number.

**Fix.** Plates may have any description before "of". The words for volumes are those of `span`. A comma after 1 to 3 and before three digits parts thousands.

**Test.** Rows of `CatalogNormalizersTest`.
