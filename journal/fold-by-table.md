# Folding by table, with ICU as the definition

## Problem

Every job folds several fields of every record, and the whole job can afford about 2 µs a record.
Written plainly with ICU on strings, `fold` took 2,650 ns for one title of the generated night.

## Options

1. Plain ICU everywhere: too slow, as above.
2. A byte table for ASCII and ICU for the rest. Not built: about 16% of the night's records are not
   ASCII, so their titles alone would add some 400 ns to the mean, and a Russian catalogue gains nothing.
3. A byte table for ASCII, and for other 16-bit characters a table filled on first use from the ICU
   definition itself. Chosen. Three folds and two prefixes together take 350 ns a record, and the keys
   120 ns. The first 900,000 records in a fresh JVM on one core take 960 and 370 ns.

A character goes in the table only if its result cannot depend on its neighbours: after decomposing
and dropping accents it must be empty, or start with a character that neither reorders nor composes
backwards. Any other character sends its whole value through ICU. A test compares both paths on every
16-bit character among neighbours that compose, and on random mixtures. No list of scripts is kept.

## A surprise in the YAML library

Limits on size, depth and aliases looked like enough against hostile job files. They were not:
snakeyaml-engine 3.2 hung on a mapping that merges itself, `&a {<<: *a}`. A pass over the
parser's events now refuses an alias inside its own anchor before any tree is built.
