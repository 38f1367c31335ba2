package org.evenmatch.storage;

import java.net.URI;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A path among {@link BucketFiles}. Dots and empty names mean nothing special in a key.
 *
 * @param text the names between slashes, of which an absolute path's first is the bucket's
 */
record BucketPath(BucketFileSystem system, String text, boolean isAbsolute) implements Path {
  private List<String> names() {
    return List.of(text.split("/", -1));
  }

  @Override
  public BucketFileSystem getFileSystem() {
    return system;
  }

  @Override
  public @Nullable Path getRoot() {
    return null;
  }

  @Override
  public Path getFileName() {
    return getName(getNameCount() - 1);
  }

  @Override
  public @Nullable Path getParent() {
    int slash = text.lastIndexOf('/');
    return slash < 0 ? null : new BucketPath(system, text.substring(0, slash), isAbsolute);
  }

  @Override
  public int getNameCount() {
    return names().size();
  }

  @Override
  public Path getName(int index) {
    return subpath(index, index + 1);
  }

  @Override
  public Path subpath(int from, int to) {
    return system.getPath(String.join("/", names().subList(from, to)));
  }

  @Override
  public boolean startsWith(Path other) {
    return other instanceof BucketPath && (this + "/").startsWith(other + "/");
  }

  @Override
  public boolean endsWith(Path other) {
    return other instanceof BucketPath && ("/" + this).endsWith("/" + other);
  }

  @Override
  public Path normalize() {
    return this;
  }

  @Override
  public Path resolve(Path other) {
    return other.isAbsolute() ? other : new BucketPath(system, text + "/" + other, isAbsolute);
  }

  @Override
  public Path relativize(Path inner) {
    if (!inner.startsWith(this)) {
      throw new IllegalArgumentException(inner + " is not in " + this);
    }
    return inner.subpath(getNameCount(), inner.getNameCount());
  }

  @Override
  public Path toAbsolutePath() {
    return new BucketPath(system, text, true);
  }

  @Override
  public Path toRealPath(LinkOption... options) {
    return toAbsolutePath();
  }

  @Override
  public URI toUri() {
    throw new UnsupportedOperationException();
  }

  @Override
  public WatchKey register(
      WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int compareTo(Path other) {
    return toString().compareTo(other.toString());
  }

  @Override
  public String toString() {
    return isAbsolute ? BucketUrl.SCHEME + text : text;
  }
}
