# False merges that MARC 21 tells apart

**Problem.** Real government records and invented cases showed merges that the manual ruled out: two reports of one
bound volume, a volume and its online set, a chapter and its book, articles with their own DOIs, a 4K disc and the DVD,
a disc and the online version, two map scales, and records with only a title and a year. Earlier fixes had added words
to lists. This time each kind had to follow from what the field means.

## What each change does by itself

The HathiTrust validation pairs had 4,714 true and 8 false matches, of 5,104 true pairs. The government catalogue has 129,339
records and had 20,181 matches. Its single changes were run on only the records that some version matched. Its answers are model-labelled.

| change | true pairs lost | government matches |
| --- | --- | --- |
| Class numbers in 086 are taken together: -40 if each record has one that the other lacks | 0 | 18 fewer |
| Series numbers are taken together | 0 | 14 fewer, among the same 18 |
| Another series number costs 29, not 22 | 7 | the same |
| Report numbers are taken together | 0 | the same |
| Volumes in parentheses count, as in "1 online resource (19 volumes)" | 0 | 1 more, a true one |
| A scale is a ratio | 0 | the same |
| A replaced word in a long title costs 18, not 2, without a shared person or 100 pages | 3 | 1 fewer |
| A component part, by leader/07, is not a whole | 2 | the same |
| A copy needs more than a title and a year | 0 | the same |
| DOIs, leader/19, computer media, recording formats and a joint meeting's second number and place | 0 | the same |
| all | 12 | 19 fewer, 1 more |

The last three rows before "all" were not run alone. Their figures are what the total leaves.

Precision stays at 0.9983, with the same 8 false pairs, and recall goes from 0.9236 to 0.9212. **The labelled pairs show no gain.**
They have no identifiers, recordings or maps to speak of. I read the 19 lost government matches. Fourteen join different reports of
one bound volume, and one joins a report to its corrected edition. Four join two states of a map set that share an OCLC number, which could go either way.
The job took 238 and, with the last changes, 228 processor seconds, against 225 for the old job file, on a busy machine.

## Decisions

**A list hides a conflict.** A level holds if any two elements agree, so the volume's number hid the reports' numbers.
`together` makes the list one value, and `token_overlap: 1` then asks that one record has nothing that the other lacks. It works on old data.
Copies may each add a class number of another scheme, so that conflict costs 40, which an OCLC number outweighs.

**New fields, not a mended `carrier`.** A changed reading makes `run` refuse every stored MARC batch until it is loaded again.
So `carrier` still says `online` for some discs, and `computer_medium` and `recording_format` are compared beside it, only where both records have them.
I first let `computer_medium` override `carrier`. That vetoed a newly loaded disc against its own older copy, as did a DOI in the key for copies.
A test now scores every case against its older copy.
The new fields stay out of the fingerprint, and the changed normalizers have new names, so that stored results can still be verified.

**DOIs.** Vendors register their own DOIs for one book, so only two DOIs of one registrant, or two DOIs of articles, are a veto.

**Joint meetings.** One real record repeats $n and $c in its 111, and was vetoed against its copy, as only the first of each counted.

**Outcome bits were the limit.** The preset used 60.35 of 62 bits, and a user's comparison needs 1.58. The DOI levels went into the
large `type` comparison, where two levels cost 0.36 bits. The carrier's three levels became one, and two levels of `spelling` were pooled. Neither changed a match.

## What lost

| option | result |
| --- | --- |
| Every replaced word of a long title needs an identifier | 16 true pairs lost. Cards do reword. |
| Drop both levels for long titles | 20 lost |
| Any other spelling costs 13 without a shared person or 100 pages | 6 lost, half of them for words left out |
| Equal counts of volumes excuse a replaced word | 2 true pairs won, and 1 false one |
| A level for two numbers of one named series, at -45 | only 3 lost against 7, but it needs 0.42 bits more |
| A series conflict at 27 | 3 lost, but two cards with equal pages still match |
| Free bits by dropping two levels of `full` | 12 lost. I had expected none. |
| A copy needs more than a title, an author and a year | parted identical records of "Poems", which the manual promises to join |

## Precision may not fall

The same 8 false pairs beside fewer true ones lowered precision in the sixth digit. So the 8 were read again, for a kind that the codes settle.
Five are a year apart, with no or almost no other difference. One is a paperback's "1st ed.". The other two gave a rule each:

| preset | true | false | precision |
| --- | --- | --- | --- |
| release 0.5.0 | 4,714 | 8 | 0.998306 |
| all changes above | 4,702 | 8 | 0.998301 |
| the series weight back at 22 | 4,709 | 8 | 0.998304 |
| 22, and two firms sell one printing only within one country of 008 | 4,696 | 7 | 0.998512 |
| 22, and a full record without an edition is the first, even beside a card (chosen) | 4,705 | 7 | 0.998514 |

The series weight of 29 had no real record in its favour. At 22, two papers of one series match if they differ in nothing else.
The rule on editions already stood, but asked that both records be full. Only the silent one has to be, as its leader promises that an edition would have been copied.
It was found on the pairs that measure it, so one pair less is no evidence of a gain elsewhere.

Further invented examples of each kind showed four faults that the changes had brought. India's `1:2,50,000` was read as 1:2, and so was `1:2.5 million`.
The publisher's number `M2K 44123` held `MK 44123`, "Tibetan" named a Beta cassette, and a DOI differed from its percent-encoded address. All four are mended.

Short forms and reworded names have no exact rule. "Virginia ed." within "West Virginia ed." has the same shape as "Civil War" within
"American Civil War". The manual now gives error rates for them, and their expected-to-fail tests are gone.
