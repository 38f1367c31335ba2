package org.evenmatch.catalogue.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.task.TaskContext;
import org.junit.jupiter.api.Test;

class EntityMergerTest {
  private final TaskContext context =
      (TaskContext)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {TaskContext.class},
              (_, method, _) -> method.getName().equals("memory") ? 1L << 20 : null);

  @Test
  void aSourceThatTakesOverARecordChangesIts924OnlyWithIts005() {
    assertThat(holderAt(99)).contains(">late:1<").doesNotContain(">late<");
    assertThat(holderAt(100)).contains(">late<").doesNotContain(">late:1<");
  }

  /** The 924 of a record from a table, whose id's prefix has been a source since the time 100. */
  private String holderAt(long changed) {
    MergePlan plan =
        new MergePlan(
            "d",
            "marcxml",
            List.of(),
            Set.of("late"),
            Map.of("late", 100L),
            List.of(),
            false,
            new MarcOptions(true, null),
            Set.of("late"),
            Map.of());
    StringBuilder xml = new StringBuilder();
    EntityMerger merger =
        new MarcMerger(context, plan, MarcFormat.MARCXML, page -> xml.append(ByteSlice.of(page)));
    merger.writeAlone(
        new ChosenMember(ByteSlice.of("e1"), false, changed),
        ByteSlice.of("late:1"),
        ByteSlice.of(new byte[] {0}));
    merger.finish();
    return xml.substring(xml.indexOf("\"924\""));
  }

  @Test
  void aLargeMemberTravelsInSmallRowsThatSortInTheirOrder() {
    MergePlan plan =
        new MergePlan(
            "d",
            "csv",
            List.of(),
            Set.of(),
            Map.of(),
            List.of("v"),
            false,
            MarcOptions.PLAIN,
            Set.of(),
            Map.of());
    byte[] value = "x".repeat(4 << 20).getBytes(UTF_8);
    ByteWriter content = new ByteWriter();
    content.writeVar(0);
    content.writeSized(value, 0, value.length);
    List<KeyedRow> rows = new ArrayList<>();

    plan.merger(context, _ -> {})
        .rows(
            new ChosenMember(ByteSlice.of("e1"), false, 1),
            ByteSlice.of("a:1"),
            ByteSlice.of(content),
            rows::add);

    assertThat(rows.stream().map(row -> row.value().length()))
        .allMatch(length -> length < 64 << 10);
    assertThat(rows).hasSizeGreaterThan(64).isSorted();
  }
}
