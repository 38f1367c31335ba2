package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.evenmatch.base.FileLookups;
import org.evenmatch.consensus.LogSummary.Health;

/**
 * One file of a Raft log. It is read whole and then parsed, because Ratis's own reader throws the
 * same exception for a failed read as for bad bytes.
 *
 * <p>An entry is a length, that many bytes and a CRC32C, and the unwritten part of the file is
 * zeros.
 */
final class StoredSegment {
  /**
   * A segment's file.
   *
   * @param last the index of its last entry, or the highest number if it is still open
   */
  record Name(Path file, long first, long last) {
    boolean open() {
      return last == Long.MAX_VALUE;
    }
  }

  private static final Pattern NAME =
      Pattern.compile("log_(?:inprogress_)?(\\d{1,18})(?:-(\\d{1,18}))?");
  private static final int SECTOR = 512;

  /** The protobuf tag of an entry's first field, its term. */
  private static final int TERM_TAG = 8;

  private final byte[] file;

  private StoredSegment(byte[] file) {
    this.file = file;
  }

  /** Oldest first. */
  static List<Name> list(Path folder) throws IOException {
    List<Name> segments = new ArrayList<>();
    for (String file : FileLookups.names(folder)) {
      Matcher name = NAME.matcher(file);
      if (name.matches()) {
        long last = name.group(2) == null ? Long.MAX_VALUE : Long.parseLong(name.group(2));
        segments.add(new Name(folder.resolve(file), Long.parseLong(name.group(1)), last));
      }
    }
    segments.sort(Comparator.comparingLong(Name::first).thenComparingLong(Name::last));
    return segments;
  }

  /** Passes on the entries up to the first bad one, and tells what follows them. */
  static Health read(Name name, Consumer<LogEntryProto> entries) throws IOException {
    StoredSegment segment = new StoredSegment(Files.readAllBytes(name.file));
    int at = segment.headerBytes();
    if (at < SegmentedRaftLogFormat.getHeaderLength()) {
      return name.open() && segment.isUnwrittenFrom(at) ? Health.WHOLE : Health.DAMAGED;
    }
    for (; segment.isEntry(at); at = segment.end(at)) {
      LogEntryProto entry = segment.entry(at);
      entries.accept(entry);
      if (entry.getIndex() == name.last) {
        return Health.WHOLE;
      }
    }
    return name.open() ? segment.tail(at) : Health.DAMAGED;
  }

  private int headerBytes() {
    int length = Math.min(file.length, SegmentedRaftLogFormat.getHeaderLength());
    return SegmentedRaftLogFormat.matchHeader(file, 0, length);
  }

  private boolean isUnwrittenFrom(int start) {
    return SegmentedRaftLogFormat.isTerminator(file, start, file.length - start);
  }

  /** Tells damage after the last good entry from a write that was cut off. */
  private Health tail(int bad) {
    if (isUnwrittenFrom(bad)) {
      return Health.WHOLE;
    }
    for (int at = bad + 1; at < file.length; at++) {
      if (file[at] != 0 && isEntry(at)) {
        return Health.DAMAGED;
      }
    }
    if (isWritten(bad)) {
      return Health.DAMAGED;
    }
    return outlastsFile(bad) ? Health.WHOLE : Health.TORN;
  }

  /** No voter has acknowledged an entry for which the file had not yet grown. */
  private boolean outlastsFile(int start) {
    try {
      long length = input(start).readRawVarint32();
      return length > 0 && length <= RatisSettings.ENTRY_LIMIT.getSize() && end(start) < 0;
    } catch (IOException _) {
      return file.length - start < Integer.BYTES;
    }
  }

  private LogEntryProto entry(int start) {
    try {
      return LogEntryProto.parseFrom(input(start).readByteBuffer());
    } catch (IOException e) {
      throw new IllegalStateException("byte " + start + " begins no entry", e);
    }
  }

  private CodedInputStream input(int start) {
    return CodedInputStream.newInstance(file, start, file.length - start);
  }

  private boolean isEntry(int start) {
    int end = end(start);
    if (end < 0) {
      return false;
    }
    int body = start;
    while (file[body] < 0) {
      body++;
    }
    if (file[body + 1] != TERM_TAG) {
      return false;
    }
    return checksum(start, end) == storedChecksum(end);
  }

  private int checksum(int start, int end) {
    CRC32C crc = new CRC32C();
    crc.update(file, start, end - Integer.BYTES - start);
    return (int) crc.getValue();
  }

  private int storedChecksum(int end) {
    return ByteBuffer.wrap(file).getInt(end - Integer.BYTES);
  }

  /** Where an entry that starts here would end, or -1 if its length is impossible. */
  private int end(int start) {
    if (start >= file.length) {
      return -1;
    }
    try {
      CodedInputStream in = input(start);
      long length = in.readRawVarint32();
      long end = start + length + in.getTotalBytesRead() + Integer.BYTES;
      return length > 0 && end <= file.length ? (int) end : -1;
    } catch (IOException _) {
      return -1;
    }
  }

  /** A write that was cut off leaves zeros at the entry's end, or up to the end of a sector. */
  private boolean isWritten(int start) {
    int end = end(start);
    if (end < 0) {
      return false;
    }
    int stored = storedChecksum(end);
    int unwritten = Integer.numberOfTrailingZeros(stored) / Byte.SIZE * Byte.SIZE;
    if (stored == 0 || (stored ^ checksum(start, end)) >>> unwritten == 0) {
      return false;
    }
    boolean zeros = true;
    for (int at = start; at < end; at++) {
      zeros &= file[at] == 0;
      if ((at + 1) % SECTOR == 0) {
        if (zeros) {
          return false;
        }
        zeros = true;
      }
    }
    return true;
  }
}
