package org.evenmatch.files;

/** Some bytes of a stored file. */
public record FileRange(FileRef file, int offset, int length) {
  public byte[] read(FileSource files) {
    return files.read(file, offset, length);
  }
}
