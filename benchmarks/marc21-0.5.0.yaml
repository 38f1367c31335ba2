# Finds MARC 21 records of the same edition in the same carrier. Edit it freely;
# `evenmatch explain JOB ID1 ID2` shows what each line gave a pair.
#
# A false merge costs more than a missed one. A match needs the title, the year, and the pages or
# the publisher. A shared identifier makes up for gaps, but not for another title, year or carrier.
# A field that either record lacks adds nothing. A weight of -300 is a veto,
# which no sum of the others lifts above apart_below.
dataset: "x"

# Records loaded before Evenmatch 0.4 lack these fields. Load them again for better matches.
optional: [barcode, corporate_author, description, fingerprint, format, host_part, host_title,
  meeting, names_original, oclc_former, performers, place_original, publisher_original,
  translation, uniform_title, work_number]

fields:
  # The title in every script, without articles and small words, and with numbers in digits.
  wording:       {from: [title, title_original], normalize: [signs, letters, fold, articles]}
  all_words:     {from: wording, normalize: [cardinals, numerals]}
  uncaptioned:   {join: [all_words, has_part], normalize: [captions]}
  title_words:   {from: [all_words, uncaptioned], normalize: [keywords]}
  spelling:      {from: all_words, normalize: [squeeze, umlauts]}
  clauses:       {from: [title, title_original], normalize: [signs, clauses, letters, fold]}
  outline:       {from: title_words, normalize: [outline]}
  title_key:     {from: title_words, normalize: [{prefix: 20}, squeeze, umlauts, {prefix: 8}]}
  long_title:    {from: title_words, normalize: [{min_length: 22}, present]}
  short_title:   {from: long_title, normalize: &absent [present, {default: 1}, {missing: [yes]}]}
  longer_title:  {from: title_words, normalize: [{min_length: 45}, present]}
  wordy_title:   {from: title_words, normalize: [{min_length: 60}]}
  title_names:   {from: title, normalize: [proper_names, letters, fold, publisher]}
  title_numbers: {from: all_words, normalize: [numbers]}
  whole_numbers: {from: all_words, normalize: [thousands, numbers, {default: 1}]}
  same_title:    {join: [spelling, whole_numbers]}
  main_title:    {from: title_main, normalize: [signs, letters, fold, articles, squeeze]}
  own_script:    {from: title_original, normalize: [fold]}

  # A full record has a title, and was made from the item under modern rules. Others were mostly
  # copied from cards, and are forgiven more slips and gaps.
  full:          {join: [description, title_key], normalize: [{prefix: 4}, {missing: [part]}]}

  part:          {from: title_part, normalize: [letters, fold, cardinals, numerals, {default: 1}]}
  has_part:      {from: title_part, normalize: [present]}
  part_number:   {from: title_part, normalize: [letters, fold, cardinals, numerals, numbers]}
  numbered_part: {from: title_part, normalize: [letters, part_kinds]}
  not_just_1:    {from: part, normalize: [{missing: [1]}, present]}
  unnumbered:    {join: [not_just_1, numbered_part], normalize: *absent}
  named_part:    {join: [unnumbered, part], normalize: [squeeze, umlauts]}
  part_spelling: {join: [has_part, wording], normalize: [squeeze, umlauts]}
  part_wording:  {join: [part_spelling, whole_numbers]}
  same_part:     {from: [named_part, part_wording]}
  part_or_1:     {from: part_number, normalize: [{default: 1}]}
  part_pages:    {join: [part_or_1, pages]}

  person:        {from: [author, names_original], normalize: [initial, letters, fold, umlauts]}
  surname:       {from: author, normalize: [initial, person, letters, fold]}
  strict:        {from: [full, short_title]}
  namesake:      {join: [strict, surname]}
  names:         {from: [names, names_original, responsibility], normalize: [surname, letters, fold, keywords]}
  name_key:      {from: names, normalize: [squeeze, {prefix: 12}]}
  body:          {from: corporate_author, normalize: [letters, fold, publisher]}

  publisher:     {from: [publisher, publisher_original], normalize: [letters, fold, publisher]}
  place:         {from: [place, place_original], normalize: [letters, fold, squeeze, {min_length: 4}, {prefix: 4}, {missing: [plac, sine]}]}
  year:          {from: year, normalize: [year]}
  before_1970:   {from: year, normalize: [{prefix: 3}, {missing: [197, 198, 199, 200, 201, 202, 203, 204]}, present]}

  pages:         {from: extent, normalize: [pages]}
  many_pages:    {from: pages, normalize: [{min_length: 3}]}
  full_pages:    {join: [full, pages]}
  pagination:    {from: extent, normalize: [pagination]}
  volumes:       {from: extent, normalize: [volumes, {missing: [1]}]}
  length:        {from: [pages, volumes]}
  counted:       {from: [pages, volumes], normalize: [present]}
  described:     {from: [counted, publisher], normalize: [present]}
  evidence:      {from: [described, place]}

  # These five have a value only where their source has none.
  undated:       {from: year, normalize: *absent}
  untranslated:  {from: translation, normalize: *absent}
  no_set:        {from: volumes, normalize: *absent}
  no_pages:      {from: pages, normalize: *absent}
  sparse:        {join: [title_key, year, counted], normalize: *absent}

  one_volume:    {join: [no_set, counted]}
  old_original:  {join: [before_1970, untranslated]}

  # 1 for a full record of one volume, 2 for one of a set, and both for any other record.
  span:          {from: extent, normalize: [span]}
  surely_set:    {join: [full, span], normalize: [{missing: [full one]}]}
  surely_one:    {join: [full, span], normalize: [{missing: [full set]}]}
  maybe_one:     {from: surely_set, normalize: *absent}
  maybe_set:     {from: surely_one, normalize: [present, {default: 2}, {missing: [yes]}]}
  one_or_set:    {from: [maybe_one, maybe_set]}

  # A sparse record knows its copies by their content, or else by control number, title and author.
  control_number: {from: id, normalize: [local_id]}
  title_or_1:    {from: title_words, normalize: [{default: 1}]}
  author_or_1:   {from: author, normalize: [{default: 1}]}
  same_number:   {join: [sparse, control_number, title_or_1, author_or_1]}
  same_content:  {join: [sparse, fingerprint]}
  copy:          {from: [same_content, same_number]}

  edition_number: {from: edition, normalize: [letters, fold, edition]}
  edition_or_1:  {from: edition_number, normalize: [{default: 1}]}
  numbered:      {from: edition_number, normalize: [{missing: [revised]}, present]}
  edition_words: {from: edition, normalize: [letters, fold, edition_words]}
  worded:        {from: edition_words, normalize: [present]}
  edition_spelling: {join: [worded, edition], normalize: [letters, fold, squeeze, umlauts]}
  variant:       {from: edition, normalize: [letters, fold, edition_variant, {default: 1}]}
  version:       {join: [edition_or_1, variant]}
  format:        {from: format, normalize: [fold, platform]}
  has_format:    {from: format, normalize: [present]}
  issued_as:     {join: [carrier, one_or_set], normalize: [squeeze]}
  medium:        {join: [issued_as, format]}
  type:          {from: type, normalize: [{default: 1}]}
  long_type:     {join: [long_title, type]}
  serial:        {from: level, normalize: [{missing: [a, b, c, d, m]}]}

  # Fields that hardly ever occur in one record share a comparison.
  designation:   {from: [meeting, host_part, work_number], normalize: [signs, letters, fold, designation]}
  venue:         {from: meeting, normalize: [venue, letters, fold, city, publisher]}
  edition_or_venue: {from: [edition_words, edition_spelling, venue]}
  scale:         {from: scale, normalize: [letters, fold, thousands, numbers]}
  numbering:     {from: [designation, scale]}
  performers:    {from: performers, normalize: [proper_names]}
  performers_or_host: {from: [performers, host_title], normalize: [letters, fold, publisher]}
  work:          {from: uniform_title, normalize: [letters, fold, publisher]}
  report_number: {from: report_number, normalize: [fold, squeeze]}
  issue_number:  {from: publisher_number, normalize: [fold, squeeze, numbers]}
  report:        {from: [report_number, issue_number]}
  issn:          {from: issn, normalize: [issn]}
  barcode:       {from: barcode, normalize: [fold, squeeze, numbers]}
  issn_or_barcode: {from: [issn, barcode]}

  series_number: {from: series_number, normalize: [fold, numerals, numbers]}
  document:      {from: document_number, normalize: [fold, squeeze]}
  oclc:          {from: [oclc, oclc_former], normalize: [oclc]}
  isbn:          {from: isbn, normalize: [isbn]}
  lccn:          {from: lccn, normalize: [lccn]}

