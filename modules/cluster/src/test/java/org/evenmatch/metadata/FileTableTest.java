package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FileTableTest {
  private final FileTable table = new FileTable();

  @BeforeEach
  void open() {
    table.locations().requireCopies(3);
    table.open("o");
  }

  @Test
  void aRefusedAdoptionChangesNothing() {
    table.locations().forgetHolder("gone");
    for (FileRef bad :
        List.of(
            file("o.2", "a", "b", "b"),
            file("o.2", "a", "b", "gone"),
            file("p.2", "a", "b", "c"))) {
      assertThatThrownBy(() -> table.adopt("o", List.of(file("o.1", "a", "b", "c"), bad)))
          .isInstanceOf(Failure.class);
      assertThat(table.filesOf("o")).isEmpty();
    }
  }

  @Test
  void aDoubledAdoptionDoesNotBringBackALostCopy() {
    table.adopt("o", List.of(file("o.1", "a", "b", "c")));
    table.locations().removeHolder("o.1", "b");
    table.adopt("o", List.of(file("o.1", "a", "b", "c")));
    assertThat(table.holders("o.1")).containsExactly("a", "c");
  }

  @Test
  void releasingAnOwnerSparesOneWhoseNameExtendsIt() {
    table.open("o.1");
    table.adopt("o", List.of(file("o.1", "a", "b", "c")));
    table.adopt("o.1", List.of(file("o.1.1", "a", "b", "c")));
    table.release("o");
    assertThat(table.isGarbage("o.1")).isTrue();
    assertThat(table.locations().heldBy("a")).containsExactly("o.1.1");
  }

  @Test
  void aSnapshotRestoresTheTableAndItsIndexes() {
    table.adopt("o", List.of(file("o.1", "a", "b", "c"), file("o.2", "a", "b", "d")));
    table.close("o", List.of("o.1", "o.2"));
    table.locations().forgetHolder("d");
    assertThat(table.locations().takeTurn("a", 0, "boot")).isTrue();

    FileTable restored = Wire.decode(Wire.encode(table), FileTable.class);
    assertThat(Wire.encode(restored)).isEqualTo(Wire.encode(table));
    assertThat(restored.isClosed("o")).isTrue();
    assertThat(restored.locations().ledger("a")).isEqualTo(new FileLocations.Ledger(1, "boot"));
    assertThat(restored.locations().digestOf("a"))
        .isEqualTo(FileLocations.digest(List.of("o.2", "o.1")));
    assertThat(restored.locations().unsettled(_ -> true)).containsExactly(file("o.2", "a", "b"));
    assertThat(restored.locations().unsettled(node -> !node.equals("c"))).hasSize(2);
  }

  @Test
  void endedRunsLeaveNoEntryAndStayClosed() {
    table.open("job-1");
    table.release("job-1");
    String slow = table.openRun("job", 2);
    for (int number = 3; number < 100; number++) {
      table.release(table.openRun("job", number));
    }

    assertThat(Wire.encode(table)).asString().doesNotContain("job-1", "job-50");
    table.open("job-50");
    assertThat(List.of("job-1.a", "job-50.a", "job-99.a")).allMatch(table::isGarbage);
    assertThat(List.of(slow + ".a", "job-100.a", "other-1.a")).noneMatch(table::isGarbage);
  }

  @Test
  void aFileLivesOnWhenAllItsCopiesAreLost() {
    table.adopt("o", List.of(file("o.1", "a", "b", "c")));
    table.close("o", List.of("o.1"));
    List.of("a", "b", "c").forEach(table.locations()::forgetHolder);
    assertThat(table.isGarbage("o.1")).isFalse();
    assertThat(table.filesOf("o")).containsExactly(file("o.1"));
  }

  @Test
  void aSnapshotHoldsAllPartsSideBySideAndNoUnknownField() {
    Map<?, ?> stored = Wire.decode(Wire.encode(table), Map.class);
    assertThat(stored.keySet().stream().map(String::valueOf))
        .contains("open", "copies", "compactions", "files");
    assertThatThrownBy(() -> Wire.decode(Wire.encode(Map.of("opened", 1)), FileTable.class))
        .hasMessageContaining("opened");
  }

  private static FileRef file(String name, String... holders) {
    return new FileRef(name, 1, List.of(holders));
  }
}
