# Lessons: the MARC preset

## Statements of parts and editions

Normalizers read volumes, editions and meetings word by word, and an uncertain reading became a veto. So a fix that parted two look-alikes often parted two true copies, and the next fix merged others. One parser for the whole statement removed the disagreements between normalizers, but no test of words is right for every wording. The preset now [is judged by its error rates](../../marc-false-merges.md), and the manual promises no answer for one wording.

Entries:
[preset-loses-edition-number-to-reprint](../preset-loses-edition-number-to-reprint.md),
[preset-matches-parts-under-other-captions](../preset-matches-parts-under-other-captions.md),
[preset-merges-lettered-and-reprinted-editions](../preset-merges-lettered-and-reprinted-editions.md),
[preset-merges-lettered-parts](../preset-merges-lettered-parts.md),
[preset-merges-parts-named-alike](../preset-merges-parts-named-alike.md),
[preset-merges-parts-with-year-like-numbers](../preset-merges-parts-with-year-like-numbers.md),
[preset-merges-reprinted-revisions](../preset-merges-reprinted-revisions.md),
[preset-merges-volume-with-named-index](../preset-merges-volume-with-named-index.md),
[preset-merges-volume-with-special-volume](../preset-merges-volume-with-special-volume.md),
[preset-merges-volume-with-supplement](../preset-merges-volume-with-supplement.md),
[preset-parts-a-city-in-two-languages](../preset-parts-a-city-in-two-languages.md),
[preset-parts-british-and-american-names](../preset-parts-british-and-american-names.md),
[preset-parts-lettered-parts](../preset-parts-lettered-parts.md),
[preset-parts-names-in-two-spellings](../preset-parts-names-in-two-spellings.md),
[preset-parts-volume-names-that-it-matched](../preset-parts-volume-names-that-it-matched.md),
[preset-parts-years-after-roman-volumes](../preset-parts-years-after-roman-volumes.md),
[preset-printing-hides-edition](../preset-printing-hides-edition.md),
[preset-reads-caption-v-as-five](../preset-reads-caption-v-as-five.md),
[preset-reads-improved-as-impression](../preset-reads-improved-as-impression.md),
[preset-takes-letter-range-for-article](../preset-takes-letter-range-for-article.md),
[preset-vetoes-volume-by-its-name](../preset-vetoes-volume-by-its-name.md).

## Numbers, carriers and vetoes

A field often describes more than the item: an accompanying disc, plates beside the pages, or a second number after a scale. The fixes first decide what a statement is about, and only then read its value. Check a fix against the opposite case too, since several of these bugs came from the fix before.

Entries:
[accompanying-disc-becomes-the-carrier](../accompanying-disc-becomes-the-carrier.md),
[accompanying-material-hides-the-carrier](../accompanying-material-hides-the-carrier.md),
[isbn-after-a-digit-is-dropped](../isbn-after-a-digit-is-dropped.md),
[pages-counts-plates](../pages-counts-plates.md),
[pages-loses-the-only-count](../pages-loses-the-only-count.md),
[preset-merges-console-with-successor](../preset-merges-console-with-successor.md),
[preset-parts-one-number-in-two-spellings](../preset-parts-one-number-in-two-spellings.md),
[preset-plates-hide-the-pages](../preset-plates-hide-the-pages.md),
[preset-reads-scale-into-next-number](../preset-reads-scale-into-next-number.md),
[preset-runs-numbers-together](../preset-runs-numbers-together.md),
[preset-veto-above-apart-below](../preset-veto-above-apart-below.md),
[preset-vetoes-miss](../preset-vetoes-miss.md),
[years-hide-a-longer-volume-name](../years-hide-a-longer-volume-name.md),
[contracted-edition-is-a-veto](../contracted-edition-is-a-veto.md),
[contraction-merges-other-editions](../contraction-merges-other-editions.md),
[word-before-the-years-is-a-veto](../word-before-the-years-is-a-veto.md),
[preset-errors-that-are-rates](../preset-errors-that-are-rates.md),
[preset-vetoes-widescreen-version](../preset-vetoes-widescreen-version.md),
[preset-omits-pairs-of-a-long-set](../preset-omits-pairs-of-a-long-set.md),
[preset-joins-papers-of-a-series](../preset-joins-papers-of-a-series.md),
[imprint-gives-a-wrong-year](../imprint-gives-a-wrong-year.md),
[later-job-keeps-truncated-keys](../later-job-keeps-truncated-keys.md).
