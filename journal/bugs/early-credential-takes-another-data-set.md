# An unused credential took a stranger's data set

**Found by** a tester, in [the default for new libraries](new-library-gets-no-credential.md).

**How it showed.** A credential was added to an empty cluster. The operator loaded `catalog` and `staff`, and dropped `catalog` to load it anew. The library's first request then bound it to `staff`.
Without the drop, it got no data set at all.

**Cause.** The default was found at the credential's first use, so it depended on what the cluster had by then.

**Fix.** `DefaultDatasets.settle` runs in the state machine, around each command of format 8. So credentials are bound with the first data set, at the upgrade, and after a restore. A load that began on an empty cluster ends if its credential has since been bound elsewhere.

**Tests.** `CredentialDatasetsTest` and `SourceCallerTest`.

**Cost.** A comparison of two sizes for each command. The command `SettleCredential` is gone.
