package org.evenmatch.storage;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileTime;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Shows an object, or a folder of a bucket, as read-only files. So inputs from a bucket pass
 * through the same code as those from a disk. The objects are listed whole, once, before any is
 * read.
 */
public final class BucketFiles extends FileSystemProvider {
  private record Attributes(String fileKey, boolean isDirectory, long size)
      implements BasicFileAttributes {
    @Override
    public FileTime lastModifiedTime() {
      return FileTime.fromMillis(0);
    }

    @Override
    public FileTime lastAccessTime() {
      return lastModifiedTime();
    }

    @Override
    public FileTime creationTime() {
      return lastModifiedTime();
    }

    @Override
    public boolean isRegularFile() {
      return !isDirectory;
    }

    @Override
    public boolean isSymbolicLink() {
      return false;
    }

    @Override
    public boolean isOther() {
      return false;
    }
  }

  private final BucketStore store;
  private final BucketFileSystem system = new BucketFileSystem(this);

  /** Under BUCKET/KEY. */
  private final NavigableMap<String, ObjectStore.Entry> objects = new TreeMap<>();

  private boolean traceless;

  private BucketFiles(BucketStore store) {
    this.store = store;
  }

  /**
   * The object of this key if it has content, or else the folder. The store is the whole bucket.
   */
  public static Path open(BucketStore store, BucketUrl url) throws IOException {
    BucketFiles files = new BucketFiles(store);
    Optional<ObjectStore.Entry> named = url.isFolder() ? Optional.empty() : store.find(url.key());
    List<ObjectStore.Entry> found = new ArrayList<>(named.stream().toList());
    if (named.filter(object -> object.size() > 0).isEmpty()) {
      found.addAll(store.listWithMarkers(url.asFolder()));
    }
    if (url.isFolder() && found.isEmpty()) {
      // A bucket has no trace of a folder whose files have all gone.
      files.traceless = true;
      found.add(new ObjectStore.Entry(url.key(), 0, ""));
    }
    found.forEach(object -> files.objects.put(url.bucket() + "/" + object.key(), object));
    for (ObjectStore.Entry object : found) {
      String name = url.bucket() + "/" + object.key();
      if (!files.inside(name).isEmpty()) {
        if (object.size() > 0) {
          throw Failure.badInput(BucketUrl.SCHEME + name + " is both an object and a folder");
        }
        files.objects.remove(name);
      }
    }
    return new BucketPath(
        files.system, (url.bucket() + "/" + url.key()).replaceFirst("/\\z", ""), true);
  }

  /** Whether it is a bucket's folder without any object, which may be emptied or misspelled. */
  public static boolean isTraceless(Path opened) {
    return opened.getFileSystem().provider() instanceof BucketFiles files && files.traceless;
  }

  /** The names in a folder. The character 0 follows the slash. */
  private Set<String> inside(String folder) {
    return objects.subMap(folder + "/", folder + "0").keySet();
  }

  private Attributes attributes(Path path) throws NoSuchFileException {
    String name = ((BucketPath) path).text();
    ObjectStore.Entry object = objects.get(name);
    if (object == null && inside(name).isEmpty()) {
      throw new NoSuchFileException(path.toString());
    }
    return new Attributes(name, object == null, object == null ? 0 : object.size());
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    ObjectStore.Entry object = objects.get(((BucketPath) path).text());
    if (object == null) {
      throw new NoSuchFileException(path.toString());
    }
    return store.channel(object);
  }

  @Override
  public DirectoryStream<Path> newDirectoryStream(
      Path folder, DirectoryStream.Filter<? super Path> filter) throws IOException {
    String own = ((BucketPath) folder).text();
    Set<Path> children = new LinkedHashSet<>();
    for (String name : inside(own)) {
      if (name.equals(own + "/")
          && BucketStore.marksFolder(Objects.requireNonNull(objects.get(name)))) {
        continue;
      }
      int slash = name.indexOf('/', own.length() + 1);
      Path child = new BucketPath(system, slash < 0 ? name : name.substring(0, slash), true);
      if (filter.accept(child)) {
        children.add(child);
      }
    }
    return new DirectoryStream<>() {
      @Override
      public Iterator<Path> iterator() {
        return children.iterator();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    var _ = attributes(path);
    if (Stream.of(modes).anyMatch(mode -> mode != AccessMode.READ)) {
      throw new AccessDeniedException(path.toString());
    }
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    return type.cast(attributes(path));
  }

  @Override
  public Map<String, Object> readAttributes(Path path, String names, LinkOption... options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <V extends FileAttributeView> @Nullable V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    return null;
  }

  @Override
  public String getScheme() {
    return "s3";
  }

  @Override
  public boolean isSameFile(Path one, Path other) {
    return one.equals(other);
  }

  @Override
  public boolean isHidden(Path path) {
    return false;
  }

  @Override
  public FileSystem newFileSystem(URI uri, Map<String, ?> settings) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileSystem getFileSystem(URI uri) {
    return system;
  }

  @Override
  public Path getPath(URI uri) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileStore getFileStore(Path path) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void createDirectory(Path folder, FileAttribute<?>... attributes) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void delete(Path path) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void copy(Path from, Path to, CopyOption... options) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void move(Path from, Path to, CopyOption... options) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void setAttribute(Path path, String name, Object value, LinkOption... options) {
    throw new ReadOnlyFileSystemException();
  }
}
