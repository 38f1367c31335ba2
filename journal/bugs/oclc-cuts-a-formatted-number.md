# `oclc` kept only the first digits of a formatted number

**Found by** an independent test of the answers.

**How it showed.** `1,001,234,574` and `1.001234574E9` both became `1`, so a table's 100 books were one entity.

**Cause.** Anything could follow the first run of digits, also a separator and more digits.

**Fix.** Up to four digits before a separator and a further digit are a piece of a number. It is read whole if it has groups of three, or an exponent and all its digits, and is missing otherwise. `oclc` has revision 2.

**Test.** The `oclc` rows of `CatalogNormalizersTest`.

**Not taken.** `1.00123E+09` may be rounded, and padding it with zeros would merge thousands of books. Dropping every value with two runs of digits would lose `ocl70012345 820315` and lists.
My first rule took `12,000` for 12 with a fraction of zeros. It also knew only the usual separators, so a test of the fix still got 1 from `1·001·234` and `1.E+06`.

**Still open.** Any sign beyond ASCII now counts as a separator, which drops the list `1234、5678` (`aShortOclcNumberMayStartAWideList`, expected to fail). Counting it only before a group of three made `1．00123E+09` the number 1 again, which is worse, so we took that back. `1, 001, 234` reads as a list.

**The same mistake elsewhere.** `isbn` and `issn` need their length and check digit, and `lccn` its year and a hyphen or six more digits. They drop such values.

**Cost.** The next job with `oclc` is a full one.
