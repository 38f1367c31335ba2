# `isbn` dropped a valid ISBN beside another number, or with typographic dashes

**Found by** an independent test of release 0.4.0.

**How it showed.** `v.1 0306406152` and `978–1–900003–06–3` gave no key, so their pairs were never compared.

**Cause.** Short values were read only from their first digit. Only ASCII hyphens, spaces and digits counted.

**Fix.** A value is searched whenever its start is no ISBN, also for ten digits in four groups. All four identifiers first map other dashes, spaces and digits to ASCII.

**Test.** `IdentifiersTest`.

Counting `0123456789` as a placeholder was tried and taken back: it is a valid number, and two existing cases expect it to match.
