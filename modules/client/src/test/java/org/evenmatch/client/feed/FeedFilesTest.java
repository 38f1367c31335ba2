package org.evenmatch.client.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.evenmatch.client.feed.Feed.Kind;
import org.evenmatch.format.ReadOptions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedFilesTest {
  @TempDir private Path temp;
  private final Map<Kind, String> folders = new EnumMap<>(Kind.class);
  private final Map<String, String> marks = new LinkedHashMap<>();
  private @Nullable Pattern order;

  @Test
  void aFileCountsByItsNameAndBytes() throws IOException {
    put(Kind.CHANGES, "x", "c10.csv", "c9.csv", ".c1.csv", "c2.csv.part", "c3.tmp");
    assertThat(due()).containsExactly("c9.csv", "c10.csv");
    assertThat(due()).isEmpty();
    put(Kind.CHANGES, "x", "c1.csv", "c10.csv");
    put(Kind.CHANGES, "mended", "c9.csv");
    assertThat(due()).containsExactly("c1.csv", "c9.csv", "c10.csv");
    assertThat(due()).isEmpty();
  }

  @Test
  void notesAreLeftOutAsInALoad() throws IOException {
    put(Kind.CHANGES, "Made by the library.\n", "README", "README.md");
    assertThat(due()).isEmpty();
    put(Kind.CHANGES, "id\n1\n", "_NEW");
    assertThatThrownBy(this::due).hasMessageContainingAll("_NEW", "seems to hold records");
  }

  @Test
  void newerFilesFollowALateOneEvenAfterABreak() throws IOException {
    put(Kind.CHANGES, "x", "3.csv");
    put(Kind.DELETIONS, "x", "4.txt");
    assertThat(due()).hasSize(2);
    put(Kind.CHANGES, "x", "2.csv");
    marks.putAll(list().next(marks).orElseThrow().marks());
    Files.delete(temp.resolve("CHANGES/2.csv"));
    assertThat(due()).containsExactly("3.csv", "4.txt");
    assertThat(due()).isEmpty();
  }

  @Test
  void aChangeNeverUndoesNewerOnesThatHaveLeftTheirFolder() throws IOException {
    put(Kind.CHANGES, "x", "9.csv", "10.csv");
    put(Kind.DELETIONS, "x", "9.txt");
    assertThat(due()).hasSize(3);
    Files.delete(temp.resolve("CHANGES/10.csv"));
    put(Kind.CHANGES, "mended", "9.csv");
    assertThatThrownBy(this::due).hasMessageContainingAll("9.csv would undo", "that of 10");
    put(Kind.CHANGES, "x", "10.csv");
    Files.delete(temp.resolve("DELETIONS/9.txt"));
    assertThatThrownBy(this::due).hasMessageContainingAll("9.csv would undo", "that of 9");
    put(Kind.DELETIONS, "x", "9.txt");
    assertThat(due()).containsExactly("9.csv", "9.txt", "10.csv");
  }

  @Test
  void aChangeFromBeforeTheLoadedDumpIsRefused() throws IOException {
    put(Kind.DUMPS, "x", "3.csv");
    assertThat(due()).containsExactly("3.csv");
    put(Kind.CHANGES, "x", "2.csv");
    assertThatThrownBy(this::due).hasMessageContaining("2.csv looks older than the loaded dump");
    order = Pattern.compile("[0-9]+");
    assertThatThrownBy(this::due).hasMessageContaining("2.csv looks older than the loaded dump");
    put(Kind.DUMPS, "x", "6.csv");
    assertThatThrownBy(this::due).hasMessageContaining("2.csv looks older than the loaded dump");
    Files.delete(temp.resolve("CHANGES/2.csv"));
    assertThat(due()).containsExactly("6.csv");
  }

  @Test
  void noChangeUndoesTheDeletionsOfItsOwnTime() throws IOException {
    put(Kind.DELETIONS, "x", "del_02.txt");
    assertThat(due()).hasSize(1);
    put(Kind.CHANGES, "x", "upd_02.csv");
    assertThatThrownBy(this::due).hasMessageContaining("whether upd_02.csv comes before");
    order = Pattern.compile("[0-9]+");
    Files.delete(temp.resolve("DELETIONS/del_02.txt"));
    assertThatThrownBy(this::due).hasMessageContaining("upd_02.csv would undo");
    put(Kind.DELETIONS, "x", "del_02.txt");
    assertThat(due()).containsExactly("upd_02.csv", "del_02.txt");
  }

  @Test
  void aLateFileAmongOtherNamesNeedsAnOrder() throws IOException {
    put(Kind.CHANGES, "x", "changed_02.csv");
    put(Kind.DELETIONS, "x", "gone_02.txt");
    assertThat(due()).hasSize(2);
    put(Kind.CHANGES, "x", "changed_03.csv");
    assertThat(due()).containsExactly("changed_03.csv");
    put(Kind.CHANGES, "x", "new_01.csv");
    assertThatThrownBy(this::due).hasMessageContaining("whether new_01.csv comes before");
    order = Pattern.compile("[0-9]+");
    assertThat(due())
        .containsExactly("new_01.csv", "changed_02.csv", "gone_02.txt", "changed_03.csv");
  }

  @Test
  void aDateBetweenDotsIsNoExtension() throws IOException {
    put(Kind.CHANGES, "x", "lib1.D260101.csv", "lib1.D260103.csv.bz2");
    put(Kind.DELETIONS, "x", "lib1.D260102.txt");
    assertThat(due())
        .containsExactly("lib1.D260101.csv", "lib1.D260102.txt", "lib1.D260103.csv.bz2");
  }

  @Test
  void monthsBesideDaysNeedAnOrder() throws IOException {
    put(Kind.DUMPS, "x", "c_202602.csv");
    put(Kind.CHANGES, "x", "c_20260102.csv", "c_20260202.csv");
    assertThatThrownBy(this::due).hasMessageContaining("have different lengths");
    order = Pattern.compile("[0-9]{6}");
    assertThat(due()).containsExactly("c_20260102.csv", "c_202602.csv", "c_20260202.csv");
  }

  @Test
  void aFileWithoutNumbersIsNewWhenItsBytesAre() throws IOException {
    put(Kind.CHANGES, "x", "changes.csv");
    put(Kind.DELETIONS, "x", "gone.txt");
    assertThat(due()).hasSize(2);
    put(Kind.CHANGES, "y", "changes.csv");
    assertThat(due()).containsExactly("changes.csv");
  }

  @Test
  void deletionsTakeTheirPlaceAmongChangesThatAreNamedAlike() throws IOException {
    put(Kind.CHANGES, "x", "2026-01.csv", "2026-02.mrc.gz");
    put(Kind.DELETIONS, "x", "2026-01.txt", "2026-02.csv");
    assertThat(due())
        .containsExactly("2026-01.csv", "2026-01.txt", "2026-02.mrc.gz", "2026-02.csv");
  }

  @Test
  void otherDeletionsComeLastAndABacklogOfThemNeedsAnOrder() throws IOException {
    put(Kind.CHANGES, "x", "new_202601_807.mrc", "changed_202601_1563.mrc");
    put(Kind.DELETIONS, "x", "202601_deleted.csv");
    assertThat(due())
        .containsExactly("changed_202601_1563.mrc", "new_202601_807.mrc", "202601_deleted.csv");
    put(Kind.CHANGES, "x", "new_202602_9.mrc", "changed_202603_7.mrc");
    put(Kind.DELETIONS, "x", "202602_deleted.csv");
    assertThatThrownBy(this::due)
        .hasMessageContaining("whether 202602_deleted.csv comes before changed_202603_7.mrc");
    order = Pattern.compile("[0-9]{6}");
    assertThat(due())
        .containsExactly("new_202602_9.mrc", "202602_deleted.csv", "changed_202603_7.mrc");
    put(Kind.CHANGES, "x", "extra.mrc");
    assertThatThrownBy(this::due).hasMessageContaining("finds no number in extra.mrc");
  }

  @Test
  void aDumpNeverUndoesNewerChangesThatHaveLeftTheirFolder() throws IOException {
    put(Kind.DUMPS, "x", "3.csv");
    put(Kind.CHANGES, "x", "2.csv", "3.tsv", "6.csv");
    assertThat(due()).hasSize(4);
    Files.delete(temp.resolve("CHANGES/2.csv"));
    Files.delete(temp.resolve("CHANGES/6.csv"));
    put(Kind.DUMPS, "mended", "3.csv");
    assertThatThrownBy(this::due).hasMessageContainingAll("3.csv would undo", "that of 6");
    put(Kind.CHANGES, "x", "6.csv");
    assertThat(due()).containsExactly("3.csv", "3.tsv", "6.csv");
    Files.delete(temp.resolve("CHANGES/6.csv"));
    put(Kind.DUMPS, "x", "5.csv");
    assertThatThrownBy(this::due).hasMessageContaining("5.csv would undo");
    put(Kind.DUMPS, "x", "7.csv");
    assertThat(due()).containsExactly("7.csv");
  }

  @Test
  void anEarlierDumpThatIsTheLastAgainBringsItsChangesAgain() throws IOException {
    put(Kind.DUMPS, "x", "1.csv");
    put(Kind.CHANGES, "x", "2.csv");
    assertThat(due()).hasSize(2);
    put(Kind.DUMPS, "x", "3.csv");
    assertThat(due()).containsExactly("3.csv");
    Files.delete(temp.resolve("DUMPS/3.csv"));
    assertThat(due()).containsExactly("1.csv", "2.csv");
  }

  @Test
  void aDumpAfterChangesWithOtherNamesNeedsAnOrder() throws IOException {
    put(Kind.DUMPS, "x", "full-0301.csv");
    put(Kind.CHANGES, "x", "day-0302.csv", "day-0309.csv");
    assertThat(due()).containsExactly("full-0301.csv", "day-0302.csv", "day-0309.csv");
    put(Kind.DUMPS, "x", "full-0308.csv");
    assertThatThrownBy(this::due).hasMessageContaining("newer than full-0308.csv");
    order = Pattern.compile("-(.*)\\.");
    assertThat(due()).containsExactly("full-0308.csv", "day-0309.csv");
  }

  @Test
  void aSourceIsOfMarcIfItsFilesAreOrWere() throws IOException {
    put(Kind.CHANGES, "x", "1.mrc.gz");
    assertThat(list().holdsMarc(marks)).isTrue();
    due();
    Files.delete(temp.resolve("CHANGES/1.mrc.gz"));
    assertThat(list().holdsMarc(marks)).isTrue();
    put(Kind.CHANGES, "x", "2.csv");
    assertThat(list().holdsMarc(marks)).isFalse();
  }

  @Test
  void onlyTheLastDumpIsDueAndALateOneBringsNewerChangesAgain() throws IOException {
    put(Kind.DUMPS, "x", "1.csv", "3.csv");
    put(Kind.CHANGES, "x", "2.csv", "4.csv", "6.csv");
    assertThat(due()).containsExactly("2.csv", "3.csv", "4.csv", "6.csv");
    put(Kind.DUMPS, "x", "5.csv");
    assertThat(due()).containsExactly("5.csv", "6.csv");
    assertThat(due()).isEmpty();
  }

  @Test
  void theMarksOfFilesThatHaveGoneAreBounded() throws IOException {
    for (int day = 0; day < FeedFiles.MARKS_KEPT + 50; day++) {
      put(Kind.CHANGES, "x", day + ".csv");
      assertThat(due()).containsExactly(day + ".csv");
      Files.delete(temp.resolve("CHANGES/" + day + ".csv"));
    }
    assertThat(marks).hasSize(FeedFiles.MARKS_KEPT);
    put(Kind.CHANGES, "x", "50.csv");
    assertThat(due()).isEmpty();
  }

  private void put(Kind kind, String content, String... names) throws IOException {
    Path folder = Files.createDirectories(temp.resolve(kind.name()));
    folders.put(kind, folder.toString());
    for (String name : names) {
      Files.writeString(folder.resolve(name), content);
    }
  }

  private FeedFiles list() throws IOException {
    Feed feed =
        new Feed("s", folders, order, null, ReadOptions.DEFAULT, Map.of(), null, null, null);
    return new FeedFiles(feed).list(Path::of);
  }

  private List<String> due() throws IOException {
    FeedFiles files = list();
    List<String> names = new ArrayList<>();
    for (Optional<FeedFiles.Due> due = files.next(marks);
        due.isPresent();
        due = files.next(marks)) {
      names.add(String.valueOf(due.get().file().getFileName()));
      marks.putAll(due.get().marks());
      marks.values().removeIf(String::isEmpty);
    }
    return names;
  }
}
