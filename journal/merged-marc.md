# What goes into a merged MARC record

## The problem

An entity had only ids. A library system needs one MARC record for it, and that record must not lose any member's
numbers, links or holdings. In the real set, 856 is the second most common of the number and holdings fields (167,045 in 129,346 records), and the
same OCLC number often stands twice in one record, as `(OCoLC)27929400` and `ocm27929400`.

## Choices

These were decided by reading the standard and real records. Only the chosen option was built, so there are no figures for the others.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Description | One member's, whole | A union of subjects and notes grows with the holders, and mixes languages of cataloguing. |
| The source of a holding | A last `$5` | `$8` links to the member's 035 are as standard, but no person can read them and few systems do. `$5` is not defined for 852 and 856, and Koha uses it in 952. So it is always the last subfield, and a member's own `$5` stays. |
| Order | Holdings at the end, member by member | Sorting by tag parts an 866 from the 852 that says where it is. Only the 0XX are sorted, as cataloguers order notes and subjects by importance. |
| `$6` and `$8` | Each member's numbers are raised by the highest so far | Numbering afresh from 1 would change the base's own links, and needs a map for each member. An offset keeps the order of a serial's groups. Koha's 952 uses both codes for other things, so `$8` in local fields stays, and a `$6` counts only if it names an 880. |
| Retired numbers | One 035 `$z` each | One 019 cannot be repeated, and would pass 9,999 bytes at about 900 numbers. |
| A record of over 99,999 bytes | Continued in further records with the same 001, which `load` joins again | Refusing would let one popular book stop the whole export. With 4,000 holders the 035s alone fill the first record, so those after the hundredth go to the end, and the title stays in the first. |
| A field of over 9,999 bytes | Refused, naming MARCXML | Cutting it in two changes its meaning for most tags. Merging never makes such a field; it must come from XML. |
| Control characters in XML | `&#x001B;` as text | Dropping loses data, and refusing stops an export for one stray escape. `load` reads the reference back. |
| A deletion's successor | 787 `$w` | In an 035, a system that matches on 035 would delete the successor. |

MARC4J's writers were not used. They need an object for each subfield, cannot continue a record, and write a whole document, where
workers must write records that are joined as bytes. The tests read our output with its strict readers.
