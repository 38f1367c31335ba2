package org.evenmatch.dataset.index;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.evenmatch.base.ByteReader;

/** Half of SHA-256, for where a hash stands for its text. XXH3 collides for crafted texts. */
public final class StrongHash {
  private static final ThreadLocal<StrongHash> OF_THREAD = ThreadLocal.withInitial(StrongHash::new);

  private final MessageDigest digest = newDigest();
  private final byte[] sum = new byte[digest.getDigestLength()];

  private StrongHash() {}

  /** For a text that comes in pieces. */
  public static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public static HashValue128 of(byte[] bytes, int offset, int length) {
    return OF_THREAD.get().hash(bytes, offset, length);
  }

  private HashValue128 hash(byte[] bytes, int offset, int length) {
    digest.update(bytes, offset, length);
    try {
      digest.digest(sum, 0, sum.length);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
    return new HashValue128(ByteReader.longAt(sum, 0), ByteReader.longAt(sum, Long.BYTES));
  }
}
