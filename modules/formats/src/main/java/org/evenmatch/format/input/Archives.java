package org.evenmatch.format.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.input.BoundedInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.format.chunk.HivePartitions;
import org.jspecify.annotations.Nullable;

/** Reads the files of a zip or tar archive in their order. An archive that is not whole fails. */
public final class Archives {
  private static final int TAR_BLOCK = 512;

  /** Most writers fill the archive up to this size, and the others not at all. */
  private static final int TAR_RECORD = 20 * TAR_BLOCK;

  // GNU tar's own types of entry.
  private static final byte TAR_LISTING = 'D';
  private static final byte TAR_CONTINUATION = 'M';
  private static final byte TAR_LABEL = 'V';

  private static final Set<String> OFFICE_FILES = Set.of("[Content_Types].xml", "mimetype");
  private static final Pattern OAI_PAGE = Pattern.compile("<(\\w+:)?OAI-PMH[\\s>]");

  private final UnpackedInput archive;
  private final IOConsumer<UnpackedInput> reader;
  private final WriterMarks marks;
  private boolean found;
  private String lastPage = "";

  private Archives(UnpackedInput archive, IOConsumer<UnpackedInput> reader) {
    this.archive = archive;
    this.reader = reader;
    marks = new WriterMarks(archive.fileName());
  }

