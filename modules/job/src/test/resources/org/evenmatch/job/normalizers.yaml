# What docs/reference/normalizers.md says of each normalizer, with the values of an example.
For any records:
  - step: 'fold'
    effect: 'Ignores case, accents and punctuation: decomposes to NFKD, drops the marks U+0300–036F and U+FE20–FE2F, folds case, makes one space of each run of characters other than letters, decimal digits and marks, trims, and composes to NFC. Letters that Unicode does not decompose, such as `ø`, stay.'
    from: ['Brontë — STRAßE!']
  - step: 'lower'
    effect: 'Applies full Unicode case folding, and nothing else'
    from: ['Brontë, STRAßE']
  - step: '{extract: ''@(.+)''}'
    effect: 'Keeps the first match of a [pattern](../matching.md#patterns-word-lists-and-dates), or its first group if the pattern has one'
    from: ['ann@example.org']
  - step: '{replace: {bob: robert, ltd: ""}}'
    effect: 'Replaces or drops whole words'
    from: ['bob bobbin ltd']
  - step: '{date: [yyyy-MM-dd, yyyyMMdd]}'
    effect: 'Gives the days since 1970 by the first format that fits, so that `within` counts days'
    from: ['19700201']
  - step: 'sort_words'
    effect: 'Puts the words in code point order, with one space between them'
    from: ['smith ann']
  - step: 'words'
    effect: 'Makes each word a value, so that one shared word gives a key or reaches a level'
    from: ['ann smith']
  - step: 'word_pairs'
    effect: 'Makes each two neighbouring words a value'
    from: ['ann lee smith']
  - step: 'metaphone'
    effect: 'After `fold`: gives the one or two Double Metaphone codes of the value. A code has up to four letters, and only Latin letters have a sound.'
    from: ['smith']
  - step: '{prefix: 4}'
    effect: 'Keeps that many code points, without trimming'
    from: ['bronte']
  - step: '{min_length: 3}'
    effect: 'Drops a value of fewer code points'
    from: ['ab', 'abc']
  - step: '{missing: [unknown, n/a]}'
    effect: 'Drops these exact values'
    from: ['n/a', 'Oslo']
  - step: '{default: 1}'
    effect: 'Gives a missing field that number'
    from: []
  - step: 'together'
    effect: 'Makes all of a record''s values one, with spaces between them. With `token_overlap: 1`, a level then holds only if one record has no value that the other lacks.'
    from: ['a', 'b']
  - step: 'letters'
    effect: 'Before `fold`: spells out ø, ł, đ, ð, æ, œ, þ, ħ and ı, drops apostrophes, square brackets and invisible characters such as the soft hyphen, makes a sign such as ™ a space, writes the digits of all scripts as 0 to 9, and reads `&` as "and"'
    from: ['Bjørn''s']
  - step: 'scripts'
    effect: 'Before `fold`: simplifies Chinese characters, drops Hebrew and Arabic vowel points, and gives Arabic and Persian one yeh, kaf, alef, waw and heh'
    from: ['歷史']
  - step: 'initial'
    effect: 'Before `fold`: a surname and the forename''s first letter; drops a name without a comma'
    from: ['Smith, Ann']
  - step: 'surname'
    effect: 'Before `fold`: keeps what is before the first comma, and drops "Anonymous"'
    from: ['Smith, Ann']
  - step: 'person'
    effect: 'As `surname`, but drops a name without a comma'
    from: ['Smith, Ann', 'Acme Press']
  - step: 'squeeze'
    effect: 'Removes spaces, also no-break ones, and tabs'
    from: ['van der Berg']
  - step: 'present'
    effect: 'Replaces any value with `yes`, so that a comparison can reward two records for having one'
    from: ['any text']
  - step: 'year'
    effect: 'The first year from 1000 to 2099, also in a date such as `19810309` or `09031981`, but not in a clock time or its offset'
    from: ['[c1987]']
  - step: 'local_id'
    effect: 'An id without its source'
    from: ['lib:42']
  - step: 'doi'
    effect: 'A DOI in lower case, up to its last letter or digit, and without an address or its query'
    from: ['https://doi.org/10.5555/AB']
  - step: 'isbn'
    effect: 'Each ISBN in the value in its 13-digit form, if the check digit is right and it is no placeholder such as `9999999999`'
    from: ['0-306-40615-2 (pbk.)']
  - step: 'issn'
    effect: 'Eight characters, if the check digit is right'
    from: ['0378-5955']
  - step: 'oclc'
    effect: 'The number without prefixes, leading zeros and thousands separators; drops one that hides digits, such as `1.00123E+09`, and up to four digits that others follow'
    from: ['(OCoLC)ocm00012345']
  - step: 'lccn'
    effect: 'The prefix, the year and six digits'
    from: ['85-2']
