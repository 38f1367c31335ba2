# Finds MARC 21 records of the same edition in the same carrier. Edit it freely;
# `evenmatch explain JOB ID1 ID2` shows what each line gave a pair.
#
# A false merge costs more than a missed one. A match needs the title, the year, and the pages or
# the publisher. A shared identifier makes up for gaps, but not for another title, year or carrier.
# A field that either record lacks adds nothing. A weight of -300 is a veto,
# which no sum of the others lifts above apart_below.
dataset: DATASET

# Records loaded before Evenmatch 0.7 lack some of these fields. Load them again for better matches.
optional: [computer_medium, disc_format, document_former, document_scheme, doi, multipart, other_carrier, recording_format]

# One library's freak record must not fail everyone's job. Only the first 100,000 bytes of a field are
# compared, unless it has identifiers. A record keeps 1,000 values of a join and 111,111 keys of a rule.
# A warning counts such records.
oversized: truncate

fields:
  # The title in every script, without articles and small words, and with numbers in digits.
  titles:        {from: [title, title_original], normalize: [scripts, signs]}
  wording:       {from: titles, normalize: [letters, fold, articles]}
  all_words:     {from: wording, normalize: [cardinals, numerals]}
  uncaptioned:   {join: [all_words, has_part], normalize: [captions]}
  keywords:      {from: [all_words, uncaptioned], normalize: [keywords]}
  title_words:   {from: keywords, normalize: [repeats]}     # "Essex, Essex County" is not within "Ashby, Essex County"
  spelling:      {from: all_words, normalize: [squeeze, umlauts]}
  clauses:       {from: titles, normalize: [clauses, letters, fold]}
  outline:       {from: keywords, normalize: [outline]}
  title_key:     {from: keywords, normalize: [{prefix: 20}, squeeze, umlauts, {prefix: 8}]}
  long_title:    {from: keywords, normalize: [{min_length: 22}, present]}
  short_title:   {from: long_title, normalize: &absent [present, {default: 1}, {missing: [yes]}]}
  longer_title:  {from: keywords, normalize: [{min_length: 45}, present]}
  wordy_title:   {from: keywords, normalize: [{min_length: 60}]}
  title_names:   {from: title, normalize: [proper_names, letters, fold, publisher, repeats]}
  digit_groups:  {from: all_words, normalize: [numbers]}
  thousands:     {from: all_words, normalize: [thousands, numbers]}
  title_numbers: {from: [digit_groups, thousands]}
  whole_numbers: {from: thousands, normalize: [{default: 1}]}
  same_title:    {join: [spelling, whole_numbers]}
  main_words:    {from: title_main, normalize: [signs, letters, fold, articles]}
  main_title:    {from: main_words, normalize: [squeeze]}
  own_script:    {from: title_original, normalize: [scripts, han]}
  has_script:    {from: own_script, normalize: [present]}

  # A full record has a title, and was made from the item under modern rules. Others were mostly
  # copied from cards, and are forgiven more slips and gaps.
  full:          {join: [description, title_key], normalize: [{prefix: 4}, {missing: [part]}]}

  part_words:    {from: title_part, normalize: [letters, fold, cardinals, numerals]}
  part:          {from: part_words, normalize: [{default: 1}]}
  has_part:      {from: title_part, normalize: [present]}
  part_number:   {from: part_words, normalize: [numbers]}
  numbered_part: {from: title_part, normalize: [letters, part_names]}
  not_just_1:    {from: part, normalize: [{missing: [1]}, present]}
  unnumbered:    {join: [not_just_1, numbered_part], normalize: *absent}
  named_part:    {join: [unnumbered, part], normalize: [squeeze, umlauts]}
  part_spelling: {join: [has_part, wording], normalize: [squeeze, umlauts]}
  part_wording:  {join: [part_spelling, whole_numbers]}
  same_part:     {from: [named_part, part_wording]}
  part_or_1:     {from: part_number, normalize: [{default: 1}]}
  part_pages:    {join: [part_or_1, pages]}

  person:        {from: [author, names_original], normalize: [scripts, initial, letters, fold, umlauts]}
  spelling_or_person: {from: [spelling, person]}
  surname:       {from: author, normalize: [initial, person, letters, fold]}
  strict:        {from: [full, short_title]}
  namesake:      {join: [strict, surname]}
  names:         {from: [names, names_original, responsibility], normalize: [surname, scripts, letters, fold, keywords]}
  name_key:      {from: names, normalize: [squeeze, {prefix: 12}]}
  body:          {from: corporate_author, normalize: [letters, fold, publisher]}

  publisher:     {from: [publisher, publisher_original], normalize: [scripts, letters, fold, publisher]}
  place:         {from: [place, place_original], normalize: [letters, fold, squeeze, {min_length: 4}, {prefix: 4}, {missing: [plac, sine]}]}

  # The coded year, any Gregorian one in "1380 [2001 or 2002]", and a card's printed year.
  gregorian:     {from: date, normalize: [gregorian]}
  card:          {from: full, normalize: *absent}
  sole_year:     {from: date, normalize: [together, {extract: '^\D{0,3}(\d{4})\D*$'}]}
  card_year:     {join: [card, sole_year]}
  year:          {from: [year, gregorian, card_year], normalize: [year]}
  before_1970:   {from: year, normalize: [{prefix: 3}, {missing: [197, 198, 199, 200, 201, 202, 203, 204]}, present]}

  # "[between 1900 and 1999]" is coded as 1900, so the sheets of a whole map series share that year.
  dates:         {join: [year, date]}
  century:       {from: dates, normalize: [{extract: '^\d\d00 .*\d\d00 ?(?:and|-) ?\d\d99'}, present]}
  sheet:         {join: [century, whole_numbers], normalize: [{default: 1}]}

  extent:        {from: extent, normalize: [unillustrated]}
  pages:         {from: extent, normalize: [pages]}
  many_pages:    {from: pages, normalize: [{min_length: 3}]}
  full_pages:    {join: [full, pages]}
  pagination:    {from: extent, normalize: [pagination]}
  subunits:      {from: extent, normalize: [subunits]}
  volumes:       {from: subunits, normalize: [volumes, {missing: [1]}]}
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

  # A generic title, such as "Soil survey" or a leaflet's "Fishing", starts many other titles.
  # Every other title is closed by a mark, so that it starts none.
  substantial:   {from: [personal, many_pages], normalize: [present]}
  leaflet:       {from: [substantial, long_title], normalize: &not [{default: 1}, {missing: [yes]}]}
  form_last:     {from: main_words, normalize: [generic]}
  census:        {from: main_words, normalize: [{extract: '^(?:\d{4} )?census of \w+(?: and \w+)?(?: \d{4})?$'}]}
  form_title:    {from: [form_last, census]}
  stock_title:   {from: [form_title, leaflet]}
  counted_stock: {join: [stock_title, pages]}
  full_form:     {join: [full, form_title]}
  generic:       {from: [counted_stock, full_form], normalize: [present]}
  specific:      {from: generic, normalize: *not}
  open_title:    {join: [generic, all_words]}
  closed_title:  {join: [described, all_words, described]}
  title_start:   {from: [open_title, closed_title]}
  distinctive:   {from: [specific, substantial], normalize: [present]}
  two_counts:    {join: [distinctive, pagination]}

  # Cards from before 1970 were typed again for the computer, so they have the most slips.
  personal:      {from: surname, normalize: [present]}
  old_personal:  {join: [before_1970, personal]}
  old_outline:   {join: [old_personal, outline]}
  few_volumes:   {from: volumes, normalize: [{extract: '^[234]$'}]}
  bindable:      {from: [pages, few_volumes], normalize: [present]}
  old_bindable:  {join: [before_1970, bindable]}
  old_count:     {join: [before_1970, substantial, pages], normalize: [squeeze]}
  old_main:      {join: [old_count, main_title]}
  old_starts:    {join: [old_count, outline]}
  old_ends:      {join: [old_count, keywords], normalize: [ends]}   # "slt" is a slip for "salt", but "malt" is not
  sure_pages:    {from: [two_counts, old_starts, old_ends], normalize: [repeats]}

  # 1 for one volume and 2 for a set, by a full record's extent or else by the leader. Others get both.
  span:          {from: subunits, normalize: [span]}
  full_span:     {join: [full, span]}
  no_span:       {from: full_span, normalize: *absent}
  coded_span:    {join: [no_span, multipart]}
  surely_set:    {from: [full_span, coded_span], normalize: [{missing: [full one, 1 part]}]}
  surely_one:    {from: [full_span, coded_span], normalize: [{missing: [full set, 1 set]}]}
  maybe_one:     {from: surely_set, normalize: *absent}
  maybe_set:     {from: surely_one, normalize: [present, {default: 2}, {missing: [yes]}]}
  one_or_set:    {from: [maybe_one, maybe_set], normalize: [{default: 2}]}

  # A sparse record knows its copies by control number, title and author, or by their content if
  # that is more than a title and a year.
  control_number: {from: id, normalize: [local_id]}
  title_or_1:    {from: all_words, normalize: [{default: 1}]}
  author_or_1:   {from: author, normalize: [{default: 1}]}
  same_number:   {join: [sparse, control_number, title_or_1, author_or_1]}
  particulars:   {from: [names, evidence, oclc, isbn, issn_or_barcode, lccn, document,
                    report, series_number, numbering, host_title], normalize: [present]}
  same_content:  {join: [sparse, fingerprint, particulars]}
  copy:          {from: [same_content, same_number]}

  edition:       {from: edition, normalize: [letters]}
  plain_edition: {from: edition, normalize: [fold]}
  edition_number: {from: plain_edition, normalize: [edition]}
  edition_or_1:  {from: edition_number, normalize: [{default: 1}]}
  numbered:      {from: edition_number, normalize: [{missing: [revised]}, present]}
  edition_words: {from: edition, normalize: [edition_name]}
  worded:        {from: edition_words, normalize: [present]}
  unworded:      {from: worded, normalize: *absent}
  edition_spelling: {join: [worded, plain_edition], normalize: [squeeze, umlauts]}
  variant:       {from: plain_edition, normalize: [edition_variant, {default: 1}]}
  sure_edition:  {from: [full, numbered], normalize: [present]}
  version:       {join: [edition_or_1, variant]}

  # The carrier, whether the record is for a set or a chapter, and the format. Every medium has the
  # word 1, so one without a format lies within any that has one.
  recording:     {from: recording_format, normalize: [fold, squeeze]}
  format:        {from: [format, recording], normalize: [fold, platform]}
  format_or_1:   {from: format, normalize: [{default: 1}]}
  always_1:      {from: format, normalize: [present, {missing: [yes]}, {default: 1}]}
  disc_or_1:     {from: computer_medium, normalize: [squeeze, {default: 1}]}
  kind_or_1:     {from: disc_format, normalize: [{default: 1}]}
  in_host:       {from: level, normalize: [{missing: [c, d, i, m, s]}, present]}
  component:     {from: in_host, normalize: [{default: 1}]}
  carriers:      {from: [carrier, other_carrier]}
  issued_as:     {join: [carriers, one_or_set, component], normalize: [squeeze]}
  medium:        {join: [issued_as, always_1, format_or_1, disc_or_1, kind_or_1]}

  type:          {from: type, normalize: [{default: 1}]}
  # A long title that two full records give to other numbers of a series is no evidence. Cards often misnumber.
  full_number:   {join: [full, series_number]}
  sure_number:   {from: [long_title, full_number], normalize: [together]}
  long_type:     {join: [long_title, type, sure_number]}
  serial:        {from: level, normalize: [{missing: [a, b, c, d, m]}]}

  # MARC's retired codes stand for their successors. "Several languages" and "no text" name none.
  language:
    from: language
    normalize:
      - replace: {mul: "", zxx: "", scr: scr hrv srp bos cnr, scc: scc srp bos cnr, mol: rum,
          cam: khm, esp: epo, eth: gez, far: fao, fri: fry, gae: gla, gag: glg, gal: orm, gua: grn,
          int: ina, iri: gle, kus: kos, lan: oci, lap: smi, max: glv, mla: mlg, sao: smo, sho: sna,
          snh: sin, sso: sot, swz: ssw, tag: tgl, taj: tgk, tar: tat, tru: chk, tsw: tsn}

  # Fields that hardly ever occur in one record share a comparison.
  session:       {from: meeting, normalize: [letters, fold, meeting]}
  session_pages: {join: [session, pagination, unworded]}
  designation:   {from: [host_part, work_number], normalize: [signs, letters, fold, designation]}
  venue:         {from: meeting, normalize: [venues, letters, fold, city, publisher]}
  edition_or_venue: {from: [edition_words, edition_spelling, venue]}
  scale:         {from: scale, normalize: [scale_units, together]}
  numbering:     {from: [session, designation, scale]}
  performers:    {from: performers, normalize: [proper_names]}
  performers_or_host: {from: [performers, host_title], normalize: [letters, fold, publisher]}
  work:          {from: uniform_title, normalize: [letters, fold, publisher]}
  report_numbers: {from: report_number, normalize: [fold, squeeze, together]}
  issue_number:  {from: publisher_number, normalize: [fold, squeeze, numbers, squeeze, together]}
  report:        {from: [report_numbers, issue_number]}
  issn:          {from: issn, normalize: [issn]}
  barcode:       {from: barcode, normalize: [fold, squeeze, numbers]}
  issn_or_barcode: {from: [issn, barcode]}

  # Taken together, a number that two records share cannot hide one that differs.
  series_number: {from: series_number, normalize: [fold, numerals, numbers, together]}
  document:      {from: [document_number, document_former], normalize: [fold, squeeze]}
  stem:          {from: document_number, normalize: [class_stem]}
  documents:     {from: [document_number, stem], normalize: [fold, squeeze, together]}
  schemes:       {from: [always_1, document_scheme], normalize: [fold, together]}
  oclc:          {from: [oclc, oclc_former], normalize: [oclc]}
  doi:           {from: doi, normalize: [doi]}
  doi_prefix:    {from: doi, normalize: [doi_prefix]}
  article_doi:   {join: [in_host, doi], normalize: [present]}
  doi_scope:     {from: [doi_prefix, article_doi]}
  isbn:          {from: isbn, normalize: [isbn]}
  lccn:          {from: lccn, normalize: [lccn]}