  /** Whether the bytes are an archive. Refuses the kinds that cannot be read. */
  public static boolean isArchive(UnpackedInput file) throws IOException {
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

  public static void read(
      UnpackedInput archive, Path tempDir, RecordSink sink, IOConsumer<UnpackedInput> reader)
      throws IOException {
    Archives members = new Archives(archive, reader);
    if (isZip(archive.head())) {
      members.readZip(tempDir);
    } else {
      members.readTar(sink);
    }
    members.marks.finish();
    if (!members.found) {
      throw Failure.badInput(archive.fileName() + " is an archive without files of records");
    }
  }

  private static boolean isZip(String head) {
    return head.startsWith("PK\3\4") || head.startsWith("PK\5\6");
  }

  private void readZip(Path tempDir) throws IOException {
    try (TemporaryFile file = TemporaryFile.aboveReserve(tempDir)) {
      file.appendAll(archive.bytes());
      forEachEntry(
          unpack("zip", () -> new ZipDirectory(file)),
          entry -> {
            if (OFFICE_FILES.contains(entry.name().path())) {
              throw workbook(archive);
            }
          });
      ZipDirectory zip = unpack("zip", () -> new ZipDirectory(file));
      forEachEntry(zip, entry -> readEntry(zip, entry));
    }
  }

  private void forEachEntry(ZipDirectory zip, IOConsumer<ZipDirectory.Entry> action)
      throws IOException {
    for (ZipDirectory.Entry entry; (entry = unpack("zip", zip::next)) != null; ) {
      action.accept(entry);
    }
  }

  private void readEntry(ZipDirectory zip, ZipDirectory.Entry entry) throws IOException {
    String name = entry.name().path();
    if (entry.name().unclear()) {
      throw refused(name, "may or may not be hidden, as its name is not UTF-8");
    }
    if (!isWanted(name) || name.endsWith("/")) {
      return;
    }
    if (!entry.isReadable()) {
      throw refused(name, "is encrypted, or packed by an unusual method");
    }
    CRC32 sum = new CRC32();
    try (InputStream in = unpack("zip", () -> zip.open(entry))) {
      readMember(name, archive.unpacked(new CheckedInputStream(in, sum), "zip", true));
    }
    if (sum.getValue() != entry.crc()) {
      throw archive.damage("zip", new IOException("wrong checksum of " + name));
    }
  }

  private void readTar(RecordSink sink) throws IOException {
    BoundedInputStream bytes = BoundedInputStream.builder().setInputStream(archive.bytes()).get();
    HeaderLimit limit = new HeaderLimit(bytes);
    long end;
    do {
      end = bytes.getCount() + Math.floorMod(-bytes.getCount(), TAR_BLOCK);
      bytes.readNBytes((int) (end - bytes.getCount()));
    } while (readTarEntry(limit));
    // The library takes the end of the file for the end of the archive, and the other way round.
    if (bytes.getCount() < end + TAR_BLOCK) {
      throw archive.damage("tar", new IOException("no end marker"));
    }
    try {
      Packing.requireZeros(bytes);
    } catch (IOException e) {
      throw archive.damage("tar", e);
    }
    // Zeros in the place of the last files look like the end marker and its padding.
    long padding = bytes.getCount() - end - 2 * TAR_BLOCK;
    if (archive.isPlain()
        && padding > 0
        && (padding >= TAR_RECORD || bytes.getCount() % TAR_RECORD != 0)) {
      sink.endedInZeros(
          new Reject(
              archive.fileName(),
              "byte " + end,
              "more zero bytes follow the last file than tar writes by default; write it without -b, or pack it with gzip"));
    }
  }

  /** Reads the next entry up to its padding, and tells whether there was one. */
  private boolean readTarEntry(HeaderLimit in) throws IOException {
    // One reader for all entries would gather their global headers.
    TarArchiveInputStream tar = new TarArchiveInputStream(in, TAR_BLOCK, "UTF-8");
    TarArchiveEntry entry = unpack("tar", () -> in.header(tar::getNextEntry));
    if (entry == null) {
      return false;
    }
    if (!entry.isCheckSumOK()) {
      throw archive.damage("tar", new IOException("wrong checksum of a header"));
    }
    // The library gives a question mark for bytes that are not UTF-8.
    String name = entry.getName().replace('?', '\uFFFD');
    if (entry.getLinkFlag() == TAR_LISTING || entry.getExtraPaxHeader("GNU.dumpdir") != null) {
      throw refused(name, "is the listing of an incremental backup, which may leave out files");
    }
    if (entry.getLinkFlag() == TAR_CONTINUATION) {
      throw refused(name, "goes on from another volume");
    }
    InputStream content = archive.unpacked(tar, "tar", entry.isSparse());
    if (entry.getLinkFlag() == TAR_LABEL || !isWanted(name) || entry.isDirectory()) {
      content.transferTo(OutputStream.nullOutputStream());
    } else if ((entry.isLink() || entry.isSymbolicLink()) && !SideFiles.isNamedLikeNote(name)) {
      throw refused(name, "is a link");
    } else {
      readMember(name, content);
    }
    return true;
  }

  private boolean isWanted(String name) {
    if (name.length() > InputLimits.PATH_LENGTH) {
      throw Failure.badInput(
          "%s: a file's path is over the limit of %d characters"
              .formatted(archive.fileName(), InputLimits.PATH_LENGTH));
    }
    marks.see(name);
    return !SideFiles.isKnown(name) || WriterMarks.isCommit(name);
  }

  private void readMember(String name, InputStream in) throws IOException {
    String path = HivePartitions.asPlainFolder(archive.fileName()) + "/" + name;
    try (UnpackedInput member = new UnpackedInput(path, in, archive)) {
      if (isArchive(member)) {
        throw refused(name, "is an archive itself");
      }
      if (WriterMarks.isCommit(name)) {
        member.readAll(() -> marks.readCommit(name, member.bytes()));
      } else if (SideFiles.isNote(path, member.head())) {
        member.readAll(() -> {});
      } else {
        found = true;
        checkPageOrder(name, member.head());
        reader.accept(member);
      }
    }
  }

  /**
   * A later page of a harvest changes an earlier one's records. A stream cannot be sorted, and the
   * order in which a folder was packed is often chance.
   */
  private void checkPageOrder(String name, String head) {
    if (OAI_PAGE.matcher(head).find()) {
      if (NaturalOrder.descend(lastPage, name)) {
        throw refused(name, "is a page of a harvest, and was packed after " + lastPage);
      }
      lastPage = name;
    }
  }

  /** Runs a step of the library, whose failures on a damaged archive are of many types. */
  private <T extends @Nullable Object> T unpack(String kind, Callable<T> step) {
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
