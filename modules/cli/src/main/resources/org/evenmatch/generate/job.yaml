fields:
  title_n:     {from: title,     normalize: [fold]}
  author_n:    {from: author,    normalize: [fold]}
  publisher_n: {from: publisher, normalize: [fold]}
  title_key:   {from: title,     normalize: [fold, {prefix: 12}]}
  author_key:  {from: author,    normalize: [fold, {prefix: 4}]}
blocking:
  - [title_key, author_key]
  - [isbn]
  - [oclc]
prior: -13.287568102831404
threshold: 8
compare:
  - field: title_n
    levels:
      - {exact: true, weight: 9.451211111832329}
      - {jaro_winkler: 0.95, weight: 6.643856189774724}
      - {jaro_winkler: 0.88, weight: 2.807354922057604}
    else: -5.040015678847879
  - field: author_n
    levels:
      - {exact: true, weight: 7.321928094887363}
      - {levenshtein: 2, weight: 3.9068905956085187}
    else: -4.300123724569014
  - field: publisher_n
    levels:
      - {exact: true, weight: 6.129283016944966}
      - {jaro_winkler: 0.9, weight: 3.321928094887362}
    else: -3.277984747299765
  - field: year
    levels:
      - {exact: true, weight: 6.321928094887363}
      - {within: 1, weight: 2.9068905956085187}
    else: -4.277984747299765
  - field: pages
    levels:
      - {within: 2, weight: 6.491853096329675}
    else: -3.3074285251922473
