package org.evenmatch.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evenmatch.base.Failure;
import org.evenmatch.files.DamagedFile;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFilesTest {
  @Test
  void aFailedReadIsNoDamage(@TempDir Path folder) throws IOException {
    LocalFiles files = new LocalFiles(folder);
    try (LocalFiles.Owner owner = files.newOwner()) {
      FileRef file = owner.save(new byte[9], 9);
      Path path = Files.write(folder.resolve(file.name()), new byte[8]);
      assertThatThrownBy(() -> files.read(file)).isInstanceOf(DamagedFile.class);
      Files.delete(path);
      assertThatThrownBy(() -> files.read(file)).isInstanceOf(DamagedFile.class);
      Files.createSymbolicLink(path, path);
      assertThatThrownBy(() -> files.read(file))
          .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    }
  }
}
