# Finding the record that holds undecodable bytes

**Problem.** A Latin-1 file read as UTF-8 must be refused with its line, and with `--rejects` only the
affected records may be lost.

| option | fault |
| --- | --- |
| the CSV library's own decoding | replaces bad bytes with U+FFFD, silently |
| a decoder that throws | fails a buffer ahead of the parser, so the line is wrong and reading cannot go on |
| refusing U+FFFD | refuses valid files that hold this character |
| a decoder that writes a lone surrogate | chosen |

A lone surrogate is never valid text, so the one place that stores values refuses it, with the parser
at the right record. The same check catches half an escaped character in JSON.

The first version looked for the surrogate only if the encoded length changed or the value held `?`.
A lone surrogate encodes as one `?`, so neither was true, and bad bytes were stored as question marks.
The first test with a Latin-1 file found it. Every value is now scanned.

## Ends of streams

The JDK's gzip stream takes a failure while it looks for another member as the end of the data, so a
cut upload could pass as whole. Commons Compress refuses that. Parsers also wrap or swallow a failure
of the stream under them, so the first one is remembered and thrown again after parsing. A test cuts a
two-member file at every byte.
