package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.metadata.Member.Role.COMPUTE;
import static org.evenmatch.metadata.Member.Role.STORAGE;

import java.nio.file.Path;
import java.util.List;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.metadata.Member;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeProcessTest {
  @TempDir private Path dir;

  @Test
  void aFolderKeepsItsRoleUntilAnotherIsNamed() {
    assertThat(List.of(start(null), start(COMPUTE), start(null), start(STORAGE), start(null)))
        .containsExactly(STORAGE, COMPUTE, COMPUTE, STORAGE, STORAGE);
  }

  private Member.Role start(Member.@Nullable Role role) {
    NodeConfig config =
        new NodeConfig("n", dir, dir, "n:1", "n:1", 0, List.of("n:1"), "", role, false, 1, false);
    try (DataFolder folder = DataFolder.open(dir)) {
      return NodeProcess.member(config, folder).role();
    }
  }
}
