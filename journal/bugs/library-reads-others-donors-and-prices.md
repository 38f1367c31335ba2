# Any library read the others' donors and prices

**Found by** an independent test of limits and libraries' rights.

**How it showed.** A library without any record got another's private 541, 561 and 583, and its 852 `$x`, from `merged`.

**Cause.** The merge copied all holdings, whoever asked. A library could also read any stored export by guessing its id.

**Fix.** An export records the library that began it, and `PublicFields` filters the other sources' members before they are merged. A library reads only the exports that it began.

**Test.** `PublicFieldsTest`, `SourceCredentialsIT`.

**Cost.** A library no longer sees the others' local fields, as nothing marks what is private there. The first version forgot 69X to 89X, which an independent test found. Notes whose privacy is not stated count as private.
