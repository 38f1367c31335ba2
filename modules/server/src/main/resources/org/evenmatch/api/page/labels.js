// A cataloguer's words for the fields that a MARC load makes, and for MARC tags.

const byEach = (groups) => new Map(Object.entries(groups).flatMap(([label, names]) => names.split(" ").map((name) => [name, label])));

const FIELDS = byEach({
  title: "title title_main",
  "title in the original script": "title_original",
  part: "title_part",
  "work number or key": "work_number",
  "original language": "translation",
  "host item": "host_title host_part",
  author: "author names names_original responsibility",
  place: "place place_original",
  publisher: "publisher publisher_original",
  date: "year date",
  "series numbering": "series_number",
  "OCLC number": "oclc oclc_former",
  DOI: "doi",
  LCCN: "lccn",
  ISBN: "isbn",
  ISSN: "issn",
  "government document number": "document_number",
  "type of material": "type",
  "bibliographic level": "level",
  "multipart level": "multipart",
  "level of cataloguing": "description",
  "brief description": "fingerprint",
  "control number": "id",
});

const TAGS = byEach({
  Leader: "LDR", "Control number": "001", "Number's agency": "003", "Last change": "005", "Coded data": "006 007 008",
  LCCN: "010", "Former OCLC numbers": "019", ISBN: "020", ISSN: "022", "Standard number": "024",
  "Report number": "027 088", "Publisher number": "028", "Coded map data": "034", "System number": "035",
  Acquisition: "037", "Cataloguing source": "040", Language: "041", Authentication: "042", Area: "043 052",
  Classification: "050 060 070 080 082 084 090 092 099", "Item number": "074", "Document number": "086",
  "Main entry": "100 110 111", "Uniform title": "130 240", Title: "245", "Other title": "210 222 246 247",
  Edition: "250", Scale: "255", Publication: "260 264", Extent: "300", Frequency: "310 321", Content: "336",
  Media: "337", Carrier: "338", Numbering: "362", Series: "440 490 800 810 811 830", Contents: "505", Summary: "520",
  Reproduction: "533", Genre: "655", "Added entry": "700 710 711 730 740", "Host item": "773", "Other form": "776",
  "Earlier title": "780", "Later title": "785", Holdings: "049 852 866", Link: "856", "Other script": "880",
});
const BLOCKS = byEach({ Note: "5", Subject: "6", "Related item": "7", Local: "9" });
const CODES = new Map([
  ["type", byEach({
    text: "a", "manuscript text": "t", score: "c", "manuscript score": "d", map: "e", "manuscript map": "f", "film or slides": "g",
    "spoken recording": "i", "music recording": "j", picture: "k", "computer file": "m", kit: "o", "mixed materials": "p", object: "r",
  })],
  ["level", byEach({
    "part of a monograph": "a", "part of a serial": "b", collection: "c", subunit: "d", "integrating resource": "i", monograph: "m", serial: "s",
  })],
]);

/** Every MARC load gives each record these fields. */
export const areMarc = (names) => ["fingerprint", "description"].every((name) => names.includes(name));
export const isMarc = (record) => areMarc([...record.fields.keys()]);

/** A value of a MARC load's field, with the leader's codes in words. A fingerprint means nothing to a person. */
export const valueLabel = (name, value) => (name === "fingerprint" ? "" : (CODES.get(name)?.get(value) ?? value));

/** A table's field keeps its own name. */
export const fieldLabel = (name, marc) => (marc && FIELDS.get(name)) || name.replaceAll("_", " ");
export const tagLabel = (tag) => TAGS.get(tag) ?? BLOCKS.get(tag[0]) ?? "";
