# MARCXML with numbered namespace prefixes filled a node's heap

**Found by** an independent test of release 0.4.0.

**How it showed.** 400,000 records, each with a prefix of its own, stalled a node of 512 MB.

**Cause.** The JDK's parser keeps every name that it meets.

**Fix.** `XmlDocument` starts a new parser after each million characters, at the end of a tag, and first gives it the
open elements with their namespaces. Over 100,000 processing instructions in one such stretch are refused.

**Test.** `MarcXmlTest.namesThatWereMetLongAgoAreForgotten`, and `aChangeOfParserChangesNothing` for records, faults and
their lines.

**Options.** A limit on names was shorter, but would refuse valid files. The parser's table cannot be replaced from
outside the JDK.
