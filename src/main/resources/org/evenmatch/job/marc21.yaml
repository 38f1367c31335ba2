# Finds MARC 21 records of the same edition in the same carrier. Edit it freely;
# `evenmatch explain JOB ID1 ID2` shows what each line gave a pair.
#
# A false merge costs more than a missed one. A match needs the title, the year, and the pages or
# the publisher. A shared identifier makes up for gaps, but not for another title, year or carrier.
# A field that either record lacks adds nothing.
dataset: DATASET

fields:
  # The title in every script, without articles and small words, and with numbers in digits.
  title:         {from: [title, title_original], normalize: [letters, fold, articles, numerals, keywords]}
  title_key:     {from: title, normalize: [squeeze, {prefix: 8}]}
  long_title:    {from: title, normalize: [{min_length: 18}, present]}
  longer_title:  {from: title, normalize: [{min_length: 28}, present]}
  title_numbers: {from: title, normalize: [numbers]}
  part:          {from: title_part, normalize: [fold, numerals, numbers, {default: 1}]}
  author_key:    {from: author, normalize: [surname, letters, fold, squeeze, {prefix: 12}]}
  person:        {from: author, normalize: [person, letters, fold]}
  names:         {from: [names, responsibility], normalize: [surname, letters, fold, keywords]}
  publisher:     {from: publisher, normalize: [letters, fold, publisher]}
  year:          {from: [year, date], normalize: [year]}
  pages:         {from: extent, normalize: [pages]}
  many_pages:    {from: pages, normalize: [{min_length: 3}]}
  volumes:       {from: extent, normalize: [volumes]}
  edition:       {from: edition, normalize: [fold, edition]}
  edition_or_1:  {from: edition, normalize: [{default: 1}]}
  series_number: {from: series_number, normalize: [fold, numerals, numbers]}
  scale:         {from: scale, normalize: [fold, squeeze, numbers]}
  document:      {from: document_number, normalize: [fold, squeeze]}
  report:        {from: [report_number, publisher_number], normalize: [fold, squeeze]}
  oclc:          {from: oclc, normalize: [oclc]}
  isbn:          {from: isbn, normalize: [isbn]}
  issn:          {from: issn, normalize: [issn]}
  lccn:          {from: lccn, normalize: [lccn]}
  place:         {from: place, normalize: [letters, fold, squeeze, {min_length: 4}, {prefix: 4}]}
  described:     {from: [pages, volumes, publisher], normalize: [present]}
  evidence:      {from: [described, place, oclc, isbn, issn, lccn]}

# Two records are compared if they agree on all the fields of any one line.
blocking:
  - [oclc]
  - [isbn]
  - [issn]
  - [lccn]
  - [title_key, year]
  - [title_key, pages]
  - [author_key, year, pages]

prior: -49
threshold: 0

compare:
  - field: title
    levels:
      - {exact: true,         weight: 16}
      - {first_words: true,   weight: 11}   # one record leaves out the subtitle
      - {levenshtein: 1,      weight: 11}
      - {token_overlap: 1,    weight: 0}    # extra words: enough for a long book that agrees in all else
      - {levenshtein: 2,      weight: 0}
      - {token_jaccard: 0.75, weight: -8}   # another word: also needs the same person or an identifier
    else: -100
  - field: long_title                       # both titles say more than "Collected works"
    levels: [{exact: true, weight: 4}]
  - field: longer_title
    levels: [{exact: true, weight: 3}]
  - field: evidence                         # both say more than title, author and year
    levels: [{exact: true, weight: 7}]
  - field: title_numbers                    # "S. 501" is not "S. 502"
    levels: [{token_overlap: 1, weight: 0}]
    else: -100
  - field: part
    levels: [{exact: true, weight: 0}]
    else: -100
  - field: names
    levels:
      - {exact: true,         weight: 1}
      - {token_overlap: 0.6,  weight: 0}
      - {jaro_winkler: 0.88,  weight: 0}
    else: -13
  - field: person                           # a person writes fewer look-alikes than an agency
    levels: [{exact: true, weight: 5}]
  - field: year
    levels: [{within: 0, weight: 19}, {within: 1, weight: 3}]
    else: -100
  - field: publisher
    levels: [{token_overlap: 1, weight: 6}, {token_overlap: 0.5, weight: 3}]
    else: -8
  - field: pages
    levels: [{within: 0, weight: 8}, {within: 10, weight: -2}]
    else: -7
  - field: many_pages                       # two books of 100 pages or more rarely agree by chance
    levels: [{exact: true, weight: 5}]
  - field: volumes
    levels: [{exact: true, weight: 11}]
    else: -4
  - field: edition
    levels: [{exact: true, weight: 0}]
    else: -100
  - field: edition_or_1                     # a later edition against one that states none
    levels: [{exact: true, weight: 0}]
    else: -7
  - field: series_number
    levels: [{token_overlap: 1, weight: 0}]
    else: -12
  - field: document
    levels: [{exact: true, weight: 0}]
    else: -55
  - field: report
    levels: [{exact: true, weight: 0}]
    else: -12
  - field: scale
    levels: [{exact: true, weight: 0}]
    else: -24
  - field: carrier                          # print, microform and online versions stay apart
    levels: [{exact: true, weight: 0}]
    else: -100
  - field: type                             # text, music, map, recording and so on
    levels: [{exact: true, weight: 0}]
    else: -14
  - field: level                            # monograph or serial
    levels: [{exact: true, weight: 0}]
    else: -5
  - field: language
    levels: [{exact: true, weight: 0}]
    else: -7
  - field: oclc                             # merges retire numbers, so different ones prove nothing
    levels: [{exact: true, weight: 26}]
  - field: isbn
    levels: [{exact: true, weight: 12}]
    else: -14
  - field: issn
    levels: [{exact: true, weight: 12}]
    else: -14
  - field: lccn
    levels: [{exact: true, weight: 12}]
    else: -14
