package org.evenmatch.base;

/**
 * Memory whose size only the data tells, such as a decoder's dictionary. Code announces it here
 * before it allocates, and the request that runs on the thread reserves it, waits for it or is
 * refused. Outside a request, nothing is counted.
 */
public final class WorkingMemory implements AutoCloseable {
  /** Reserves for one request. */
  public interface Account {
    /** Adds bytes, or gives them back. It may wait, or throw a refusal that names the purpose. */
    void add(long bytes, String purpose);
  }

  /** What an account throws, which says nothing about the soundness of the data. */
  public static final class NoRoom extends Failure {
    public NoRoom(Kind kind, String message) {
      super(kind, message);
    }
  }

  private static final ScopedValue<Account> ACCOUNT = ScopedValue.newInstance();

  private final Account account = ACCOUNT.orElse((_, _) -> {});
  private final String purpose;
  private long held;

  /** Holds nothing yet. The purpose begins a sentence, as "unpacking this file" does. */
  public WorkingMemory(String purpose) {
    this.purpose = purpose;
  }

  /** Charges an account with what the work announces on this thread. */
  public static <T, X extends Throwable> T charging(
      Account account, ScopedValue.CallableOp<T, X> work) throws X {
    return ScopedValue.where(ACCOUNT, account).call(work);
  }

  /** Holds at least so many bytes from now on. */
  public void need(long bytes) {
    if (bytes > held) {
      account.add(bytes - held, purpose);
      held = bytes;
    }
  }

  /** Holds so many bytes more. */
  public void add(long bytes) {
    need(held + bytes);
  }

  /** Gives all back. It may be used again afterwards. */
  @Override
  public void close() {
    if (held > 0) {
      account.add(-held, purpose);
      held = 0;
    }
  }
}
