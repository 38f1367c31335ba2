# A file that was rewritten during its load was saved in part

**Found by** an independent test of release 0.4.0.

**How it showed.** An export began anew with `>` while the file was sent. The load exited 0 with a few percent of the records.

**Cause.** Any end of file was taken for the end of the input, in the client and in the library.

**Fix.** `WatchedFile` notes size, time and identity at the start, and compares them at the end of the stream, before the request is completed. A file that is only moved or replaced by a rename is still read whole.

**Test.** `UploadBodyTest.aFileThatIsRewrittenWhileItIsSentIsRefused`.

The time of the last change of status was not used, as `mv` and `chmod` alter it too.
