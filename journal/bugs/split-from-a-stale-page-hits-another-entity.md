# A split from a stale page hit another entity

**Found by** an independent test of the web page.

**How it showed.** A record was parted from members that the page had never shown.

**Cause.** The page sent one side, and the node took the other from the latest publication.

**Fix.** The page names its publication, and the split is refused unless that is the latest.

**Test.** `CataloguerPageIT`.

**Cost.** After any publication, an open entity must be reloaded before a split.
