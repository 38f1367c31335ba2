package org.evenmatch.faults;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One client operation: what was sent, what came back, and when, in Unix milliseconds. */
final class Op {
  enum Kind {
    /** A load or a deletion. */
    BATCH,
    /** A load, replacement or deletion of the {@link Libraries}, with all its attempts. */
    CHANGE,
    UNDO,
    /** The numbers of a data set's batches that compaction has merged, in {@code records}. */
    MERGED,
    /** Ends when the job's id is printed. */
    RUN,
    WAIT,
    CANCEL,
    DROP_JOB,
    DROP_DATASET,
    /** A load under the name of a data set whose drop was confirmed. */
    RELOAD,
    /** Asks at the end for what was loaded like that. */
    DESCRIBE,
    PAIRS,
    ENTITIES,
    REPORT,
    VERIFY,
    /** A batch or a job that is sent again under its key. */
    REPEAT,
    /** The run's jobs as the cluster lists them at the end, in {@code records}. */
    LIST,
    /** A load, or a job's start, end or drop, that the {@link PublicationClients} need. */
    PREPARE,
    /** The override or the publication of the night in {@code batch}, with all its attempts. */
    OVERRIDE,
    PUBLISH,
    REVERT,
    /** Reads of the catalogue, whose bodies are in {@code answer}. */
    OVERRIDES,
    PUBLICATIONS,
    PUBLISHED,
    CHANGES,
    ENTITY,
    /** Change number {@code batch} of the series that {@code about} names, with all attempts. */
    FOLLOWED_CHANGE,
    /** The follow with the number in {@code batch}, until its first publication. */
    FOLLOW,
    REVERT_TO,
    /** A wait until all that was saved before is published. */
    AWAIT_ROUND,
    /** The changes of one publication of the followed data set, and the list of all. */
    ROUND,
    ROUNDS,
    /** Any other read of it, with the request in {@code about}. */
    FOLLOWED_READ,
    /** A call of {@code sync} at the step of the {@link Feeds} in {@code most}. */
    SYNC,
    /** A read for the {@link FeedChecker}, with its subject in {@code about}. */
    FEED_READ,
    /** The step of the {@link ShortOrders} that {@code about} names. */
    ORDER_STEP,
    /** Its outcome is in {@code answer}. */
    BACKUP
  }

  /** The exit of a command that the harness ended on purpose. */
  static final int ABANDONED = -1;

  /** The exit of a command that did not end in any reasonable time. */
  static final int HUNG = -2;

  public Kind kind;
  public String dataset = "";
  public int batch;
  public String job = "";
  public Double minScore;
  public List<String> records = List.of();

  /** The id that was looked up, or the publication since which changes were read. */
  public String about = "";

  /** The command line or the URL. */
  public String request = "";

  /** The {@code Idempotency-Key}, if the harness chose one, and what the cluster answered. */
  public String key = "";

  public String answer = "";

  /** The first and the last state that a read may show. */
  public long least;

  public long most;

  public long start;

  /** When a read that the harness then held up got its first bytes. */
  public long begun;

  /** A batch's last byte was not sent before this. */
  public long lastByte;

  public long end;

  /** The command's exit code, or the one that matches the HTTP status. */
  public int exit;

  public String message = "";

  /** The cluster that an HTTP answer named. */
  public String cluster = "";

  public Digest digest;
  public Set<String> tags = Set.of();

  /** Whether an export that failed left its file. */
  public boolean leftFile;

  /** Whether it was sent again under a new key, so that it may already have been done. */
  public boolean retaken;

  public String state = "";
  public long recordCount;
  public long pairCount;
  public Map<Double, Long> scores = Map.of();

  /** Whether the report shows the stages for records with many keys. */
  public boolean manyKeys;

  /** Of a job that built on another. */
  public long changedRecords;

  public String fullBecause = "";

  static Op of(Kind kind, String job) {
    var op = new Op();
    op.kind = kind;
    op.job = job;
    return op;
  }

  Op as(String subject, long first, long last) {
    about = subject;
    least = first;
    most = last;
    return this;
  }

  boolean ok() {
    return exit == 0;
  }

  String answered(String field) {
    return History.JSON.readTree(answer).required(field).asString();
  }

  boolean readsPublication() {
    return kind == Kind.PUBLISHED || kind == Kind.CHANGES || kind == Kind.ENTITY;
  }

  /** {@link PublicationChecker} judges whether another change did come first. */
  boolean revertsTooLate() {
    return kind == Kind.REVERT && exit == 2 && message.contains("only the latest publication");
  }

  /** A revert without a number that met another revert. */
  boolean revertsARevert() {
    return kind == Kind.REVERT
        && exit == 2
        && about.isEmpty()
        && message.contains("has taken back");
  }

  boolean isRefusedRevert() {
    return revertsTooLate() || revertsARevert();
  }

  boolean missesEntity() {
    return kind == Kind.ENTITY && namesNoEntity();
  }

  /** Any other refusal of a look-up is wrong. */
  boolean namesNoEntity() {
    return exit == 2
        && message.matches(".*the latest publication of \\S+ has no (record|entity) .*");
  }

  boolean readsAllPairs() {
    return kind == Kind.PAIRS && ok() && minScore == null && records.isEmpty();
  }

  @Override
  public String toString() {
    return "[%s at %s for %d ms: exit %d %s%s]"
        .formatted(
            request.isEmpty() ? kind : request,
            Instant.ofEpochMilli(start),
            end - start,
            exit,
            state,
            message.isEmpty() ? "" : " " + message);
  }
}
