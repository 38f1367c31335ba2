package org.evenmatch.files;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;

/** Files as a node sees them that holds none. Look-ups and their answers travel encoded. */
public final class RemoteFiles implements FileSource, FileWork.Runner {
  private final FileSource files;
  private final Set<String> fetched = ConcurrentHashMap.newKeySet();
  private final AtomicInteger fanOuts = new AtomicInteger();

  public RemoteFiles(FileSource files) {
    this.files = files;
  }

  /** The names of the files of which the node itself has read any part. */
  public Set<String> fetched() {
    return fetched;
  }

  public int fanOuts() {
    return fanOuts.get();
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    fetched.add(file.name());
    return files.read(file, offset, length);
  }

  @Override
  public FileWork.Runner holders() {
    return this;
  }

  @Override
  public <A extends Packed> A run(FileWork<A> work) {
    return runAll(List.of(work)).getFirst();
  }

  @Override
  public <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works) {
    fanOuts.incrementAndGet();
    return works.stream().map(this::atHolder).toList();
  }

  private <A extends Packed> A atHolder(FileWork<A> work) {
    FileWork<?> arrived = Wire.decode(Wire.encode(work), FileWork.class);
    return Wire.decode(Wire.encode(arrived.run(files)), work.answerType());
  }
}
