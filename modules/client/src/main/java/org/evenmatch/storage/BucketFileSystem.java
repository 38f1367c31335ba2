package org.evenmatch.storage;

import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.util.List;
import java.util.Set;

/** Leads from a {@link BucketPath} to its {@link BucketFiles}. */
final class BucketFileSystem extends FileSystem {
  private final BucketFiles files;

  BucketFileSystem(BucketFiles files) {
    this.files = files;
  }

  @Override
  public BucketFiles provider() {
    return files;
  }

  @Override
  public Path getPath(String first, String... more) {
    return new BucketPath(
        this, more.length == 0 ? first : first + "/" + String.join("/", more), false);
  }

  @Override
  public void close() {}

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public boolean isReadOnly() {
    return true;
  }

  @Override
  public String getSeparator() {
    return "/";
  }

  @Override
  public List<Path> getRootDirectories() {
    return List.of();
  }

  @Override
  public List<FileStore> getFileStores() {
    return List.of();
  }

  @Override
  public Set<String> supportedFileAttributeViews() {
    return Set.of("basic");
  }

  @Override
  public PathMatcher getPathMatcher(String pattern) {
    throw new UnsupportedOperationException();
  }

  @Override
  public UserPrincipalLookupService getUserPrincipalLookupService() {
    throw new UnsupportedOperationException();
  }

  @Override
  public WatchService newWatchService() {
    throw new UnsupportedOperationException();
  }
}
