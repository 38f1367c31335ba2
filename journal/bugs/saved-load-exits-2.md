# A saved load exited 2

**Found by** a tester, in two ways.

**How it showed.** A dump was saved, and its answer was lost. The repeat reached a node with too little memory to unpack it, or came after the credential was revoked. The command said that nothing was changed.

**Cause.** Both refusals came before the key's outcome had a say.

**Fix.** A node that cannot read its input asks the log. If the key has a receipt, it hashes the rest of the input, and answers with the receipt. If the client needs rejects that it cannot list, it answers 503.
A revoked credential may learn nothing, so that node cannot help. After an attempt with an unknown outcome, both clients take a change's 403 or 404 for `not_now`. A 400 is [bound to its key](refusal-binds-only-the-same-request.md).

**Test.** `KeysTest.aNodeThatCannotReadASavedFileStillGivesItsReceipt`, `RefusedRepeatTest`, and Python's `test_a_refused_repeat_does_not_say_that_nothing_changed`.

**Cost.** A true 403 or 404 exits 3 if an earlier attempt broke off.