# Two records are compared if they agree on all the fields of any one line. "optional" means that
# a catalogue may give a rule no keys, so that this is worth no warning.
blocking:
  - optional: [oclc]
  - optional: [isbn]
  - optional: [issn_or_barcode]
  - optional: [lccn]
  - optional: [title_key, year]
  - optional: [title_key, pages]
  - optional: [title_key, surname, no_pages]
  - optional: [name_key, year, length]
  - optional: [copy]

prior: -48
threshold: 0

entities:
  apart_below: -60      # a veto also holds through third records

compare:
  - field: title_words
    levels:
      - {exact: true, weight: 11}
      - {field: spelling, exact: true, weight: 11}
      - {field: clauses, first_words: true, weight: 11}       # one record leaves out the subtitle
      - {field: outline, exact: true, weight: 0}              # slips within long words
      - {levenshtein: 1, weight: -18}                         # "bats" and "cats"
      - {field: wordy_title, levenshtein: 12, weight: -3}     # a word or two of many
      - {levenshtein: 12, weight: -18}                        # "Virginia" and "Virginia Beach"
      - {first_words: true, weight: 11}
      - {token_overlap: 1, weight: -1}                        # one record has many more words
      - {field: outline, first_words: true, weight: 0}        # a slip, and no subtitle
      - {field: wordy_title, token_overlap: 0.7, weight: -3}
      - {field: main_title, levenshtein: 1, weight: -18}      # another subtitle needs identifiers
    else: -300
  - field: full                                               # full records copy a title word for word
    levels:
      - {field: clauses, first_words: true, weight: -2}
      - {field: spelling, exact: true, weight: -2}
      - {field: title_words, levenshtein: 1, weight: -2}
      - {field: title_words, levenshtein: 12, weight: -18}
      - {field: title_words, token_overlap: 1, weight: -15}
    else: -18
  - field: title_names                                        # "Harlow County" and "Hardin County"
    levels:
      - {token_overlap: 1, weight: 0}
      - {field: title_words, token_overlap: 1, weight: 0}
      - {field: spelling, levenshtein: 1, weight: 0}
    else: -39
  - field: own_script                                         # other characters, romanized alike
    levels:
      - {token_overlap: 1, weight: 0}
    else: -60
  - field: spelling                                           # agencies' short reports often start alike
    levels:
      - {exact: true, weight: 0}
      - {field: person, exact: true, weight: 0}
      - {field: many_pages, within: 10, weight: 0}
      - {field: title_words, first_words: true, weight: -11}
    else: -2
  - field: title_numbers                                      # "S. 501" is not "S. 502"
    levels:
      - {token_overlap: 1, weight: 0}
      - {field: same_title, exact: true, weight: 0}           # "1,000" is "1000", but "3.1" is not "31"
    else: -300
  - field: part
    levels:
      - {field: numbered_part, token_overlap: 1, weight: 0}   # "Band 2" is "vol. 2", but not "Heft 2"
      - {field: same_part, exact: true, weight: 0}
      - {field: has_part, exact: true, weight: -300}
      - {field: same_title, exact: true, weight: 0}           # one record has the part in its title
      - {field: part_pages, exact: true, weight: 0}           # only one record names a first part
    else: -300
  - field: names
    levels:
      - {field: person, exact: true, weight: 11}
      - {field: namesake, exact: true, weight: -13}           # one surname, another forename
      - {token_overlap: 0.6, weight: 11}
      - {field: full, exact: true, weight: -18}
      - {field: long_title, exact: true, weight: -2}
    else: -34
  - field: body
    levels:
      - {token_jaccard: 1, weight: 0}
      - {field: serial, exact: true, weight: -70}             # sibling agencies
      - {first_words: true, weight: -2}                       # a body and its subunit
      - {field: full, exact: true, weight: -50}
      - {field: longer_title, exact: true, weight: 0}         # older headings vary, and this is no "Annual report"
    else: -29
  - field: year
    levels:
      - {within: 0, weight: 22}
      - {field: serial, exact: true, weight: 4}               # libraries date a serial from their own first issue
      - {within: 1, weight: 4}
    else: -300
  - field: type                                               # which record it is, or which kind: text, music, map and so on
    levels:
      - {field: copy, exact: true, weight: 50}
      - {field: oclc, exact: true, weight: 42}                # merges retire numbers, so different ones prove nothing
      - {field: undated, exact: true, weight: 14}
      - {field: long_type, exact: true, weight: 5}            # both say more than "Collected works"
      - {exact: true, weight: 0}
    else: -9
  - field: evidence                                           # both say more than title, author and year
    levels:
      - {field: volumes, exact: true, weight: 22}
      - {field: one_volume, exact: true, weight: 13}
      - {field: volumes, within: 2, weight: 8}
      - {field: counted, exact: true, weight: -5}             # a set and a single volume
      - {exact: true, weight: 11}
  - field: publisher
    levels:
      - {token_overlap: 0.5, weight: 3}
      - {field: place, exact: true, weight: -13}
      - {field: oclc, exact: true, weight: -8}
      - {field: pagination, exact: true, weight: -24}         # one printing, sold by two firms
    else: -300
  - field: pages
    levels:
      - {field: full_pages, exact: true, weight: 11}
      - {field: pagination, exact: true, weight: 32}          # two counts agree, which outweighs a card's slips
      - {within: 0, weight: 11}
      - {within: 10, weight: -4}
      - {field: full, exact: true, weight: -38}
      - {field: many_pages, within: 50, weight: -13}
    else: -38
  - field: version
    levels:
      - {exact: true, weight: 0}
      - {field: edition_or_1, exact: true, weight: -70}       # a teacher's edition and the plain one
      - {field: numbered, exact: true, weight: -300}
      - {field: full, exact: true, weight: -35}               # a full record that states no edition is the first
      - {field: variant, exact: true, weight: -5}
    else: -70
  - field: edition_or_venue                                   # "Northeast ed." and "Southwest ed."; Oslo and Lima
    levels:
      - {token_overlap: 1, weight: 0}
    else: -300
  - field: issued_as                                          # print, microform and online; a set and its volume
    levels:
      - {field: medium, token_overlap: 1, weight: 0}
      - {field: has_format, exact: true, weight: -300}        # film and fiche, score and parts, two consoles
      - {exact: true, weight: 0}
    else: -300
  - field: numbering                                          # meeting, host issue, opus and key, or map scale
    levels:
      - {token_overlap: 1, weight: 0}
    else: -300
  - field: performers_or_host
    levels:
      - {token_overlap: 1, weight: 0}
    else: -50
  - field: work
    levels:
      - {token_overlap: 1, weight: 0}
    else: -45
  - field: series_number
    levels:
      - {token_overlap: 1, weight: 0}
    else: -22
  - field: document
    levels:
      - {exact: true, weight: 0}
    else: -90
  - field: report
    levels:
      - {exact: true, weight: 0}
    else: -50
  - field: language
    levels:
      - {exact: true, weight: 0}
      - {field: full, exact: true, weight: -300}
      - {field: old_original, exact: true, weight: -14}       # old records often say English by default
    else: -300
  - field: isbn
    levels:
      - {exact: true, weight: 20}
    else: -23
  - field: issn_or_barcode
    levels:
      - {exact: true, weight: 19}
    else: -24
  - field: lccn
    levels:
      - {exact: true, weight: 24}
    else: -14
