package org.evenmatch.faults;

import java.util.List;
import java.util.SplittableRandom;

/**
 * The clients of a large followed data set, whose rules stay. One writes the {@link LargeChanges},
 * and the others read named publications, old ones too. The history keeps digests of their answers.
 */
final class LargeOrderClients extends OrderClients {
  static final String PREFIX = "large-";

  private final LargeChanges changes;

  LargeOrderClients(Http http, Writes writes, History history, String prefix) {
    super(http, writes, history, PREFIX + prefix);
    changes = new LargeChanges(history.setup.seed(), LargeChanges.RECORDS);
    beside(this::begin);
  }

  static boolean sent(Op op) {
    return op.request.contains("/v1/datasets/" + PREFIX);
  }

  private void begin(SplittableRandom random) throws InterruptedException {
    while (changes.count < LargeChanges.SOURCES) {
      write(random);
    }
    follow(LargeChanges::jobFile, random);
    repeat(
        600,
        own -> {
          write(own);
          if (own.nextInt(4) == 0) {
            awaitPublished(own);
          }
        });
    repeat(500, this::recordPublications);
    repeat(1000, own -> history.add(readSomething(anyNode(own), own)));
  }

  private void write(SplittableRandom random) throws InterruptedException {
    LargeChanges.Change change = changes.next();
    send("", changes.count, change.path(), change.content(), random);
  }

  private Op readSomething(String address, SplittableRandom random) {
    FollowedChanges.Keys keys = LargeChanges.someKeys(LargeChanges.RECORDS, random);
    long one = somePublication(random);
    long other = somePublication(random);
    String at = "&publication=" + one;
    return switch (random.nextInt(30)) {
      case 0 -> read(address, "published?format=csv" + at);
      case 1, 2 -> read(address, "merged?format=csv&since=" + Math.max(1, one - 2) + at);
      case 3, 4, 5 -> read(address, "changes?since=" + Math.min(one, other) + at);
      case 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17 ->
          read(address, "find?where=b=" + keys.b() + at);
      default -> digested(match(address, keys, at, "c", "d"));
    };
  }

  @Override
  Op read(String address, String request) {
    return digested(super.read(address, request));
  }

  private static Op digested(Op op) {
    if (op.ok()) {
      String[] columns =
          switch (op.about.substring(0, op.about.indexOf('?'))) {
            case "published" -> new String[] {"id", "entity_id"};
            case "changes" -> new String[] {"id", "old_entity_id", "new_entity_id"};
            case "merged" -> new String[] {"entity_id", "members", "a"};
            case "find" -> new String[] {"id", "entity_id", "a"};
            default -> new String[] {"match_id", "entity_id", "score"};
          };
      op.digest = digest(FollowChecker.rows(op, columns));
    }
    op.answer = "";
    return op;
  }

  static Digest digest(List<List<String>> rows) {
    var digest = new Digest.Builder();
    rows.forEach(row -> digest.entity(row.getFirst(), row.toString()));
    return digest.build();
  }
}
