package org.evenmatch.catalogue.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.task.TaskContext;
import org.junit.jupiter.api.Test;

class EntityMergerTest {
  @Test
  void aLargeMemberTravelsInSmallRowsThatSortInTheirOrder() {
    TaskContext context =
        (TaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TaskContext.class},
                (_, method, _) -> method.getName().equals("memory") ? 1L << 20 : null);
    MergePlan plan =
        new MergePlan(
            "d", "csv", List.of(), Set.of(), List.of("v"), false, MarcOptions.PLAIN, Set.of());
    byte[] value = "x".repeat(4 << 20).getBytes(UTF_8);
    ByteWriter content = new ByteWriter();
    content.writeVar(0);
    content.writeSized(value, 0, value.length);
    List<KeyedRow> rows = new ArrayList<>();

    plan.merger(context, _ -> {})
        .rows(ByteSlice.of("e1"), ByteSlice.of("a:1"), ByteSlice.of(content), rows::add);

    assertThat(rows.stream().map(row -> row.value().length()))
        .allMatch(length -> length < 64 << 10);
    assertThat(rows).hasSizeGreaterThan(64).isSorted();
  }
}
