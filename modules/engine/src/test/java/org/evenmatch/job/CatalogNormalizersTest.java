package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogNormalizersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "isbn | 0-306-40615-2 (pbk.) | 9780306406157",
        "isbn | ISBN-13: 978 0 306 40615 7 | 9780306406157",
        "isbn | 080442957x : 12.50 | 9780804429573",
        "isbn | 0306406152 2 vols | 9780306406157",
        "isbn | 306406152 | 9780306406157",
        "isbn | 0306406153 |",
        "isbn | 0000000000 |",
        "isbn | 9999999999 |",
        "isbn | 978-1-111-11111-3 |",
        "isbn | 123456789X; 0306406152 | 9780306406157",
        "isbn | 0306406152 9780804429573 | 9780306406157 + 9780804429573",
        "isbn | ['0-306-40615-2 (v. 1)', '080442957X'] | 9780306406157 + 9780804429573",
        "isbn | 9780306406157;0306406153;978-0-8044-2957-3 | 9780306406157 + 9780804429573",
        "issn | 0378-5955 (print) | 03785955",
        "issn | 0378-5956 |",
        "oclc | (OCoLC)ocm00012345 | 12345",
        "oclc | on1234567890 | 1234567890",
        "oclc | 000 |",
        "oclc | b1234 |",
        "lccn | 85-2 | 85000002",
        "lccn | n 78890351 /AC/r932 | n78890351",
        "lccn | 2001-1114 | 2001001114",
        "lccn | 2001001114 | 2001001114",
        "lccn | unknown |",
        "doi | https://doi.org/10.5555%2FHR.11. | 10.5555/hr.11",
        "doi | hr.11 |",
        "doi_prefix | doi:10.5555.1/hr/11 | 10.5555.1",
        "scale | Scale [ca. 1:63,360]. 1 in. = 2 miles ; | 1:63360",
        "scale | Maßstab 1 : 25.000 | 1:25000",
        "scale | Scale 1;24 000 at lat. 41°30ʹ | 1:24000",
        "scale | Scale 1:2,400. 200 ft. to 1 in. | 1:2400",
        "scale | Scales 1:500 and 1:1000. Vertical scale 1:50 | 1:500 + 1:1000",
        "scale | Scale 1 in. = approx. 4 statute miles | 1:253440",
        "scale | Four miles to the inch | 1:253440",
        "scale | Half an inch to a mile | 1:126720",
        "scale | 1½ʺ = 1 mi. | 1:42240",
        "scale | 1 1/2 in. = 1,000 ft. | 1:8000",
        "scale | 2,5 cm = 1 km | 1:40000",
        "scale | 1ʺ=200' | 1:2400",
        "scale | Scale [ca. 250,000] | 1:250000",
        "scale | 1 Zoll = 4 Meilen | 1:4",
        "scale | 0 in. = 1/0 miles | 0:1:0",
        "scale | Scale not given. Vertical scale 1:500 |",
        "subunits | 1 online resource (19 volumes). | 19 volumes",
        "subunits | 9 microfiches (2 v. (xii, 800 p.)) | 2 v. (xii, 800 p.)",
        "subunits | 1 online resource (v, 80 pages) | 1 online resource (v, 80 pages)",
        "subunits | 1 online resource (v., 80 pages) | 1 online resource (v., 80 pages)",
        "subunits | 1 online resource (volumes) | volumes",
        "subunits | 2 v. (4 pts.) | 2 v. (4 pts.)",
        "year | [c1987, 1990] | 1987",
        "year | 19uu |",
        "year | 19810309 | 1981",
        "year | 19810309143000 | 1981",
        "year | 09031981 | 1981",
        "year | 19111981 | 1981",
        "year | 19819999 |",
        "year | 9780306406157 |",
        "letters, fold | Mar\u00ADwood Ve\u200Ditch Pe\u200Bll O\uFEFFss | marwood veitch pell oss",
        "letters, fold | Acme™ Cloud℠ № 5 O´Hara | acme cloud no 5 ohara",
        "fold | Acme™ | acmetm",
        "signs, fold | C++, C# and B♭: #1 of 2+2, salt+pepper | cplusplus csharp and bflat 1 of 2 2 salt pepper",
        "fold, umlauts | Über Kueste | uber kuste",
        "fold, cardinals | One hundred and one, twenty-five and two thousand ten | 101 25 and 2010",
        "fold, cardinals | One, two and a hundred and more | 1 2 and a 100 and more",
        "fold, keywords | A sonata in E flat and vitamin A for a child | sonata e flat vitamin a child",
        "fold, outline | Bats in macroeconomics 唐代盐业史 | bat in ma 唐代盐业史",
        "fold, designation | Vol. 8, no. 08 (Jan. 2004) | 8 8' m1 2004 v8 n8",
        "fold, designation | no. 2, op. 12, A major | 2 op12 a major",
        "letters, fold, edition_words | 2nd U.S. ed., rev. and enl., with maps | us",
        "letters, fold, edition_words | September 1979 ed. | sep septe septemb",
        "letters, fold, edition_variant | Annotated instructor's ed. | teachers annotated",
        "letters, fold, edition_variant | Unabridged |",
        "initial | Smith, Émile | Smith, É",
        "initial | Geological Survey |",
        "proper_names | Read by Odo Brindle, piano | Odo Brindle,",
        "year | 9999 |",
        "pages | xii, 310 p., 400 leaves of plates | 310",
        "pages | 4 p. l., [3]-192 p. | 192",
        "pages | 1 online resource (vii, 53 pages) | 53",
        "pages | 12 v. |",
        "pages | v. <1-12> |",
        "pages | xviii, 4l6 p. | 416",
        "pagination | XIV, [2], 310 p., 12 plates | 310 xiv + 310 12",
        "pagination | 2 p. l., 310p. |",
        "local_id | lib:oai:42 | oai:42",
        "local_id | 42 | 42",
        "volumes | 12 volumes (900 p.) | 12",
        "fold, edition | Second edition, revised | 2",
        "fold, edition | 2e éd. | 2",
        "fold, edition | New ed., with 130 illus. | revised",
        "fold, edition | 9th printing |",
        "pages | 32 pages, 96 unnumbered pages of plates | 32",
        "pages | 32 p., [96] folded leaves of col. plates | 32",
        "pages | 312 p. incl. plates | 312",
        "pages | 12 Bde. |",
        "pages | 24 volumes in 12 |",
        "pages | xii, 1,312 p. | 1312",
        "pages | 12,312 p. | 312",
        "fold, thousands | 1:63,360. 1 in. to 2.5 | 163360 1 in to 2 5",
        "part_kinds | Band 4, Heft 7, Theory | volume.issue.4.7 th@0 theo@0 theory@0 + volume.issue.4.7+th@0+theo@0+theory@0",
        "letters, fold | Bjørn & Łódź's Œuvres | bjorn and lodzs oeuvres",
        "fold, articles, keywords, squeeze | The Art of War | artwar",
        "fold, articles, keywords | The | the",
        "fold, numerals | Henry VIII, Part I: the 2nd and third | henry 8 part 1 the 2 and 3",
        "fold, numbers | S. 0501, appendix B | 501 b",
        "fold, publisher | Printed for J. Wiley & Sons, Inc. | wiley",
        "letters, fold, publisher | U.S. Govt. Print. Off. | govern office",
        "letters, fold, publisher | G.P.O. | govern office",
        "letters, fold, publisher | [s.n.] |",
        "surname | Smith, John | Smith",
        "surname | Anonymous. |",
        "person | Geological Survey |",
        "{min_length: 3} | éa |",
        "{min_length: 3} | éab | éab",
        "year, {default: 1} | none | 1",
        "year, {default: 1} | 1999 | 1999"
      })
  void normalizes(String steps, String value, String expected) {
    JobSpec job =
        JobFile.parse(
            "{dataset: d, fields: {v: {from: v, normalize: [" + steps + "]}}, blocking: [[v]]}");
    RecordChunk chunk =
        new RecordChunk(
            Column.of(List.of(List.of("1"))),
            Map.of("v", Column.of(List.of(List.of(value)))),
            new BitSet());
    assertThat(new Preparer(job).prepare(chunk).field("v").texts(0))
        .isEqualTo(expected == null ? List.of() : List.of(expected.split(" \\+ ", -1)));
  }
}