# Two records are compared if they agree on all the fields of any one line. "optional" means that
# a catalogue may give a rule no keys, so that this is worth no warning.
blocking:
  - optional: [oclc]
  - optional: [isbn]
  - optional: [issn_or_barcode]
  - optional: [lccn]
  - optional: [title_key, year, sheet]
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
      - {field: old_main, exact: true, weight: -10}           # old cards abridge a subtitle in many ways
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
      - {field: own_script, token_overlap: 1, weight: 0}
      - {field: has_script, exact: true, weight: -60}         # other characters, romanized alike
      - {token_overlap: 1, weight: 0}
      - {field: title_words, token_overlap: 1, weight: 0}
      - {field: spelling, levenshtein: 1, weight: 0}
      - {field: old_outline, first_words: true, weight: -10}  # a slip in a name
    else: -39
  - field: spelling                                           # agencies' short reports often start alike
    levels:
      - {field: spelling_or_person, exact: true, weight: 0}
      - {field: title_start, first_words: true, weight: -29}  # a generic title alone, and a fuller one
      - {field: many_pages, within: 10, weight: 0}
      - {field: title_words, first_words: true, weight: -11}
      - {field: outline, token_overlap: 1, weight: -2}        # words left out, or slips
    else: -18                                                 # a word replaced
  - field: title_numbers                                      # "S. 501" is not "S. 502"
    levels:
      - {token_overlap: 1, weight: 0}                         # "1,000" is "1000", but "3.1" is not "31"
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
      - {field: doi, exact: true, weight: 50}
      - {field: doi_scope, exact: true, weight: -300}         # a book, unlike an article, may have a DOI from each vendor
      - {field: copy, exact: true, weight: 50}
      - {field: oclc, exact: true, weight: 42}                # merges retire numbers, so different ones prove nothing
      - {field: undated, exact: true, weight: 14}
      - {field: long_type, token_overlap: 1, weight: 5}       # both say more than "Collected works"
      - {exact: true, weight: 0}
    else: -9
  - field: evidence                                           # both say more than title, author and year
    levels:
      - {field: volumes, exact: true, weight: 22}
      - {field: one_volume, exact: true, weight: 13}
      - {field: volumes, within: 2, weight: 8}
      - {field: old_bindable, exact: true, weight: 4}         # small old sets were often bound as one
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
      - {field: sure_pages, token_overlap: 1, weight: 32}     # two counts, or an old book's one if no word is replaced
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
      - {field: sure_edition, exact: true, weight: -35}       # a full record that states no edition is the first
      - {field: variant, exact: true, weight: -5}
    else: -70
  - field: edition_or_venue                                   # "Northeast ed." and "Southwest ed."; Oslo and Lima
    levels:
      - {token_overlap: 1, weight: 0}
      - {field: session_pages, exact: true, weight: -20}      # one meeting, by its town and by its hall
    else: -300
  - field: medium                                             # print and online; a set and its volume; a book and its chapter
    levels:
      - {token_overlap: 1, weight: 0}                         # film and fiche, DVD and 4K, score and parts, two consoles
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
      - {token_overlap: 0.9, weight: 0}                       # a long set's ten or more numbers may have a slip
    else: -22
  - field: documents
    levels:
      - {token_overlap: 1, weight: 0}
      - {field: document, exact: true, weight: -40}           # two reports in one bound volume, or a cancelled number
      - {field: schemes, token_overlap: 1, weight: -90}       # numbers of two schemes say nothing
  - field: report
    levels:
      - {token_overlap: 1, weight: 0}
    else: -50
  - field: language
    levels:
      - {token_overlap: 1, weight: 0}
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
