package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.Attributes;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

class MarcXmlTest {
  private static final String OAI = "http://www.openarchives.org/OAI/2.0/";
  private static final String SLIM = "http://www.loc.gov/MARC21/slim";

  private static String record(String namespace, char type, String id, String title) {
    return """
        <record xmlns='%s'><leader>00000n%sm a2200000 a 4500</leader>
        <controlfield tag='001'>%s</controlfield>
        <datafield tag='245'><subfield code='a'>%s</subfield></datafield></record>"""
        .formatted(namespace, type, id, title);
  }

  private static String record(String id, String title) {
    return record(SLIM, 'a', id, title);
  }

  private static String live(String identifier, char type, String id) {
    return "<record><header><identifier>%s</identifier></header><metadata>%s</metadata></record>"
        .formatted(identifier, record(SLIM, type, id, "T"));
  }

  private static String deleted(String identifier, String metadata) {
    return "<record><header status='deleted'><identifier>%s</identifier></header>%s</record>"
        .formatted(identifier, metadata);
  }

  private static Loaded load(String namespace, String... records) throws IOException {
    String xml = "<all xmlns='" + namespace + "'>" + String.join("\n", records) + "</all>";
    return Loaded.withRejects("a.xml", xml.getBytes(UTF_8), "source", "s");
  }

  @ParameterizedTest
  @ValueSource(strings = {OAI, "http://www.openarchives.org/OAI/2.0", ""})
  void onlyTheDeletionOfABookDeletesOne(String namespace) throws IOException {
    Loaded loaded =
        load(
            namespace,
            live("oai:a:BIB-1", 'a', "1"),
            live("oai:a:MAP-3", 'e', "3"),
            live("oai:a:AUT-2", 'z', "2"),
            deleted("oai:a:AUT-5", ""),
            deleted("oai:a:BIB-6", ""),
            deleted("oai:a:BIB-7", "<metadata>" + record("7", "T") + "</metadata>"));
    assertThat(loaded.ids()).containsExactly("s:1", "s:3", "s:6", "s:7");
    assertThat(loaded.rows()).endsWith("s:6 deleted", "s:7 deleted");
    assertThat(loaded.rejects).hasSize(2).last().asString().contains("AUT-5");
  }

  @Test
  void markupInAValueKeepsItsText() throws IOException {
    assertThat(load(SLIM, record("1", "On <i>Homo <b>erectus</b></i><br/>in Java")).rows())
        .isEqualTo(load(SLIM, record("1", "On Homo erectus in Java")).rows());
  }

