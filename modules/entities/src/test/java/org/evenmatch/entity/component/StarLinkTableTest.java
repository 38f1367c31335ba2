package org.evenmatch.entity.component;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.entity.rows.IdView;
import org.junit.jupiter.api.Test;

class StarLinkTableTest {
  @Test
  void aQuestionIsAboutEveryLabelWithItsShortHash() {
    StarLinkTable table = new StarLinkTable();
    StarLink link = new StarLink();
    StarLink known = new StarLink();
    table.add(link.set(IdView.of("b"), IdView.of("a")), 7, known);
    table.add(link.set(IdView.of("d"), IdView.of("c")), 7 + (1 << 20), known);
    table.add(link.set(IdView.of("f"), IdView.of("e")), 7 + (1L << 40), known);
    List<String> found = new ArrayList<>();
    table.forEachWithHash(7, known, () -> found.add(known.vertex.text() + known.label.text()));
    assertThat(found).containsExactly("ba", "fe");
  }
}
