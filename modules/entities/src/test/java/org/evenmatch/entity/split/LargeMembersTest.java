package org.evenmatch.entity.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.index.CraftedIds;
import org.evenmatch.entity.rows.IdView;
import org.junit.jupiter.api.Test;

class LargeMembersTest {
  @Test
  void aLongIdIsLocatedByAShortStandIn() {
    List<Integer> sizes = new ArrayList<>();
    Set<String> written = new HashSet<>();
    for (int digit : List.of(0, 1, 0)) {
      for (String id : List.of(CraftedIds.colliding(0, digit), "x".repeat(1000) + digit)) {
        ByteWriter out = new ByteWriter();
        LargeMembers.write(IdView.of(id), 0, 0, out);
        sizes.add(out.size());
        written.add(HexFormat.of().formatHex(out.toArray()));
      }
    }
    assertThat(sizes).allMatch(size -> size < 32);
    assertThat(written).hasSize(4);
  }
}