  @Test
  void everyRecordIsReadOrRejected() throws IOException {
    Loaded loaded =
        load(
            "",
            record("http://www.loc.gov/MARC/slim", 'a', "1", "T"),
            record("urn:other", 'a', "2", "T"),
            record("3", "T").replace("</record>", record("4", "T") + "</record>"),
            record("5", "T<subfield code='b'>U</subfield>"),
            record("6", "T").replace(" code='a'", ""),
            record("7", "T").replaceAll("</?subfield[^>]*>", ""),
            record("8", "T").replace("record", "Record"),
            "<record xmlns='http://www.loc.gov/zing/srw/'><recordData>text</recordData></record>");
    assertThat(loaded.ids()).containsExactly("s:1", "s:2", "s:4", "s:3");
    assertThat(loaded.rejects).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "utf8", "windows-1252", "Shift_JIS"})
  void bytesThatDoNotFitMakeTheirRecordUnreadable(String encoding) throws IOException {
    String xml =
        "<?xml version='1.0' encoding='%s'?><collection>%s%s</collection>"
            .formatted(encoding, record("1", "a\u0081 b"), record("2", "T"));
    Loaded loaded = Loaded.withRejects("a.xml", xml.getBytes(ISO_8859_1), "source", "s");
    assertThat(loaded.ids()).containsExactly("s:2");
    assertThat(loaded.rejects).singleElement().asString().contains("not valid text");
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-16, UTF-16, ",
    "UTF-16LE, UTF-16, ",
    "ISO-8859-1, ISO-8859-1, ",
    "ISO-8859-1, UTF-8, latin1",
    "UTF-16, UTF-16, latin1"
  })
  void theMarkTheOptionOrTheDeclarationNamesTheEncoding(String real, String declared, String option)
      throws IOException {
    String xml = "<?xml version='1.0' encoding='" + declared + "'?>" + record("1", "Bär");
    assertThat(
            Loaded.records(
                "a.xml", xml.getBytes(Charset.forName(real)), "source", "s", "encoding", option))
        .isEqualTo(load("", record("1", "Bär")).rows());
  }

  @Test
  void aChangeOfParserChangesNothing() throws IOException {
    Random random = new Random(1);
    String[] odd = {
      "<a/>",
      "<a b='>'></a\n>",
      "<!-- </record> -->",
      "<![CDATA[</a>]]>",
      "\r\n",
      "<?p ?>",
      "𠮟&amp;"
    };
    for (int round = 0; round < 100; round++) {
      StringBuilder xml = new StringBuilder("<?xml version='1." + round % 2 + "'?>");
      xml.append("<o:all xmlns:o='urn:a&amp;&#10;é' xmlns='" + OAI + "'>");
      for (int id = 0; id < 10; id++) {
        xml.append(
                random.nextBoolean()
                    ? live("i" + id, "aaz".charAt(id % 3), "" + id)
                    : record("" + id, "A" + odd[random.nextInt(odd.length)] + "B"))
            .append(odd[random.nextInt(odd.length)]);
      }
      byte[] file = xml.append(round % 10 == 0 ? "</all>" : "</o:all>").toString().getBytes(UTF_8);
      assertThat(read(file, random.nextInt(400)))
          .isEqualTo(read(file, Integer.MAX_VALUE))
          .isNotEmpty();
    }
  }

  private static List<String> read(byte[] file, int stretch) throws IOException {
    Loaded loaded = new Loaded(true);
    ChunkBuilder records = new ChunkBuilder("a", ReadOptions.DEFAULT, loaded, ReaderState.START);
    try {
      new MarcXmlReader(records, new MarcRecords(records, ReadOptions.DEFAULT), ReadOptions.DEFAULT)
          .read(new ByteArrayInputStream(file), null, stretch);
    } catch (Failure failure) {
      loaded.rejects.add(failure.getMessage());
    }
    records.finish();
    loaded.rejects.addAll(loaded.rows());
    return loaded.rejects;
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.0", "1.1"})
  void cdataMayEndInBrackets(String version) throws IOException {
    List<String> titles = List.of("[1999]", "[[a]]", "b]]]", "]>c", "d");
    StringBuilder plain = new StringBuilder("<all>");
    StringBuilder cdata = new StringBuilder("<?xml version='" + version + "'?><all>");
    for (int id = 0; id < titles.size(); id++) {
      plain.append(record("" + id, titles.get(id)));
      cdata.append(record("" + id, "<![CDATA[" + titles.get(id) + "]]>"));
    }

    assertThat(read((cdata + "</all>").getBytes(UTF_8), Integer.MAX_VALUE))
        .hasSameSizeAs(titles)
        .isEqualTo(read((plain + "</all>").getBytes(UTF_8), Integer.MAX_VALUE));
  }

  @Test
  void everyParserOfAFileKnowsTheCharactersOfXml11() throws IOException {
    String records = record("1", "A&#1;B") + "\n" + record("2", "C&#1;D");
    String xml = "<?xml version='1.1'?><all>" + records + "</all>";

    assertThat(read(xml.replace('\n', '\u0085').getBytes(UTF_8), 0))
        .hasSize(2)
        .isEqualTo(read(xml.getBytes(UTF_8), Integer.MAX_VALUE));
  }

  @Test
  void aBareControlCharacterInXml11IsAFaultOfTheInput() throws IOException {
    String xml = "<?xml version='1.1'?><all>" + record("1", "\u0098The") + "</all>";

    assertThat(read(xml.getBytes(UTF_8), Integer.MAX_VALUE))
        .singleElement()
        .asString()
        .contains("not well-formed", "0x98");
  }

  @Test
  void namesThatWereMetLongAgoAreForgotten() throws IOException, SAXException {
    String xml =
        IntStream.range(0, 100_000)
            .mapToObj(i -> "<n%d:a xmlns:n%d='urn:a'/>".formatted(i, i))
            .collect(Collectors.joining("", "<all>", "<last/></all>"));
    List<WeakReference<String>> names = new ArrayList<>();
    AtomicBoolean forgotten = new AtomicBoolean();
    DefaultHandler handler =
        new DefaultHandler() {
          @Override
          public void startElement(String uri, String name, String qualified, Attributes all) {
            if (name.equals("last")) {
              System.gc();
              forgotten.set(names.get(1000).refersTo(null));
            }
            names.add(new WeakReference<>(qualified));
          }
        };
    new XmlDocument(
            new XmlSource(
                new ByteArrayInputStream(xml.getBytes(UTF_8)), null, MarcXmlReader.STRETCH),
            handler)
        .parse();
    assertThat(names).hasSize(100_002);
    assertThat(forgotten).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "ISO-10646-UCS-4,UTF-32BE",
    "ISO-10646-UCS-4,UTF-32LE",
    "UCS-4,X-UTF-32LE-BOM",
    "ISO-10646-UCS-2,UTF-16LE",
    "UTF-16,UTF-16"
  })
  void wideTextIsReadUnderAnyName(String name, String charset) throws IOException {
    byte[] clean = MarcSamples.xml(MarcSamples.book("1", "245 10$aŁódź"));
    String wide = new String(clean, StandardCharsets.UTF_8).replace("UTF-8", name);
    assertThat(Loaded.records("a.xml", wide.getBytes(Charset.forName(charset)), "source", "s"))
        .isEqualTo(Loaded.records("a.xml", clean, "source", "s"));
  }

  @Test
  void aSecondLeaderNeverMakesHoldingsOfARecord() throws IOException {
    String held =
        """
        <leader>00000ny  a2200000   4500</leader>
        <datafield tag='020'><subfield code='a'>9780000000002</subfield></datafield>""";
    String book = record("1", "T");
    String wrapped = "<holdings xmlns='urn:local'>" + held + "</holdings>";
    Loaded nested = load("", book.replace("<datafield", wrapped + "<datafield"));
    assertThat(nested.rows()).isEqualTo(load("", book).rows());
    assertThat(nested.rejects).isEmpty();
    assertThat(load("", book.replace("</record>", held + "</record>")).rejects)
        .singleElement()
        .asString()
        .contains("two leaders");
  }
}
