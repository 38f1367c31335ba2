package org.evenmatch.analysis;

import java.io.Reader;
import org.evenmatch.analysis.code.PrefixCode;
import org.evenmatch.base.ByteWriter;

/** Bodies as texts of the {@link BodyCodec} in a {@link PrefixCode}. */
record SmallBodies(PrefixCode code, PrefixCode keyCode) implements BodyCode {
  @Override
  public Writer writer() {
    ByteWriter text = new ByteWriter();
    return (ids, fields, row, leftOut, out) -> {
      BodyCodec.text(ids, fields, row, leftOut, text);
      code.write(text, 0, out);
      return text.size() - PrefixCode.TEXT;
    };
  }

  @Override
  public Reader reader(KeyPrefixes prefixes, int fields) {
    return new BodyReader(code, keyCode, prefixes, fields);
  }

  @Override
  public String id(byte[] bytes, int from, int to) {
    return BodyCodec.id(code, bytes, from, to);
  }

  @Override
  public long hash(byte[] bytes, int from, int to) {
    return EntryFormat.hash(bytes, from, to);
  }

  @Override
  public int textBytes(byte[] bytes, int from, int to) {
    return BodyCodec.textLength(code, bytes, from, to);
  }

  /** A byte of text takes at least a bit. */
  @Override
  public boolean mayExceed(long bodyBytes, long textBytes) {
    return Byte.SIZE * bodyBytes > textBytes;
  }
}
