# Jobs keep their matches

## The problem

The entities of 120,000 records with one title and author took 182 processor seconds, and their job 164. One pair in 5,000 is a match.
`scan` decoded all 7.2 billion pairs to find those. `conflicts` decoded them again for the pairs below `apart_below`, and `matches` a third time.
At 40,000 records, which have no component of over 1,000, decoding was 77% of the tasks' samples.

Ordinary records had another cost. On 129,000 real ones, 58% of the tasks' samples read and normalized records a second time, to score all pairs of each component.

All figures are processor seconds of five one-thread nodes on four cores of a busy machine, under the preset of 0.5.0, and each is one run.
The nodes had run a small MARC night before. The pair scorer and the normalizers got faster in the same hours, so the rows include their gains.

## The limit

A record's id has to be read, sent to its home, stored and exported, which is about 1 µs. A match has to be read and united, about 30 ns.
In the giant nearly every component breaks the rule, so its records must be normalized (4 µs each), and the pairs within entities scored (1.7 million, at 0.3 µs).
That is about 1.3 s for the giant, 0.4 s for the MARC night of 270,000, and 0.2 s for the real records. These are estimates.

| entities of | 0.5.0: all; tasks alone | now: all; tasks alone | tasks over the limit, before and after |
| --- | --- | --- | --- |
| 120,000 of one title and author | 182; 148 | 16.5; 5.9 | 110 and 4.5 times |
| The MARC night, 270,000 records | 10.7; 6.6 | 5.9; 1.7 | 16 and 4 times |
| 129,000 real records | 4.9; 1.4 (with the profiler on) | 3.5; 0.4 | 7 and 2 times |

The checksums of matches and entities equal those of 0.5.0 on all three.
What is left is mostly not tasks. The compiler takes 6.3, 2.0 and 1.1 s, and calls, the log and the export most of the rest.
The giant is the first input that takes those nodes through the code for large components.

## Keeping the matches

| design | why not, or why |
| --- | --- |
| Matches at the end of each result file | It needs no more files, but the files would depend on the threshold ([outcomes apart from weights](outcomes-apart-from-weights.md)). Not built. |
| Stars only | They bound any giant, but the rules and `pairs` need every match with its score. Not built. |
| A match file for each result file, in the same format, with a page that lists its pairs | Chosen (023e0453). Every reader takes it as it takes a result file, and only `Manifest.source` knows the difference. |

A file gets no match file if it has under 250,000 pairs, or over one match for 16 pairs or for 8 of its bytes. So a giant in which most pairs match costs nothing more.
The pages' headers give those counts, and the job looks at no page before the file has ended.

I first had the job decode every page with a match, and thought that cheap because I forgot that nearly every page of a giant has one.
The giant's job then took 215 s, against 164 for 0.5.0, though the machine was busier. Factored pages now remember their matches, and the job pays 2% in the giant and 0.5% on the MARC night, by its profile.
Layered pages do not remember them. Decoding those took 4.6% of the five-field night's job (2.7 million records), which only moved the work from its entities. So files of layered tiles keep nothing (d10b35ee).
The better cure is to collect the matches while `PageMaker` counts exceptions. That was not tried.

A match file names a giant's record once for every few tiles, and each time became a link. Gathering the stars first (01d9e06f), together with the faster normalizers and scorer, took the giant's tasks from 8.2 s to 5.9.

## Conflicts

The plan was to read only the places of a page that lie within a component. That would still touch every page, since a large component has members in every sub-block.
But the owner gets the records anyway, and the entities are small. So it now joins best first and scores just the pairs that a join would bring together (0c1a561b).
That stage is 7% of the giant's tasks, and `conflicts` does not run.

It costs the square of an entity's size on one thread, where the search is spread over the cluster. So the owner gives a component up after 128 pairs a member, or at an entity of 2,048, and the search takes over for that component alone.
Its memory is a logged decision, because a repeated attempt on another node must give up the same components.

The matches of a dense component must not travel in vain. The first version (0c1a561b) guessed from the pages' headers, and gave up every component with a member in a tile full of matches.
The next (93566afc) counts each component's matches exactly: a star carries its count to its label's home, and the owner adds them up.

## Components that need no scoring

The same count shows when all n(n-1)/2 pairs of a component are matches. It then has no pair below `apart_below`, so its records are not read. Before, only components of two were spared.
This relies on the result holding no pair twice. With the match files, and before the faster normalizers, it took the MARC night's tasks from 6.6 s to 2.5. I did not measure the two apart.

My first list of counts grew by one element at a time, which is quadratic. The profile showed it in `forceCapacity` (43b313d0).

## What is left

- Components of 64 to 1,000 records have all their pairs scored, which was a third of the giant's tasks. They could be joined as sparse ones are.
- A component that the owner gives up has the ids of all result files listed, also of those that hold none of its members.
- The 851,900 real records were not at hand, and were not measured.
