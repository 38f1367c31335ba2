# A library with several certificates took more of a node

**Found by** a reading of [the fix for stalled loads](one-librarys-stalled-loads-block-all-loads.md).

**How it showed.** While one credential of a library held its only turn to load, its second credential got another. Renewing a credential gives a library two.

**Cause.** Turns went by certificate, because a request took them before its source was looked up.

**Fix.** The source is looked up first. The look-up after the wait stays, or a revoked certificate's waiting requests would pass. The name inside the certificate would save a query, but the API can register any certificate for any source.

**Test.** `SharedNodeIT.aLibrarysCertificatesShareItsOneTurnToLoad`.

**Cost.** One more query to the leader for most requests of a library.
