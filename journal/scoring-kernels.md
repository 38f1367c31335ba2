# One text against 64, with the masks in the lanes

All figures are from one core of an AMD EPYC with AVX-512, on a machine that was busy throughout (load 10 to 130
on 32 cores). The same run varied by up to 2x, so only figures taken side by side compare.

## Problem

Half of the Meridian night's pairs compare two distinct titles with a shared stem by Jaro-Winkler, and a share of
them lie near a threshold. A scalar bit-parallel kernel takes about 340 ns for such a pair. The goal was 15 ns for all
five fields, pages included.

## The layout

The usual way puts the pattern's masks in a table and a text in each lane. Every step is then a gather, or a
permute that works only for small alphabets. We turned it round: the *masks* of 64 texts lie side by side, and
one other text is read a code point at a time. A step is a plain vector load for any script. The masks are
built for each group of 64 and used for up to 1,024 texts, so they are never stored.

Jaro's window depends on the longer text. Giving each lane its own window costs three more operations a step.
Jaro is symmetric, since each character's positions are matched by a merge that does not care which side is
which. So the shorter text always lies in the lane, the window is one scalar, and two strips are swept once in each direction.

Lanes have 31 positions, and longer texts take several words, one after another. That is exact: what the first
word matches does not depend on later ones. One kernel therefore serves every length, and most publishers fit one word.

## Options for the kernel's state

Between matching and counting transpositions, the kernel must remember which positions of the text matched.

| design | ns a step of 64 lanes, match + transpositions | whole five-field pair |
| --- | --- | --- |
| a vector in memory for each position (a3bcbff) | 4.2 + 2.9 | 22 to 28 ns on a block of 60,000 |
| the same in aligned native memory | 4.6 + 2.4 | not built |
| the same on the heap, aligned with a JVM flag | 3.1 + 1.7 | not built |
| one bit for each position, in a register (d4ff0d5, kept) | 3.0 + 2.0 for a first word | 19 on a block of 8,000 |
| that, with two vectors in place of four | | 23 to 29 on that block |
| that, without special loops for the first and last word | | 29 to 31 on that block |

Java arrays are not aligned to cache lines, so most 512-bit stores cross one. Native memory fixed that and lost
the gain to its access checks. The register design stores nothing in the loop, and needs no flag.

Slicing by bits, with 512 texts in a vector, was estimated and not built. Its tables would not fit the first-level
cache, it needs 512 texts of one length, and it promised about a quarter of the total on giant blocks only.
That estimate was wrong: [built later](slicing-jaro-by-bits.md), it was over twice as fast.

## What failed

- **A tidy kernel.** One method with a nested loop and an `if` for the special words made the JIT allocate
  vectors: 36 to 48 ns a pair. Four small single-loop methods with the vectors written out have allocated no
  vector in any run since, at any vector size.
- **My estimate.** I expected 4 ns from counting operations at 3.5 a cycle. A loop of nothing but vector additions
  reached 2.4 a cycle here, and half of a pair's time was outside the kernels.
- **Leaving out the letter-count bound.** It settles few title pairs, and a group needs all 64 lanes settled, so I
  dropped it at first. But it settles names and unrelated CJK almost entirely (0.5 and 3 ns a pair). It now
  runs first, and only every 16th time while it keeps failing.
- **32 buckets for every script.** Unrelated CJK texts of 65 to 300 characters look alike in 32 buckets, and their
  masks overflow the cache: 436 ns a pair. With 256 buckets for such strips it is 15.
- **A value against itself.** In a tile of a block with itself, that one lane kept each group alive. Recording
  the diagonal directly took blocks of 50 from 182 to 128 ns a pair, and from 1,784 to 337 for long CJK.

## A second look, for narrow vectors

Separate runs on a busy machine could not show a gain of a tenth. Loading both versions into one JVM and scoring
one page with each in turn could: the median ratio of a version to its own copy was within 2% of 1. These are such ratios of times.

| change | input | AVX-512 | 128-bit | kept |
| --- | --- | --- | --- | --- |
| Edit distance: one loop with its state in registers, for a call a column | 30 edits | 0.70 | 0.85 | yes |
| Jaro's first word shifts its match bits in, which frees a register | titles | 1.01 | 0.89 | yes |
| That, and transpositions end at the last position that can hold a match | near a threshold | 0.96 | 0.87 | yes |
| Those, and a hit on a value of one row skips the lists of rows | near a threshold | 0.92 | 0.84 | yes (fc65111) |
| Later words keep wanted and taken positions in one rotating register | titles | 1.03 | 0.99 | no |
| That, with an array for each code point, so that offsets are constant | titles | 1.12 | 1.02 | no |
| Later words shift wanted positions out of one register, and their matches in | long titles | 1.10 | 0.88 | no |
| Later words skip the first positions if all lanes have matched them | near a threshold | 1.03 | 0.98 | no |
| The Vector API's bounds checks off (from the best times of two JVMs) | titles | 0.88 | 0.83 | no |

The shifting register would need a second copy of the kernel to gain on one width without losing on the other.
Turning the checks off was the only gain for titles on AVX-512. It takes a property that covers the whole process, libraries
included, and it would turn a wrong index into a wrong result in place of a failed job.

Texts near a threshold remain the worst case for 128-bit vectors. No bound settles any pair, and 60 code points take two words,
so a pair costs about 200 steps shared by only 16 lanes. The four kernels are two thirds of that time.

## Small blocks

Pair by pair, blocks of 3 to 10 took 335 ns a pair, 40% of it in Jaro-Winkler. Most of their rows repeat one
value, so the same typo was compared with the original many times. A memo of recent pairs of values gave
190 ns (0f0c139).

## Cold start

Before the JIT has compiled them, vector kernels are far slower than scalar code, and running them makes the
Vector API's own fallback code hot, which the JIT then compiles too. A warm-up on made-up records took 5.5 s of CPU.
Not inlining the kernels and waiting for their compilation gave 5.4 s. Also compiling them after a fiftieth of the usual
calls gave 3.6 s, with the same final speed. A later run under heavier load took 5.6 s even so. The goal of 2 s was missed.

## In detail, as of release 0.6.0

### What makes a job slow

| cause | effect on the time of a pair in a tile |
| --- | --- |
| Long texts | Grows with the square of the length for `jaro_winkler`, and with length times limit for `levenshtein` |
| Low thresholds, large limits | The bounds settle fewer pairs |
| Lists | Grows with the product of the lists' sizes, except for `exact`, `first_words` and a threshold of 1 |
| Over a dozen fields whose levels vary independently | Most pairs have an outcome of their own, so layered pages take more time and bytes. Beyond 65,536 distinct scores, the report counts them in bins. |
| An x86 processor without AVX2 | Parts of the kernels run without vector instructions |

A scorer fits itself to its task's memory. Level tables or lines take up to half of it, and strips
shrink until they do. A page ends early if it would pass a sixteenth, and so does a result file. A task that needs more for very long texts
or very many outcomes waits for [more memory](../docs/reference/limits.md#memory).

A task of tiles holds the sub-blocks that it will need again, in up to 42% of its memory. On a node with one thread, a task whose sub-blocks are large asks for the memory of all tasks, up to 128 MiB.

The sliced kernel takes 4 MiB outside the heap for each thread, and no more than a sixteenth of the heap's size in all.
Further threads use the lanes kernel.
