package org.evenmatch.analysis;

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

  /** Where the id starts in the stub at an offset. */
  static int idOf(byte[] bytes, int stub) {
    ByteReader in = new ByteReader(bytes, stub, bytes.length - stub);
    in.readVar();
    in.readVar();
    return in.position();
  }

  /** Asks for the record of an entry whose earlier keys start at an offset, and end at its stub. */
  void add(long keyLow, byte[] bytes, int earlierKeys, int stub) {
    ByteReader in = new ByteReader(bytes, stub, bytes.length - stub);
    int part = in.readVarInt();
    long number = in.readVar();
    for (int at = earlierKeys; at < stub; at += KeyCodec.size(bytes, at)) {
      number++;
    }
    request.truncate(0);
    request.writeVar(number);
    output.write(probes.requestsOf(part), request.array(), 0, request.size());
    sent.add(KeptRecords.digest(keyLow, part, number));
  }

  Checksum sent() {
    return sent.build();
  }
}
