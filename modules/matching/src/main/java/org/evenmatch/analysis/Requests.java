package org.evenmatch.analysis;

import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/** Asks the parts for the {@link KeptRecords} that a shard's blocks need. */
final class Requests {
  private final TaskContext.PartitionWriter output;
  private final Probes probes;
  private final ByteWriter request = new ByteWriter();
  private final Checksum.Builder sent = new Checksum.Builder();

  Requests(TaskContext.PartitionWriter output, Probes probes) {
    this.output = output;
    this.probes = probes;
  }

  /**
   * Asks for the record of an entry whose earlier keys start at an offset, and end at its stub.
   *
   * @param sizeClass the block's, or {@link SizeClass#COUNT} if its pairs are not known
   * @return the most bytes that the record's body has, as code or as text
   */
  int add(long keyLow, int sizeClass, byte[] bytes, int earlierKeys, int stub) {
    ByteReader in = new ByteReader(bytes, stub, bytes.length - stub);
    in.skip(in.readVarInt());
    in.skip(1 + Long.BYTES); // The stub's sign, and the body's hash.
    int part = in.readVarInt();
    long number = in.readVar();
    for (int at = earlierKeys; at < stub; at += KeyCodec.size(bytes, at)) {
      number++;
    }
    request.truncate(0);
    request.writeVar(number);
    request.writeVar(sizeClass);
    output.write(probes.requestsOf(part), request.array(), 0, request.size());
    sent.add(KeptRecords.digest(keyLow, part, number));
    return in.readVarInt();
  }

  Checksum sent() {
    return sent.build();
  }
}
