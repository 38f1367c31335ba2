package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EngineSearchTest {
  @ParameterizedTest
  @CsvSource({"id=north:17, north:17", "id=south:b5, south:b5", "_id=17, south:b5"})
  void aTermNamesAColumnOfTheAnswer(String term, String expected, @TempDir Path folder)
      throws IOException {
    try (Engine engine = Engine.open()) {
      engine.add("north", List.of(Map.of("id", "17", "title", "Emma")));
      Path south = Files.writeString(folder.resolve("south.csv"), "id,barcode,title\n17,b5,Emma\n");
      engine.load(south, new ReadOptions(null, "barcode", "south", null, null, 0));
      engine
          .catalogue()
          .publish(
              engine.run(
                  "{dataset: d, blocking: [[title]], compare: [{field: title, levels: [{exact: true, weight: 1}]}]}"));
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      engine.catalogue().find(List.of(term), null, null, 9, TableFormat.CSV, out);
      assertThat(out.toString(StandardCharsets.UTF_8).lines().skip(1))
          .singleElement()
          .asString()
          .startsWith(expected + ",");
    }
  }

  /** The field and the value that is stored, the term, and whether it finds the record. */
  private static final String SEARCHES =
      """
      oclc | ocm08712629 | oclc=8712629 | yes
      oclc | 8712629 | oclc=(OCoLC)ocm08712629 | yes
      oclc | 08712629 | oclc=OCLC no. 8712629 | yes
      oclc | 08712629 | oclc=https://www.worldcat.org/oclc/8712629 | yes
      oclc | 08712629 | oclc=https://search.worldcat.org/title/8712629 | yes
      oclc | 08712629 | oclc=871262 | no
      oclc_former | ocm00012345 | oclc=12345 | yes
      oclc_number | ocm00012345; ocn123456789 | oclc_number=123456789 | yes
      lccn | 83601923 //r84 | lccn=83-601923 | yes
      lccn | sn 85000002 | lccn=sn85-2 | yes
      lccn | sn 85000002 | lccn=85-2 | no
      lccn | 2001-1234 | lccn=https://lccn.loc.gov/2001001234 | yes
      isbn | 0306406152 (pbk.) | isbn=978-0-306-40615-7 | yes
      isbn | 9780306406157 | isbn=ISBN 0 306 40615 2 | yes
      isbn | 0306406159 (pbk.) | isbn=0-306-40615-9 | yes
      isbn13 | 978-0-306-40615-7 | isbn13=0306406152 | yes
      issn | 0378-5955 | issn=03785955 | yes
      issn | 2434561X | issn=ISSN 2434-561x | yes
      issn | 0378-5955 | issn=3785955 | yes
      doi | 10.5555/AB.1 | doi=https://doi.org/10.5555%2Fab.1?via=x | yes
      doi | 10.5555/1.23 | doi=10.5555/12.3 | no
      barcode | 012345678905 | barcode=0 012345 678905 | yes
      report_number | EPA 600/2-80 | report_number=EPA600280 | yes
      document_number | A 13.28:F 61 | document_number=A13.28:F61 | yes
      document_number | A 13.28:F 61 | document_number=A132.8:F61 | no
      author | Kolʹtsevich-Hale | author=Kol'tsevich | yes
      author | Melʹnikovich | author=melnikovich | yes
      author | Müller | author=mueller | yes
      author | Mueller | author=MÜLLER | yes
      author | O Brien | author=O'Brien | yes
      author | Ŋɔ Ǿrsted | author=orsted | yes
      title | Tromsø, Łódź, Straße, Kıyıda | title=tromso lodz strasse kiyida | yes
      title | Tromso | title=Tromsø | yes
      title | Mediæval œuvres | title=mediaeval oeuvres | yes
      title | Azərbaycan | title=azerbaycan | yes
      title | AZƏRBAYCAN | title=azarbaycan | yes
      title | Azärbaycan | title=Azərbaycan | yes
      title | Kɔkɔ Eʋe Aɣa Maʔya Ʒu | title=koko eve aga maya zu | yes
      title | Ɗan Hausa | title=dan | yes
      title | Salt & cedar | title=salt and cedar | yes
      title | Salt, cedar | title=salt & cedar | yes
      title | Salt, cedar | title=salt and cedar | no
      title | The miller's tale | title=millers | yes
      title | Lʼhistoire | title=histoire | yes
      title | U.S. on-line, 20,000 | title=us online 20000 | yes
      title | US online | title=U.S. on-line | yes
      title | Part 3.1 | title=31 | no
      title | Mills | title=mill | no
      title | 日本の農村社会の歴史 | title=農村 | yes
      title | 日本の農村社会の歴史 | title=史 日本 | yes
      title | 日本の農村社会の歴史 | title=村農 | no
      title | コンピューター入門 | title=ｺﾝﾋﾟｭｰﾀｰ | yes
      title | 2008年中国GDP报告 | title=gdp 2008 中國 | yes
      title | 한국 현대 시의 이해 | title=한국현대시 | yes
      title | ประวัติศาสตร์ไทยสมัยใหม่ | title=ไทย | yes
      title | 水利用利水利 | title=用利用 | no
      title | שָׁלוֹם | title=שלום | yes
      title | تاریخ ایران | title=تاريخ | yes
      title_original | 江南水利史研究 | title=水利 | yes
      names_original | 林默 | author=林 | yes
      publisher_original | 學海書局 | publisher_original=学海书局 | yes
      publisher | 學海書局 | publisher_original=学海书局 | no
      """;

  /** Each record has a segment of its own, so that the index must know its words too. */
  @Test
  void aSearchFindsAnySpelling() throws IOException {
    List<String[]> searches = SEARCHES.lines().map(line -> line.split(" \\| ", -1)).toList();
    try (Engine engine = Engine.open()) {
      for (int at = 0; at < searches.size(); at++) {
        engine.add("s" + at, List.of(Map.of("id", "1", searches.get(at)[0], searches.get(at)[1])));
      }
      engine.catalogue().publish(engine.run("{dataset: d, blocking: [[id]]}"));
      SoftAssertions softly = new SoftAssertions();
      for (int at = 0; at < searches.size(); at++) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        engine.catalogue().find(List.of(searches.get(at)[2]), null, null, 99, TableFormat.CSV, out);
        softly
            .assertThat(out.toString(StandardCharsets.UTF_8).contains("\ns" + at + ":1,"))
            .as("%s", List.of(searches.get(at)))
            .isEqualTo(searches.get(at)[3].equals("yes"));
      }
      softly.assertAll();
    }
  }
}
