# Normalizers for people's names and dates

**Problem.** Almost all normalizers were made for library records. A job on people could not count the days between two dates,
cut the domain from an address, map nicknames, ignore the order of words, or block on a sound.

**Patterns.** A job file's pattern runs on every node, so its time must be linear in the text. That rules out `java.util.regex`.
We tried the two Java ports of RE2 on awkward patterns, once each in a cold JVM with a heap of 200 MiB.

| pattern | RE2/J 1.9 | SafeRE 1.1.0 |
| --- | --- | --- |
| `((a{1000}){1000}){1000}` | refused | refused |
| `(a{100}){100}` | 6 ms, 10,202 instructions | refused |
| `(a?){1000}` | 4 ms | 85 ms |
| 499 nested groups | 2 ms | 20 ms |
| `\pL{1000}` | 1 ms | 235 ms |

We had guessed that RE2/J would fill the heap on the first pattern. It does not. We chose RE2/J: it is a seventh of the size, and it tells
the size of a compiled pattern, so a limit can be checked before any work. We did not compare the two on ordinary values.

**Dates.** `java.time` does the work, in its strict style, as the default style reads 30 February as the 28th. Three common slips parse
without an error and then make every value missing: `YYYY` (the week's year), `mm` (minutes) and `DD` (the day of the year). So the job file's reader
writes one fixed day in each format and reads it back. That catches the first two. `yyyy-MM-DD` survives the round trip, so a month also
needs a day of the month. `yy` means 2000 to 2099. A window around today would suit dates of birth better, but a job would then change its answer with the calendar,
and a later job could no longer build on an earlier one.

**Word lists.** `replace` always puts one space between words. Had it kept the spacing of untouched values only, `bob  lee` and `robert  lee` would have
stayed different. Lists of nicknames have thousands of entries, so `replace` has one budget for the whole job in place of the usual 250 entries a mapping.

**Arguments.** A step of the shared graph, and of a job's family, is a record of its name and its texts, so other arguments give another node and another family.
A family's short name hashes a text in which `{a: 'b, c, d'}` and `{a: b, c: d}` look alike. That is harmless, as the name only finds candidates, and the flow then compares the records.
