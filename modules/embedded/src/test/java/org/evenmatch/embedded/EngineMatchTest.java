package org.evenmatch.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.base.ValueCache;
import org.evenmatch.catalogue.search.MatchSearch;
import org.evenmatch.catalogue.search.MatchTarget;
import org.evenmatch.catalogue.search.NewRecords;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.Presets;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EngineMatchTest {
  private static final String BEES =
      """
      =008  990101s1999\\\\\\\\ohu\\\\\\\\\\\\\\\\\\\\\\000\\0\\eng\\d
      =020  \\\\$a0306406152
      =100  1\\$aPike, Ann
      =245  10$aBees :$ba guide
      =250  \\\\$a2nd ed.
      =260  \\\\$aDayton$bAcorn Press$c1999
      =300  \\\\$a212 p.
      """;

  private static final String CHEESE =
      BEES.replace("0306406152", "9780160850677").replace("Bees", "Cheese");

  private static final String PEOPLE_JOB =
      """
      dataset: d
      blocking: [[name]]
      threshold: 3
      compare:
        - {field: name, levels: [{exact: true, weight: 4}]}
        - {field: email, levels: [{exact: true, weight: 4}], else: -6}
      """;

  @TempDir private static Path folder;
  private static Engine books;
  private static Engine people;

  private final List<String> warnings = new ArrayList<>();
  private ReadOptions options = ReadOptions.DEFAULT;

  @BeforeAll
  static void publish() throws IOException {
    books = Engine.open();
    books.load(
        Files.writeString(folder.resolve("lib.mrk"), marc("1", BEES) + marc("2", CHEESE)),
        ReadOptions.DEFAULT.withSource("lib"));
    books.catalogue().publish(books.run(Presets.jobFile("marc21", "d")));
    people = Engine.open();
    people.add("crm", List.of(Map.of("id", 1, "name", "Bo", "email", "bo@x", "work_email", "b@y")));
    people.catalogue().publish(people.run(PEOPLE_JOB));
  }

  @AfterAll
  static void close() throws IOException {
    books.close();
    people.close();
  }

  @Test
  void rowsThatShareAnIdOrHaveNoneAreNamedByTheirPlace() throws IOException {
    assertThat(match(people, "a.csv", "id,name\n7,Bo\n7,Bo\n,Bo\nN/A,Bo\n#3,Bo\n"))
        .containsExactly("7#1 crm:1", "7#2 crm:1", "#3# crm:1", "N/A crm:1", "#3 crm:1");
    assertThat(match(people, "a.csv", "name;email\nAl;al@x\nBo;bo@x\n"))
        .containsExactly("#2 crm:1");
    options = options.withSource("new");
    assertThat(match(people, "a.jsonl", "{\"name\": \"Bo\"}\n{\"id\": 5, \"name\": \"Bo\"}\n"))
        .containsExactly("new:#1 crm:1", "new:5 crm:1");
  }

  @Test
  void anIdColumnThatWasNamedMustExist() {
    options = new ReadOptions(null, "no", null, null, null, 0);
    refuses(people, "name,email\nBo,bo@x\n", "no column 'no'");
  }

  @Test
  void marcRecordsNeedNoIdsAndAContinuationIsNoRecord() throws IOException {
    String order =
        marc("PO7", BEES)
            + marc("PO7", "=700  1\\$aOrr, Liv\n")
            + marc("PO7", CHEESE)
            + marc("", BEES)
            + marc("", CHEESE);
    assertThat(match(books, "a.mrk", order))
        .containsExactly("PO7#1 lib:1", "PO7#2 lib:2", "#3 lib:1", "#4 lib:2");
    assertThat(warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"Pike, Ann\"", "Ann Pike", "\"Pike, A.; Orr, L.\""})
  void aListOfBooksMatchesMarcRecords(String author) throws IOException {
    String list = "Title,Author,Year,ISBN,Price,Editor\n%s,%s,1999,978-0-306-40615-7,20,Lee\n";
    assertThat(match(books, "a.csv", list.formatted("Bees: a guide", author)))
        .containsExactly("#1 lib:1");
    assertThat(warnings).isEmpty();

    assertThat(match(books, "a.csv", list.formatted("Wasps", author))).isEmpty();
    assertThat(warnings).singleElement().asString().contains("share a standard number", "'#1'");
  }

  @Test
  void wordsInPlaceOfMarcsCodesVetoNothing() throws IOException {
    String list =
        "title,author,date,isbn,language,type\nBees,Pike,May 1999,0306406152,English,Book\n";
    assertThat(match(books, "a.csv", list)).containsExactly("#1 lib:1");
    assertThat(warnings).singleElement().asString().contains("'language', 'type' is left out");
  }

  @Test
  void aListOfBooksThatCannotBeAnsweredIsRefused() {
    refuses(books, "title,author,year,ISBN13\nBees,Pike,1999,9780306406157\n", "rename 'isbn13'");
    refuses(books, "isbn\n9780306406157\n", "no column 'author', 'title', 'year'");
    refuses(books, "Werk,Jahr\nBees,1999\n", "none of the fields");
  }

  @ParameterizedTest
  @ValueSource(strings = {"e-mail", "Mail", "emial", "E-Mail Address", "email2"})
  void aMisnamedColumnIsRefused(String heading) throws IOException {
    refuses(people, "id,name," + heading + "\n9,Bo,other@x\n", "no column 'email'");
    assertThat(match(people, "a.csv", "id,name,email," + heading + "\n9,Bo,,x\n")).hasSize(1);
    assertThat(warnings).isEmpty();
  }

  @Test
  void aColumnWithoutWhichNothingMatchesIsRefusedBesideAnUnknownOne() {
    refuses(people, "id,kunde,email\n9,Bo,bo@x\n", "no column 'name' (it has 'kunde')");
  }

  @Test
  void otherGapsAreAnsweredWithAWarning() throws IOException {
    assertThat(match(people, "a.csv", "id,name,work_email,city\n8,,,Kent\n9,Bo,,Kent\n"))
        .containsExactly("9 crm:1");
    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("no column 'email'", "1 of 2 records have too few values for any match: '8'");
  }

  private static String marc(String id, String fields) {
    return "=LDR  00000nam a2200000 a 4500\n%s%s\n"
        .formatted(id.isEmpty() ? "" : "=001  " + id + "\n", fields);
  }

  private void refuses(Engine engine, String table, String why) {
    assertThatThrownBy(() -> match(engine, "a.csv", table))
        .hasMessageContaining(why)
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT));
  }

  /** Gives each pair's ids. */
  private List<String> match(Engine engine, String name, String text) throws IOException {
    List<MatchTarget> opened = new ArrayList<>();
    engine.catalogue().latest().match(engine.catalogue().here(ValueCache.NONE), opened::add);
    MatchTarget published = opened.getFirst();
    NewRecords records = new NewRecords(options, published);
    records.read(
        name,
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        folder,
        MemoryPlan.of(256 << 20, 1).libraryBudget(1));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    MatchSearch.write(published, records, null, TableFormat.CSV, out, warnings::add);
    return out.toString(UTF_8)
        .lines()
        .skip(1)
        .map(line -> line.replace("\"", "").replaceFirst(",(.*?),.*", " $1"))
        .toList();
  }
}
