# Reading MARC: what marc4j does, and what it does not

**Problem.** One bad record must not lose the rest of a file, and a record must give the same fields
in every form. marc4j's source shows three obstacles. Its stream readers trust the first five bytes
of a leader, and cannot find the next record after an exception. Its XML reader resolves outside
entities and parses on a thread of its own. Its JSON reader rewrites U+2044 as a slash and compiles a
regular expression for every field.

**Chosen.** Binary files are cut at record terminators here, and a directory is believed only if the
field terminators bear it out. Only the tags that become fields are decoded. marc4j supplies the
record model, all MARC-8 decoding and its repairs, and the XML handler, which a parser without
DOCTYPEs feeds. MARC-in-JSON goes through Jackson.

Records per CPU second, from `benchmarks/formats.sh`, which also runs marc4j's readers. The machine
had three times as many runnable threads as cores, and the small files are still warming up.

| input | to named fields | marc4j's reader, to records only |
| --- | --- | --- |
| 77,000 US government records, UTF-8 | 80,000 | 14,000 |
| 20,000 HathiTrust records, MARC-8 | 38,000 | 28,000 |
| the same in XML | 33,000 | 26,000 |
| the same in JSON | 50,000 | 15,000 |

## Encodings

20,416 HathiTrust records, 1,919 of them with special characters, were written in each encoding under
each label and compared field by field with the original.

| rule | MARC-8, labelled so | MARC-8, labelled UTF-8 | Latin-1 |
| --- | --- | --- | --- |
| marc4j guesses | 32 wrong (`©` became `Ã`) | not run | not run |
| marc4j guesses only under a false UTF-8 label | 0 | 32 wrong | 1,136 wrong, silently |
| UTF-8 if most special characters are valid in it, else MARC-8; undefined bytes refuse | 0 | 0 | 273 records refused, naming `--encoding latin1` |

I expected the permissive reader's guess to be the safe default. It spoils correct files and does not
rescue Latin-1, whose `é` is MARC-8's caron. The last rule let any Latin-1 file without an
undefined byte pass as MARC-8, so [a test of spelling](latin1-or-marc8.md) now follows it.

UTF-8 labelled as MARC-8, XML and JSON all gave 0 differences. So did marc4j's 332 readable damaged
*Pride and Prejudice* records against their repaired copies, and 1,447 NIST records in both encodings.
One of 139 other NIST records differs: its UTF-8 copy holds raw MARC-8 escapes.

## Smaller findings

- Random damage to real records made marc4j loop for ever, on an escape inside multibyte text that selects no character set. Blanking such escapes first was not enough, so a record with more faults than bytes is also rejected. 311,000 random jumbles of escapes then all ended.
- The JDK's XML limits on entity size also count `&amp;`, so they are lifted; without a DOCTYPE nothing can expand.
- A date of type `q` in 008 gives 1800 for "some time in the 1800s". It is no longer taken for a year.
