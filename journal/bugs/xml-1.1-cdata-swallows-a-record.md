# In XML 1.1, a CDATA value that ended in a bracket swallowed the next record

**Found by** a tester.

**How it showed.** A dump with the date `[1999]` in CDATA removed the next book, and the date held that book's markup.

**Cause.** For XML 1.1, the JDK's parser misses the end of a section in `]]]>`.

**Fix.** `XmlDocument` parses with Woodstox.

| option | why it lost |
| --- | --- |
| Rewrite `]]]>` before the parser | It needs a second parser, to tell CDATA from attributes and comments. |
| Tell the JDK's parser that the file is 1.0 | It refuses references to control characters, for which writers choose 1.1. |
| Xerces | It makes itself the default SAX and DOM parser of every program that uses the Java library. |

Both parsers read 20,000 mutations of one document. Where both accepted it, the elements, attributes and text were the same. Woodstox also accepts U+FFFF, and refuses a malformed name of an encoding or colon in a name. The JDK's parser threw an internal error for a DOCTYPE inside an element.

A second tester found that Woodstox reports a bare control character as an I/O error, which passed for an outage. It is bad input again.

**Test.** `MarcXmlTest.cdataMayEndInBrackets`.

**Cost.** One more library. Such files must be loaded again.
