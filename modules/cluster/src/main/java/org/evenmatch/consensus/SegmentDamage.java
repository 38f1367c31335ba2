package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * Tells damage in an open segment from a write that was cut off. An entry is a length, that many
 * bytes and a CRC32C, and the unwritten part of the file is zeros.
 */
final class SegmentDamage {
  private static final int SECTOR = 512;

  /** The protobuf tag of an entry's first field, its term. */
  private static final int TERM_TAG = 8;

  private final byte[] file;

  private SegmentDamage(byte[] file) {
    this.file = file;
  }

  /** Whether the file has more than a torn write after the last entry that could be read. */
  static boolean isIn(byte[] file, long lastIndex) throws IOException {
    SegmentDamage segment = new SegmentDamage(file);
    int bad = SegmentedRaftLogFormat.getHeaderLength();
    while (segment.isEntry(bad)) {
      if (segment.index(bad) > lastIndex) {
        return true;
      }
      bad = segment.end(bad);
    }
    for (int at = bad + 1; at < file.length; at++) {
      if (file[at] != 0 && segment.isEntry(at)) {
        return true;
      }
    }
    return segment.isWritten(bad);
  }

  private long index(int start) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(file, start, file.length - start);
    return LogEntryProto.parseFrom(in.readByteBuffer()).getIndex();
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
      CodedInputStream in = CodedInputStream.newInstance(file, start, file.length - start);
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
