package org.evenmatch.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;

/** Objects as files that only their owner can read. Each is synced and then given its name. */
public record FolderStore(Path root) implements ObjectStore {
  private static final Pattern DRAFT = Pattern.compile("\\.evenmatch-.*\\.incomplete");

  @Override
  public List<Entry> list(String folder) throws IOException {
    return walk(folder, false);
  }

  @Override
  public Optional<Entry> find(String key) throws IOException {
    try {
      return Optional.of(new Entry(key, Files.size(root.resolve(key)), null));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public InputStream open(Entry object) throws IOException {
    return Files.newInputStream(root.resolve(object.key()));
  }

  @Override
  public Entry write(String key, Content content) throws IOException {
    Path file = root.resolve(key);
    createFolders(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    Path draft = file.resolveSibling(".evenmatch-" + UUID.randomUUID() + ".incomplete");
    try (FileChannel channel = SyncedFiles.openPrivate(draft)) {
      content.writeTo(CloseShieldOutputStream.wrap(Channels.newOutputStream(channel)));
      channel.force(true);
      SyncedFiles.rename(draft, file);
      return new Entry(key, channel.size(), null);
    } catch (IOException e) {
      throw named(e);
    } catch (UncheckedIOException e) {
      throw named(Objects.requireNonNull(e.getCause()));
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** The error of a full disk does not say which disk it is. */
  private IOException named(IOException e) {
    return e instanceof FileSystemException
        ? e
        : new IOException("cannot write to " + root + ": " + e.getMessage(), e);
  }

  @Override
  public void delete(String key) throws IOException {
    Files.deleteIfExists(root.resolve(key));
  }

  @Override
  public List<IORunnable> unfinishedWrites(String folder) throws IOException {
    return walk(folder, true).stream().<IORunnable>map(draft -> () -> delete(draft.key())).toList();
  }

  @Override
  public String toString() {
    return root.toString();
  }

  /** One by one, so that each is private and synced. */
  private static void createFolders(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolders(Objects.requireNonNull(folder.getParent()));
      SyncedFiles.createPrivateFolder(folder);
    }
  }

  private List<Entry> walk(String folder, boolean drafts) throws IOException {
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw Failure.badInput(root + " is not a folder");
    }
    List<Entry> found = new ArrayList<>();
    Files.walkFileTree(
        root.resolve(folder),
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (DRAFT.matcher(String.valueOf(file.getFileName())).matches() == drafts) {
              found.add(new Entry(root.relativize(file).toString(), attributes.size(), null));
            }
            return FileVisitResult.CONTINUE;
          }

          // Another writer may rename or delete a file during the walk.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            return e instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, e);
          }
        });
    return found;
  }
}
