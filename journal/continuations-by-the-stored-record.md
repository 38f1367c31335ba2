# A MARC continuation is told by the stored record

**The problem.** An export continues a long record in a second one with the same 001 and no 245. When a file was split between the two,
the second part replaced the record. Release 0.5.0 guessed from the tags: a field from 505 on, and no description. A continuation of only 500 and 504 passed and wiped a title,
while a new sparse record with only a 949 was refused.

**The rule.** The tags cannot tell, but the stored record can. A record without a 245 that starts a file is unreadable if it would replace a record with a title.
The readers no longer track the tags that they drop.

**Where to look it up.** At the confirmation alone, the whole batch would be refused even with `--rejects`. While reading alone, two parts that are loaded at the same time would both pass.
So the reader asks, and the confirmation asks again for those that passed. A piece that is read on another node cannot ask, and hands the file back to one thread.

**A wrong guess.** At first every record without a 245 after a reject without an id was rejected too. The test that damage to one record never reaches another failed,
so such a record now gets the same look-up.

## Blank lines in `.mrk`

A blank line used to end a record, and four conditions decided whether the text after it was that record's rest. A blank line inside the last field cut the field.
A record now ends only at the next leader, and any other text after a blank line rejects it.

Joining fields across the blank line would read more files. But a record that has lost its first lines looks the same, and would give its fields to its neighbour.
The cost is that a line of a log between two records rejects the record before it.
