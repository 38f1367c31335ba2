# The page's given-up override replaced a newer one

**Found by** an independent test of the web page.

**How it showed.** A stalled tunnel delivered *Keep together* after *Keep apart* had been confirmed, and it stood.

**Cause.** The proxy dropped the page's position, and read a new one on arrival.

**Fix.** The proxy passes the position on, and hands a 409 back. Only the page repeats.

**Test.** `CataloguerPageIT`.

**Cost.** None.
