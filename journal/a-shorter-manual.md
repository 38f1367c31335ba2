# A shorter manual, with generated references

## The problem

The manual had 47,000 words on 40 pages, one for each feature as it was built. The limits, the guarantees and a feature's page often told the same fact three times, and drifted apart:
one page said that `evaluate` counts a pair with an absent record as missed, and another that it does not.

## The design

Pages follow what a user does: load, match, publish, deploy, recover. A fact has one place. What went is what the help or an error message says at the right moment, and how the code works where this journal has it.

| reference | made from | instead of |
| --- | --- | --- |
| Commands | Picocli's own help text | Tables of options, which would be a second formatter of the same annotations |
| The API | `openapi.yaml`, which a test already holds to the routes | |
| Normalizers | A description and a sample input for each. The real normalizer computes the result. | Descriptions in the registry, which would ship prose in the jar |

Unit tests make the pages and compare them, and the pages are committed so that they can be read without a build.

## What still stands in the way

The written pages have 26,000 words, where the aim is 20,000. The rest is mostly rules and limits that are stated nowhere else. The tables of MARC fields and of limits could be generated too, if the code declared them in one place.
