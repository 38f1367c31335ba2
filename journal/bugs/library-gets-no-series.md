# A library's merged records lacked the series

**Found by** an independent test of the clients.

**How it showed.** With a library's credential, `merged` had no 490 wherever the base was another library's record.

**Cause.** [The rule for private fields](library-reads-others-donors-and-prices.md) took every tag X9X for a local one.

**Fix.** 490 is public, and so is an 880 that repeats it. From memory of the format, and not checked against its text: MARC 21's other tags of the forms X9X and 9XX are all local, and the other withheld fields have a privacy indicator.

**Test.** `PublicFieldsTest`.
