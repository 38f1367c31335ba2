package org.evenmatch.format.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.Loaded.records;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.evenmatch.base.Failure;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableReaderTest {
  private static final List<String> CLEAN =
      List.of("1 pub_year=[007] title=[Café, the]", "#2 title=[ B ]");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,title,pub_year\n1,\"Café, the\",007\n#2, B ,\u00A0\n",
        "id;title;pub_year\r\n1;Café, the;007\r\n#2; B ;",
        "\"id\";\"title\";\"pub_year\"\r1;\"Café, the\";007\r#2; B ;\r",
        "id\ttitle\tpub_year\n1\tCafé, the\t007\n#2\t B \t\n",
        "\uFEFF ID , Title,Pub Year\n1,\"Café, the\",007\n#2, B ,\n",
        "\n,,\nid,title,pub_year,\n\n1,\"Café, the\",007,\n,,,\n  \n#2, B ,,\n,,\n"
      })
  void savedFormsGiveTheCleanResult(String text) throws IOException {
    assertThat(records("a.csv", text)).isEqualTo(CLEAN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE"})
  void aByteOrderMarkNamesTheEncoding(String encoding) throws IOException {
    assertThat(records("a.tsv", "\uFEFFid\tt\n1\té𝄞\n".getBytes(Charset.forName(encoding))))
        .containsExactly("1 t=[é𝄞]");
  }

  @Test
  void otherEncodingsMustBeNamed() throws IOException {
    byte[] latin1 = "id,t\n1,a\n2,é\n".getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> records("a.csv", latin1))
        .hasMessageContainingAll("a.csv, line 3", "--encoding");
    assertThat(records("a.csv", latin1, "encoding", "latin-1")).contains("2 t=[é]");
    assertThatThrownBy(() -> records("a.csv", "id,t\n1,a\n".getBytes(StandardCharsets.UTF_16LE)))
        .hasMessageContaining("--encoding utf-16le");
  }

  @Test
  void aTitleRowNamesTheOptionThatSkipsIt() throws IOException {
    String text = "Our \"holdings\r\n\r\nid;t\r\n1;a\r\n;b\r\n";
    assertThatThrownBy(() -> records("a.csv", text)).hasMessageContaining("--skip-rows 2");
    Loaded loaded = Loaded.withRejects("a.csv", text.getBytes(UTF_8), "skip_rows", "2");
    assertThat(loaded.rows()).containsExactly("1 t=[a]");
    assertThat(loaded.rejects).singleElement().asString().contains("line 5", "no id");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id,t/1,a/2,\"b/3,c/ | line 3: an unclosed quote",
        "id,t/1,\"a/2,\"b\"/ | line 2: text follows a closing quote",
        "id,t/1,\"a/b\"/2,b,c/ | line 4: the row has 3 values but the header has 2",
        "id,t/1/ | line 2: the row has 1 values",
        "id,t,T/ | line 1: the header has two columns named 't'",
        "key;t/1;a/ | among [key, t]; name the id column with --id",
        "// | the file has no header"
      })
  void faultsNameTheirLineAndCause(String text, String message) {
    assertThatThrownBy(() -> records("a.csv", text.replace('/', '\n')))
        .isInstanceOf(Failure.class)
        .hasMessageContaining(message);
  }

  @Test
  void aTitleRowIsNamedWhereATableNeedsNoIds(@TempDir Path temp) {
    RecordSink sink =
        new RecordSink() {
          @Override
          public void accept(RecordChunk chunk) {}

          @Override
          public boolean needsIds() {
            return false;
          }
        };
    InputStream table = new ByteArrayInputStream("Orders\nt,y\na,1990\n".getBytes(UTF_8));
    assertThatThrownBy(() -> RecordFiles.read("a.csv", table, Loaded.options(), temp, sink))
        .hasMessageContaining("--skip-rows");
  }

  @Test
  void aNamedIdColumnGetsTheSourceAndStaysAField() throws IOException {
    assertThat(records("a.csv", "Key,id\n1,x\n", "id", "key", "source", "north"))
        .containsExactly("north:1 id=[x] key=[1]");
  }

  @Test
  void plainTsvKeepsQuotes() throws IOException {
    String text = "id\tt\n1\t\"Hamlet\" revisited\n";
    assertThatThrownBy(() -> records("a.tsv", text)).hasMessageContaining("--format plain-tsv");
    assertThat(records("a.tsv", text, "format", "plain-tsv"))
        .containsExactly("1 t=[\"Hamlet\" revisited]");
  }

  @Test
  void quotesAreTextOnlyIfTheFormatSaysSo() throws IOException {
    String text =
        "id\tt\ty\n1\t\"Ahoy, said\t1990\n\n2\tb\t2004\r\n3\tc\tOn 7\"\n4\td\t\"x\n5\te\"\t\n";
    assertThatThrownBy(() -> Loaded.withRejects("a.tsv", text.getBytes(UTF_8)))
        .hasMessageContaining("--format plain-tsv");
    assertThat(records("a.tsv", text, "format", "plain-tsv")).hasSize(5);
  }

  @Test
  void aQuotedValueMayHoldLinesAndDelimiters() throws IOException {
    assertThat(records("a.tsv", "id\tt\ty\n1\t\"a\nb\"\tc\n2\td\t\"e\n\tf \"\"g\"\"\"\n"))
        .containsExactly("1 t=[a\nb] y=[c]", "2 t=[d] y=[e\n\tf \"g\"]");
    assertThat(records("a.csv", "id,t,y\n1,\"High St, Ely, Cambs\nUK\",c\n")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,t,y/2,b,",
        "ID,T,Y/2,b,",
        "\uFEFFid,t,y/2,b,",
        "\uFEFF\"id\",\"t\",\"y\"/2,b,",
        "t,id/b,2",
        "id,y,t,new/2,,b,"
      })
  void joinedFilesGiveTheirRecords(String second) throws IOException {
    assertThat(records("a.csv", "id,t,y\n1,t,y\n" + second.replace('/', '\n')))
        .containsExactly("1 t=[t] y=[y]", "2 t=[b]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16"})
  void aSecondHeaderIsNeverARecord(String encoding) throws IOException {
    Charset charset = Charset.forName(encoding);
    for (String second :
        List.of(" y ,ID , t/9,2,b", ",id,t/0,2,b", "n,t,y,id/9,b,9,2", "y,\u00A0id,t/9,2,b")) {

      byte[] file = ("id, t, y\n1,a,9\n" + second.replace('/', '\n')).getBytes(charset);
      assertThat(Loaded.withRejects("a.csv", file).ids()).as(second).containsExactly("1", "2");
    }
    assertThatThrownBy(
            () -> Loaded.withRejects("a.csv", "id,t,y\n1,a,9\nshelf,id,t\n1,2,b".getBytes(charset)))
        .hasMessageContaining("line 3: the row could be a record, or a second header");
    assertThat(
            Loaded.withRejects("a.csv", "name,id,label\nname,2,ID\na,3,b".getBytes(charset)).ids())
        .containsExactly("2", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ID,Country,Indonesia", "id,level,name"})
  void aRowOfKnownNamesAndANewOneIsInDoubt(String row) {
    assertThatThrownBy(
            () -> records("a.csv", "id,level,country\nHU,Country,Hungary\n" + row + "\n"))
        .hasMessageContaining("line 3: the row could be a record, or a second header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u001A", "\r\n\u001A", "\u001A\u001A", "\r\n\u001Aid,t\r\n\u001A"})
  void theEndMarkOfDosIsNoData(String end) throws IOException {
    assertThat(records("a.csv", "t,id\r\na\u001A,1" + end)).containsExactly("1 t=[a\u001A]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,t,y/1,\"Ahoy,1990/2,b,2004/3,On 7\",1980/",
        "id;t;y/1;\"Ahoy;1990/3;On 7\";1980",
        "id,t/1,\"Ahoy/2,b//3,On 7\"/",
        "t,id/\"Ahoy,1/On 7\",3/",
        "id\tnote/3\t\"Contents/1\tTides\"/",
        "id\tt\ty/1\t\"Contents\t2/7\tTides\t40/8\tIndex\"\t1990/",
        "id|note/3|\"Contents/1|Tides/2|Winds\"/",
        "id\tt\ty/3\t\"a\tb/c\td\"\t1980/"
      })
  void quotesThatReadBothWaysAreRefusedUntilTheFormatIsNamed(String lines) throws IOException {
    String text = lines.replace('/', '\n');
    for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16)) {
      assertThatThrownBy(() -> Loaded.withRejects("a.csv", text.getBytes(charset)))
          .hasMessageContainingAll("line 2", "--format plain-tsv", "--format quoted-csv");
    }
    assertThat(records("a.csv", text, "format", "quoted-csv")).hasSize(1);
    assertThat(records("a.csv", text, "format", "plain-tsv"))
        .hasSize((int) text.lines().filter(line -> !line.isEmpty()).count() - 1);
  }

  @Test
  void rowsBetweenStrayQuotesAreNeverOneReject() {
    byte[] file = "id,t,y\n1,\"Ahoy, said,1990\n2,b,2004\n3,c,7\"\n".getBytes(UTF_8);
    assertThatThrownBy(() -> Loaded.withRejects("a.csv", file))
        .hasMessageContaining("line 2: the quotes from here to line 4");
  }

  @Test
  void idsThatASpreadsheetFilledWithZerosAreRefused() throws IOException {
    String text = "id,t\n991234567890123000,a\n7,b\n991234567890124000,c\n";
    assertThat(records("a.csv", text)).hasSize(3);
    String twice = text + "991234567890123000,d\n";
    assertThatThrownBy(() -> records("a.csv", twice))
        .hasMessageContainingAll("991234567890123000", "spreadsheet");
    assertThat(records("a.csv", twice + "991234567890123001,e\n")).hasSize(5);
  }

  @Test
  void aRowThatOnlyStartsLikeTheHeaderIsData() throws IOException {
    assertThat(records("a.csv", "id,t,y\nid,Indonesian,\n")).containsExactly("id t=[Indonesian]");
  }

  @Test
  void aColumnWithoutANameMayBeTheId() throws IOException {
    assertThat(records("a.csv", ",t\n0,a\n,t\n1,b\n", "id", "column_1"))
        .containsExactly("0 column_1=[0] t=[a]", "1 column_1=[1] t=[b]");
    assertThatThrownBy(() -> records("a.csv", ",t\n0,a\n")).hasMessageContaining("[column_1, t]");
  }

  @Test
  void backslashesEscapeQuotesInSparksCsv() throws IOException {
    String text = "id,t,y\n1,\"The \\\"Anchor\\\", C:\\d\\\\\",a\\\\b\n";
    assertThatThrownBy(() -> records("a.csv", text)).hasMessageContaining("--format spark-csv");
    assertThat(records("a.csv", text, "format", "spark-csv"))
        .containsExactly("1 t=[The \"Anchor\", C:\\d\\] y=[a\\\\b]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9.91235E+15",
        "9,91235E+15",
        "1E+16",
        "9.912345678901234e+18",
        "9.912345678901234E18",
        "9912345678901234.0",
        "NULL",
        "null",
        " NULL",
        "\\N",
        "#N/A",
        "#NV",
        "#Н/Д",
        "#¡VALOR!",
        "#NOM?",
        "#SPILL!",
        "Err:502",
        "1.2345678901234568e16",
        "12345678901234568.0",
        "NaN",
        "NA/NA",
        "None/None",
        "nan/nan"
      })
  void idsThatWereNotMeantAreRefused(String ids) {
    assertThatThrownBy(() -> records("a.tsv", "id\n" + ids.replaceFirst("(?<=..)/(?=..)", "\n")))
        .hasMessageContaining("the id ")
        .hasMessageContaining(ids.substring(ids.length() - 2));
  }

  @Test
  void idsThatOnlyLookOddAreKept() throws IOException {
    List<String> ids =
        List.of(
            "NA", "Null", "1e10", "12E45", "1.5E10", "17.0", "nullify", "a+1", "0", "#AB", "#wow!",
            "a3fe16");
    assertThat(records("a.csv", "id\n" + String.join("\n", ids))).isEqualTo(ids);
  }

  @Test
  void aHeaderAloneGivesItsFields() throws IOException {
    assertThat(Loaded.withRejects("a.csv", "id,t\n".getBytes(UTF_8)).chunks)
        .singleElement()
        .satisfies(chunk -> assertThat(chunk.fields()).containsOnlyKeys("t"));
  }

  @Test
  void limitsRefuse() {
    assertThatThrownBy(
            () -> records("a.csv", "id,t\n1," + "x".repeat(InputLimits.RECORD_BYTES + 1)))
        .hasMessageContaining("line 2: the record is over the limit");
    assertThatThrownBy(
            () -> records("a.csv", "id,t\n1,\"" + "x".repeat(3 * InputLimits.RECORD_BYTES)))
        .hasMessageContaining("line 2: the record is over the limit");
    assertThatThrownBy(() -> records("a.csv", "id,t\n1" + ",".repeat(100_000)))
        .hasMessageContaining("line 2: the row is over the limit of 1000 fields");
    assertThatThrownBy(() -> records("a.csv", "id,t\n" + "1".repeat(2000) + ",x"))
        .hasMessageContaining("the id is over the limit");
  }

  @Test
  void theLimitOnANameCountsCharactersNotTheirHalves() throws IOException {
    String name = Character.toString(0x20000).repeat(InputLimits.FIELD_NAME_LENGTH);
    assertThat(records("a.csv", "id," + name + "\n1,x\n")).hasSize(1);
    assertThatThrownBy(() -> records("a.csv", "id,x" + name + "\n1,x\n"))
        .hasMessageContaining("over the limit");
  }

  @Test
  void twoValuesThatSpellColumnsMakeNoHeader() throws IOException {
    String table =
        """
        id,name,state,phone,email,contact_by
        ,Ann Lee,ID,555-0117,ann@x.org,email
        C17,Bo Lee,ID,555-0118,bo@x.org,email
        C18,Cy Lee,MT,555-0119,cy@x.org,phone
        """;
    Loaded loaded = Loaded.withRejects("a.csv", table.getBytes(UTF_8));
    assertThat(loaded.ids()).containsExactly("C17", "C18");
    assertThat(loaded.rejects).hasSize(1);
    assertThatThrownBy(
            () -> Loaded.records("a.csv", table.replace("555-0117,ann@x.org", "none,unknown")))
        .hasMessageContaining("could be a record, or a second header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,t,y/1,\"Ahoy,said,1990/2,b,2004/3,On 7\",1980/",
        "id,t,y/1,\"Ahoy, 1990/2,b,2004/3,On 7\",1980/",
        "id,t,y/1,\"Ahoy,1990/2,b,2004/3,c,On 7\",1980/",
        "id,t/1,\"Ahoy/2,b/3,c/4,d,On 7\"/",
        "id\tt\ty/1\t\"Ahoy/2\tb\t2004/3\tOn 7\"\t1980/"
      })
  void oneRaggedRowLetsNoQuotesHideWholeOnes(String lines) {
    assertThatThrownBy(() -> Loaded.withRejects("a.csv", lines.replace('/', '\n').getBytes(UTF_8)))
        .hasMessageContaining("lines that could be rows");
  }

  @Test
  void strayQuotesHideNoRowOfSparksTsv() {
    String text = "id\tt\ty\n1\t\"Ahoy\t1990\n2\tb\t2004\n3\tOn 7\"\t1980\n";
    assertThatThrownBy(() -> records("a.tsv", text, "format", "spark-csv"))
        .hasMessageContaining("lines that could be rows");
  }

  @Test
  void onlyALineEndEndsATable() throws IOException {
    for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16)) {
      for (String last : List.of("On 7\n", "\"On 7\"", "On 7", "On 7\"")) {
        byte[] file = ("id\tt\n1\t\"a\"\n2\t" + last).getBytes(charset);
        assertThat(Loaded.withRejects("a.tsv", file).mayBeCut)
            .as(last)
            .isEqualTo(!last.endsWith("\n"));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,t,y/0,\"Ahoy,1990/1,,/2,,/3,On 7\",1980/",
        "id,t,y/0,\"Ahoy,said,1990/1,,/2,,/3,On 7\",1980/",
        "id,t/0,\"Ahoy/1,/2,/3,On 7\"/",
        "id,t,y, /0,\"Ahoy,1990, /1,b,2004, /3,On 7\",1980, /"
      })
  void rowsThatEndInCommasAreNotHidden(String lines) {
    assertThatThrownBy(() -> records("a.csv", lines.replace('/', '\n')))
        .hasMessageContaining("lines that could be rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,Book,  312", "1, ,Smith", "1,   ,Smith", "1, ,  "})
  void rowsWithCellsOfSpacesAreNotHidden(String row) {
    String rows = (row + "\n").repeat(3);
    for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16)) {
      byte[] file = ("id,t,by\n0,\"Ahoy, \n" + rows + "3,On 7\",Ng\n").getBytes(charset);
      assertThatThrownBy(() -> records("a.csv", file))
          .hasMessageContaining("lines that could be rows");
    }
  }

  @Test
  void rowsWithSpacesInTheirIdsAreNotHiddenAfterARaggedRow() {
    String rows = "QA 2,b,2004\n".repeat(10);
    assertThatThrownBy(() -> records("a.csv", "id,t,y\n1,\"Ahoy\n" + rows + "3,c\",1980\n"))
        .hasMessageContaining("lines that could be rows");
  }

  @Test
  void rowsWithASpaceAfterEachCommaAreNotHidden() {
    String rows = "2,b, 2004\n".repeat(10);
    assertThatThrownBy(() -> records("a.csv", "id,t,y\n1,\"Ahoy, 1990\n" + rows + "3,c\", 1980\n"))
        .hasMessageContaining("lines that could be rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2,Emma,", "b2,Emma,"})
  void aRowWithoutItsLineEndIsNoPartOfTheNextHeader(String row) {
    assertThatThrownBy(() -> records("a.csv", "id,t,y\n1,a,1817\n" + row + "id,t,y\n"))
        .hasMessageContaining("load them apart");
  }

  @Test
  void tenWholeRowsAreNotHiddenWhateverSurroundsThem() {
    String rows = "2,b,2004\n".repeat(10);
    for (String quoted :
        List.of(
            "a,1990\n" + rows.replace("2,", "QA 2,") + "3,c",
            "a,1990\n" + rows.replace("2,", "QA 2,") + "QA 3,c",
            "a,b,c\n" + rows + "3,c,d",
            "a,1990\n" + rows + "x\n".repeat(30) + "3,c")) {
      assertThatThrownBy(() -> records("a.csv", "id,t,y\n1,\"" + quoted + "\",1980\n"))
          .hasMessageContaining("lines that could be rows");
    }
  }

  @Test
  void rowsThatLostTheirLineEndsAreNoHeader() throws IOException {
    for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16)) {
      assertThatThrownBy(() -> records("a.csv", "id,t1,Salt2,Tides".getBytes(charset)))
          .hasMessageContaining("--data-binary");
      for (String sound : List.of("id,t", "id,isbn13\n", "id,isbn13\nid,isbn13")) {
        assertThat(records("a.csv", sound.getBytes(charset))).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,note/1,\"Dear Ann,/yes, we do\"/",
        "id,note/1,\"{/\"\"a\"\":1,/\"\"b\"\":2/}\"/",
        "id,note,y/1,\"Has:/v.3 no.1,2,5 (1953)/No index\",1900/",
        "id\tnote\tt/3\t\"Contents/1\tTides\tp. 5/Index\"\tSea/",
        "to,id/\"Acme,/London\",1/",
        "to,id/\"Acme/\",1/",
        "id,t,y/1,\"Ahoy,said,1990/3,On 7\",1980/"
      })
  void aSoundFileWithALineOfARowsWidthNeedsItsFormat(String lines) throws IOException {
    for (String end : List.of("\n", "\r\n", "\r")) {
      String text = lines.replace("/", end);
      assertThatThrownBy(() -> records("a.csv", text)).hasMessageContaining("--format quoted-csv");
      assertThat(records("a.csv", text, "format", "quoted-csv")).hasSize(1);
    }
  }

  @Test
  void quotesThatOpenInTheHeaderHideNoRow() throws IOException {
    for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16)) {
      byte[] stray = "id,\"t\n1,a\n2,On 7\"\n3,b\n".getBytes(charset);
      assertThatThrownBy(() -> records("a.csv", stray))
          .hasMessageContainingAll("line 1", "--format plain-tsv");
      assertThat(records("a.csv", stray, "format", "quoted-csv")).hasSize(1);
      assertThat(records("a.csv", "id,\"Year of\nissue\",t\n1,1990,a\n".getBytes(charset)))
          .hasSize(1);
    }
  }

  /** A writer that never quotes puts marks anywhere, and some of its rows are ragged. */
  @Test
  void noRowOfTheHeadersWidthEverHides() throws IOException {
    Random random = new Random(5);
    List<String> cells = List.of("a", "b c", " d", "", "\"Ahoy", "On 7\"", "\"Hi, Mom\"", "x, y");
    int loaded = 0;
    for (int round = 0; round < 3000; round++) {
      int width = 2 + random.nextInt(3);
      StringBuilder text = new StringBuilder("id,t,y,z".substring(0, 2 * width) + "\n");
      int rows = 2 + random.nextInt(4);
      int narrow = 0;
      for (int row = 0; row < rows; row++) {
        StringBuilder line = new StringBuilder("r" + row);
        for (int cell = random.nextInt(8) == 0 ? 2 : 1; cell < width; cell++) {
          line.append(',').append(cells.get(random.nextInt(cells.size())));
        }
        narrow += line.chars().filter(c -> c == ',').count() < width - 1 ? 1 : 0;
        text.append(line).append('\n');
      }
      Charset charset = random.nextBoolean() ? UTF_8 : StandardCharsets.UTF_16;
      try {
        Loaded read = Loaded.withRejects("a.csv", text.toString().getBytes(charset));
        assertThat(read.ids().size() + read.rejects.size())
            .as(text.toString())
            .isGreaterThanOrEqualTo(rows - narrow);
        loaded++;
      } catch (Failure refusal) {
        assertThat(refusal).hasMessageContaining("--format");
      }
    }
    assertThat(loaded).isBetween(500, 2500);
  }
}