For catalogues:
  - step: 'han'
    effect: 'Keeps only Han characters, each as a word'
    from: ['日本の歴史']
  - step: 'signs'
    effect: 'Before `fold`: spells out `+`, `#`, `♯` and `♭` at the end of a word'
    from: ['C#']
  - step: 'clauses'
    effect: 'Before `fold`: runs the words between punctuation together, without articles and "and"'
    from: ['The fjords: a life']
  - step: 'proper_names'
    effect: 'Before `fold`: drops words in lower case, and roles such as "Read"'
    from: ['Read by Ann Lee']
  - step: 'articles'
    effect: 'After `fold`: drops a leading article of English, French, German, Spanish, Italian or Dutch'
    from: ['the art']
  - step: 'keywords'
    effect: 'After `fold`: drops articles, conjunctions and common prepositions, but not the letter in "vitamin A"'
    from: ['art of war']
  - step: 'numerals'
    effect: 'After `fold`: writes ordinals, Roman numerals up to 30, and number words after captions such as "part", in digits'
    from: ['part two']
  - step: 'cardinals'
    effect: 'After `fold`: writes English number words in digits, also "twenty first"'
    from: ['one hundred and one']
  - step: 'umlauts'
    effect: 'After `fold`: drops an e after a, o or u'
    from: ['kueste']
  - step: 'outline'
    effect: 'After `fold`: drops a final s, and keeps words of up to four letters and two letters of longer ones'
    from: ['bats of kansas']
  - step: 'ends'
    effect: 'After `fold`: cuts each word to its first and last letter before a final s, if both letters are from a to z'
    from: ['bats of kansas']
  - step: 'generic'
    effect: 'After `fold`: keeps a title of up to five words whose last word names a form of publication, such as "report" or "map"'
    from: ['soil survey']
  - step: 'repeats'
    effect: 'After `fold`: marks a word that is also among the four before it, so that `token_overlap` counts both'
    from: ['kent ohio kent']
  - step: 'designation'
    effect: 'After `fold`: keeps numbers, months, seasons and musical keys, and marks the volume and the issue'
    from: ['vol 8 jan 2004']
  - step: 'meeting'
    effect: 'As `designation`, but marks the number of a meeting, or each number of a joint meeting'
    from: ['1st 3rd 1977']
  - step: 'venue'
    effect: 'Before `fold`: the first part of a meeting''s statement that has no digit'
    from: ['(2003 : Chicago, Ill.)']
  - step: 'venues'
    effect: 'As `venue`, for each place that the statement names'
    from: ['(2003 : Oslo, Norway; Lima)']
  - step: 'city'
    effect: 'After `fold`: puts the names of about 45 large cities into English'
    from: ['wien']
  - step: 'part_kinds'
    effect: 'In place of `fold`: each way to read the first 500 characters of a numbered part, as one word for its numbers, the starts of its name''s words with their places, and what the numbers count. A number without a telling caption may count a volume, issue or series. Compare them only with `token_overlap: 1`.'
    from: ['Band 4, Heft 7, Theory']
  - step: 'part_names'
    effect: 'As `part_kinds`, but with the name''s whole words, without a final s. A name lies within a longer one only if that goes on with a comma, a colon, a date or "with". A range of years may stand anywhere. Block on neither.'
    from: ['Vol. 2, Theory']
  - step: 'thousands'
    effect: 'After `fold`: joins a number''s groups of three digits, and a ratio''s 1 to its number'
    from: ['1 63 360 1 in']
  - step: 'captions'
    effect: 'After `numerals`: drops a word such as "vol" or "part" beside a number, or before a single letter'
    from: ['mills vol 2']
  - step: 'numbers'
    effect: 'After `fold`: keeps only numbers, and a letter after a caption or a part''s number'
    from: ['s 0501 appendix b']
  - step: 'edition'
    effect: 'After `fold`: the edition''s number, such as `22` or `2.1`, or `revised` for a changed edition without one'
    from: ['second ed']
  - step: 'edition_words'
    effect: 'After `fold`: the first three, five and seven letters of an edition''s words, and a letter that names it, without numbers and routine words'
    from: ['2nd compact ed']
  - step: 'edition_name'
    effect: 'As `fold` and `edition_words`, with the count of the words. A word of under seven letters is also given whole, unless a period follows it. A usual contraction, such as `govt`, is spelled out.'
    from: ['India ed.']
  - step: 'edition_variant'
    effect: 'After `fold`: names an edition that is sold beside a plain one'
    from: ['instructors ed']
  - step: 'platform'
    effect: 'After `fold`: joins a game console to its model'
    from: ['sony playstation 3']
  - step: 'nation'
    effect: 'Makes a MARC code for a state that of its country'
    from: ['nyu']
  - step: 'publisher'
    effect: 'After `fold`: drops initials and words such as "press", and cuts the rest to six letters'
    from: ['j wiley and sons']
  - step: 'gregorian'
    effect: 'The Gregorian years that follow a year of another calendar'
    from: ['1380 [2001 or 2002]']
  - step: 'unillustrated'
    effect: 'Drops an extent''s counts of illustrations, if they follow a count of 10 or more'
    from: ['96 p., 140 ill.']
  - step: 'class_stem'
    effect: 'Keeps what is before the first colon'
    from: ['A 13.28:F 61']
  - step: 'pages'
    effect: 'The largest count in an extent, if at least 4, leaving out volumes, and plates if another count is 10 or more'
    from: ['xii, 310 p.']
  - step: 'pagination'
    effect: 'The largest count in an extent with each of up to three others, but not with 1 or 2'
    from: ['xii, 310 p.']
  - step: 'subunits'
    effect: 'The volumes that an extent counts in parentheses after their carrier, or else the whole extent'
    from: ['1 online resource (19 volumes)']
  - step: 'volumes'
    effect: 'The count of volumes that starts an extent'
    from: ['2 v.']
  - step: 'span'
    effect: '`one` or `set`, for an extent that is clearly of one volume or of several'
    from: ['v. <1-5>']
  - step: 'scale'
    effect: 'Each ratio in a map''s statement of scale, or else the ratio of its two lengths, rounded. It leaves out a vertical scale, and reads `m` as metres. With unknown units, it keeps the numbers in order.'
    from: ['1 in. = 1 mile']
  - step: 'scale_units'
    effect: 'As `scale`, but unknown units keep their first two letters'
    from: ['1 in. = 2 versts']
  - step: 'doi_prefix'
    effect: 'The part of a DOI before its slash, which names the registrant'
    from: ['10.5555/ab']
