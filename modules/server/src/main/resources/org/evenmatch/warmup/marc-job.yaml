# A warm-up's job on large records. It has the normalizers and kinds of level that such jobs use,
# on single values, lists and flags. Its weights mean nothing.
dataset: warmup
optional: [barcode, doi, host_part, issn, meeting, performers, scale, title_original, work_number]
fields:
  folded:     {from: [title, title_original], normalize: [scripts, signs, letters, fold, articles]}
  counted:    {from: folded, normalize: [cardinals, numerals]}
  has_part:   {from: title_part, normalize: [present]}
  with_part:  {join: [counted, has_part], normalize: [captions]}
  words:      {from: [counted, with_part], normalize: [keywords, repeats]}
  letters:    {from: counted, normalize: [squeeze, umlauts]}
  clauses:    {from: title, normalize: [clauses, letters, fold]}
  outline:    {from: words, normalize: [outline]}
  start:      {from: words, normalize: [{prefix: 16}, squeeze, {prefix: 7}]}
  long:       {from: words, normalize: [{min_length: 40}]}
  is_long:    {from: long, normalize: [present]}
  is_short:   {from: is_long, normalize: [{default: 1}, {missing: [yes]}]}
  capitals:   {from: [title, performers], normalize: [proper_names, fold, publisher]}
  numbers:    {from: counted, normalize: [thousands, numbers, {default: 1}]}
  whole:      {join: [letters, numbers]}
  readings:   {from: title_part, normalize: [letters, part_kinds]}
  person:     {from: author, normalize: [initial, letters, fold, umlauts]}
  surname:    {from: author, normalize: [person, fold]}
  names:      {from: [names, responsibility], normalize: [surname, letters, fold, keywords]}
  name_start: {from: names, normalize: [squeeze, {prefix: 10}]}
  publisher:  {from: publisher, normalize: [letters, fold, publisher]}
  place:      {from: place, normalize: [fold, city, {prefix: 5}, {missing: [place]}]}
  country:    {from: country, normalize: [nation]}
  converted:  {from: date, normalize: [gregorian]}
  printed:    {from: date, normalize: [{extract: '(\d{4})\D*$'}]}
  year:       {from: [year, converted, printed], normalize: [year]}
  pages:      {from: extent, normalize: [unillustrated, pages]}
  pagination: {from: extent, normalize: [pagination]}
  volumes:    {from: extent, normalize: [volumes]}
  subunits:   {from: extent, normalize: [subunits]}
  span:       {from: extent, normalize: [span]}
  size:       {from: [pages, volumes, subunits]}
  edition:    {from: edition, normalize: [fold]}
  ordinal:    {from: edition, normalize: [edition, {default: 1}]}
  wording:    {from: edition, normalize: [edition_words]}
  variant:    {from: edition, normalize: [edition_variant, {default: 1}]}
  version:    {join: [ordinal, variant]}
  platform:   {from: format, normalize: [fold, platform]}
  kind:       {join: [carrier, type, description]}
  numbering:  {from: [host_part, work_number], normalize: [signs, fold, designation]}
  meeting:    {from: meeting, normalize: [fold, meeting, together]}
  venue:      {from: [place, host_part], normalize: [{min_length: 12}, venue]}
  venues:     {from: host_part, normalize: [venues]}
  scale:      {from: scale, normalize: [scale]}
  series:     {from: [series_number, barcode], normalize: [fold, numerals, numbers]}
  document:   {from: [document_number, report_number], normalize: [class_stem, fold, squeeze]}
  own_number: {from: id, normalize: [local_id]}
  content:    {join: [is_short, fingerprint]}
  identity:   {from: [content, own_number]}
  oclc:       {from: [oclc, oclc_former], normalize: [oclc]}
  isbn:       {from: isbn, normalize: [isbn]}
  issn:       {from: issn, normalize: [issn]}
  lccn:       {from: lccn, normalize: [lccn]}
  doi:        {from: doi, normalize: [doi]}
  registrant: {from: doi, normalize: [doi_prefix]}
blocking:
  - [oclc]
  - optional: [isbn]
  - [lccn]
  - [start, year]
  - [start, pages]
  - [start, surname, is_short]
  - [name_start, year, size]
prior: -20
threshold: 0
entities: {apart_below: -50}
compare:
  - field: words
    else: -40
    levels:
      - {exact: true, weight: 12}
      - {field: letters, levenshtein: 1, weight: 11}
      - {field: clauses, first_words: true, weight: 10}
      - {field: outline, exact: true, weight: 6}
      - {field: long, levenshtein: 10, weight: 4}
      - {levenshtein: 10, weight: -9}
      - {first_words: true, weight: 2}
      - {token_overlap: 1, weight: 1}
      - {field: long, token_overlap: 0.75, weight: 0}
  - field: numbers
    else: -40
    levels: [{token_overlap: 1, weight: 0}, {field: whole, exact: true, weight: 0}]
  - field: names
    else: -9
    levels:
      - {field: person, exact: true, weight: 5}
      - {token_overlap: 0.5, weight: 4}
      - {field: is_long, exact: true, weight: -1}
  - field: publisher
    else: -9
    levels:
      - {token_jaccard: 1, weight: 2}
      - {first_words: true, weight: 1}
      - {field: place, exact: true, weight: 0}
      - {field: venue, exact: true, weight: 0}
      - {field: country, exact: true, weight: -3}
  - field: size
    else: -20
    levels:
      - {field: pagination, exact: true, weight: 6}
      - {field: pages, within: 0, weight: 5}
      - {field: pages, within: 8, weight: 0}
      - {field: span, exact: true, weight: -9}
  - field: kind
    else: -9
    levels:
      - {field: identity, exact: true, weight: 20}
      - {field: oclc, exact: true, weight: 20}
      - {exact: true, weight: 0}
      - {field: platform, token_overlap: 1, weight: 0}
  - field: numbering
    else: -9
    levels:
      - {token_overlap: 1, weight: 0}
      - {field: meeting, exact: true, weight: 0}
      - {field: venues, exact: true, weight: 0}
      - {field: scale, exact: true, weight: 0}
  - field: lccn
    else: -5
    levels:
      - {exact: true, weight: 9}
      - {field: isbn, exact: true, weight: 9}
      - {field: issn, exact: true, weight: 9}
      - {field: registrant, exact: true, weight: 0}
  - {field: year, else: -40, levels: [{within: 0, weight: 4}, {within: 1, weight: 0}]}
  - {field: readings, else: -40, levels: [{token_overlap: 1, weight: 0}]}
  - {field: capitals, else: -9, levels: [{token_overlap: 1, weight: 0}]}
  - {field: wording, else: -9, levels: [{token_overlap: 1, weight: 0}]}
  - {field: series, else: -9, levels: [{token_overlap: 1, weight: 0}]}
  - {field: version, else: -9, levels: [{exact: true, weight: 0}]}
  - {field: document, else: -9, levels: [{exact: true, weight: 0}]}
  - {field: language, else: -9, levels: [{exact: true, weight: 0}]}
