package org.evenmatch.format;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.input.BoundedInputStream;
import org.evenmatch.base.Failure;

/** Reads the files of a zip or tar archive in their order. An archive that is not whole fails. */
final class Archives {
  private static final int TAR_BLOCK = 512;

  private final UnpackedInput archive;
  private final IOConsumer<UnpackedInput> reader;
  private boolean found;

  private Archives(UnpackedInput archive, IOConsumer<UnpackedInput> reader) {
    this.archive = archive;
    this.reader = reader;
  }

  /** Whether the bytes are an archive. Refuses the kinds that cannot be read. */
  static boolean isArchive(UnpackedInput file) throws IOException {
    String head = file.head();
    if (head.startsWith("\u00D0\u00CF\u0011\u00E0")) {
      throw workbook(file);
    }
    if (head.startsWith("7z\u00BC\u00AF") || head.startsWith("Rar!\u001A")) {
      throw Failure.badInput(file.fileName() + " is a 7z or RAR archive; unpack it first");
    }
    return isZip(head)
        || head.startsWith("ustar\0", 257)
        || head.startsWith("ustar  \0", 257)
        || (file.fileName().matches("(?is).*\\.(tgz|tar(\\.\\w+)?)") && head.indexOf('\0') >= 0);
  }

  static void read(UnpackedInput archive, Path tempDir, IOConsumer<UnpackedInput> reader)
      throws IOException {
    Archives members = new Archives(archive, reader);
    if (isZip(archive.head())) {
      archive.asFile(tempDir, members::readZip);
    } else {
      members.readTar();
    }
    if (!members.found) {
      throw Failure.badInput(archive.fileName() + " is an archive without files of records");
    }
  }

  private static boolean isZip(String head) {
    return head.startsWith("PK\3\4") || head.startsWith("PK\5\6");
  }

  private void readZip(Path path) throws IOException {
    try (ZipFile zip = unpack("zip", () -> ZipFile.builder().setPath(path).get())) {
      if (zip.getEntry("[Content_Types].xml") != null || zip.getEntry("mimetype") != null) {
        throw workbook(archive);
      }
      for (ZipArchiveEntry entry : Collections.list(zip.getEntries())) {
        if (entry.isDirectory()
            || !InputFolders.holdsRecords(archive.fileName(), entry.getName())) {
          continue;
        }
        if (!zip.canReadEntryData(entry)) {
          throw refused(entry.getName(), "is encrypted, or packed by an unusual method");
        }
        CRC32 sum = new CRC32();
        try (InputStream in = unpack("zip", () -> zip.getInputStream(entry))) {
          readMember(entry.getName(), archive.unpacked(new CheckedInputStream(in, sum), "zip"));
        }
        if (sum.getValue() != entry.getCrc()) {
          throw archive.damage("zip", new IOException("wrong checksum of " + entry.getName()));
        }
      }
    }
  }

  private void readTar() throws IOException {
    BoundedInputStream bytes = BoundedInputStream.builder().setInputStream(archive.bytes()).get();
    TarArchiveInputStream tar = new TarArchiveInputStream(bytes, TAR_BLOCK, "UTF-8");
    long end = 0;
    for (TarArchiveEntry entry; (entry = unpack("tar", tar::getNextEntry)) != null; ) {
      end = bytes.getCount() + Math.ceilDiv(entry.getSize(), TAR_BLOCK) * TAR_BLOCK;
      if (entry.isDirectory() || !InputFolders.holdsRecords(archive.fileName(), entry.getName())) {
        continue;
      }
      if (entry.isLink() || entry.isSymbolicLink()) {
        throw refused(entry.getName(), "is a link");
      }
      readMember(entry.getName(), archive.unpacked(tar, "tar"));
    }
    // The library takes the end of the file for the end of the archive, and the other way round.
    if (bytes.getCount() < end + TAR_BLOCK) {
      throw archive.damage("tar", new IOException("no end marker"));
    }
    for (int next; (next = archive.bytes().read()) >= 0; ) {
      if (next != 0) {
        throw archive.damage("tar", new IOException("data after the end marker"));
      }
    }
  }

  private void readMember(String name, InputStream in) throws IOException {
    found = true;
    try (UnpackedInput member = new UnpackedInput(archive.fileName() + "/" + name, in, archive)) {
      if (isArchive(member)) {
        throw refused(name, "is an archive itself");
      }
      reader.accept(member);
    }
  }

  /** Runs a step of the library, whose failures on a damaged archive are of many types. */
  private <T> T unpack(String kind, Callable<T> step) {
    try {
      return step.call();
    } catch (Exception e) {
      throw Thread.currentThread().isInterrupted()
          ? Failure.notNow("interrupted")
          : archive.damage(kind, e);
    }
  }

  private Failure refused(String member, String cause) {
    return Failure.badInput(
        archive.fileName() + ": " + member + " " + cause + "; unpack the archive first");
  }

  private static Failure workbook(UnpackedInput file) {
    return Failure.badInput(
        file.fileName()
            + " is a workbook or another office document; save its sheet as CSV in UTF-8");
  }
}
