# `publish`, `revert` and `trim` shared their keys

**Found by** a reading of the promises.

**How it showed.** A program that named a night's `publish` and `trim` alike got "this Idempotency-Key was used to publish", although each kind of request has its own keys. Nothing was lost or applied twice.

**Cause.** All receipts of a catalogue were stored under the data set and the key.

**Fix.** The log entry also names the request's verb. An older receipt still answers requests of its own verb, and a forgotten older key is refused for all, so no repeat from before the upgrade applies again. Just adding the verb to the key would have lost both.

**Test.** `CatalogueChangesIT.eachKindOfChangeHasItsOwnKeys` and `SwapOnceTest`. On a real cluster, a `publish` and a `revert` of 0.6.0 got their first answers after the upgrade.
