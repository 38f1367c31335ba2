package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;

/**
 * Which files are referred to, and which nodes hold them.
 *
 * <p>An owner is open, then closed for ever, and only an open owner gains files. So a file that is
 * garbage once stays garbage, and acting on that knowledge late is safe.
 */
public final class FileTable {
  @JsonProperty private int copies = 1;
  @JsonProperty private final TreeSet<String> open = new TreeSet<>();
  @JsonProperty private final TreeSet<String> closed = new TreeSet<>();
  @JsonProperty private final TreeSet<String> departed = new TreeSet<>();
  @JsonProperty private final TreeMap<String, FileRef> files = new TreeMap<>();

  /** Sets how many holders a new file needs: one more than the losses tolerated. */
  public void requireCopies(int count) {
    copies = count;
  }

  /** Stops counting a node's copies, for good. Call it when the node stops being a member. */
  public void forgetHolder(String node) {
    if (departed.add(node)) {
      files.replaceAll((_, file) -> file.holders().contains(node) ? amongMembers(file) : file);
    }
  }

  /** Lets an owner write files. Does nothing if the owner is, or ever was, open. */
  public void open(String owner) {
    FileNames.checkOwner(owner);
    if (!closed.contains(owner)) {
      open.add(owner);
    }
  }

  public boolean isOpen(String owner) {
    return open.contains(owner);
  }

  public boolean isClosed(String owner) {
    return closed.contains(owner);
  }

  /** Starts to refer to files that the owner wrote. Files that are already known stay as is. */
  public void adopt(String owner, List<FileRef> adopted) {
    if (!isOpen(owner)) {
      throw Failure.notNow(owner + " has ended, so its files can no longer be kept");
    }
    List<FileRef> fresh = new ArrayList<>();
    for (FileRef file : adopted) {
      if (!FileNames.owner(file.name()).equals(owner)) {
        throw new Failure(Failure.Kind.INTERNAL, owner + " did not write file " + file.name());
      }
      if (!files.containsKey(file.name())) {
        FileRef held = amongMembers(file);
        if (held.holders().size() < copies) {
          throw Failure.notNow(
              "file %s is on %d of the cluster's nodes and needs %d"
                  .formatted(file.name(), held.holders().size(), copies));
        }
        fresh.add(held);
      }
    }
    fresh.forEach(file -> files.put(file.name(), file));
  }

  /** Ends an owner. Its files other than the named become garbage. Only the first call counts. */
  public void close(String owner, Collection<String> keepNames) {
    if (isClosed(owner)) {
      return;
    }
    Set<String> keep = new HashSet<>(keepNames);
    for (String name : keepNames) {
      if (!files.containsKey(name)) {
        throw new Failure(Failure.Kind.INTERNAL, "file " + name + " was never adopted");
      }
    }
    end(owner, keep);
  }

  /** Ends an owner if it is open, and makes all its files garbage. */
  public void release(String owner) {
    end(owner, Set.of());
  }

  /** The file with its current holders, if anything refers to it. */
  public Optional<FileRef> find(String name) {
    return Optional.ofNullable(files.get(name));
  }

  /** The nodes that hold a file now; none if nothing refers to it. */
  public List<String> holders(String name) {
    return find(name).map(FileRef::holders).orElse(List.of());
  }

  /** The files that an owner has adopted and still keeps, by name. */
  public List<FileRef> filesOf(String owner) {
    // '/' follows '.', so this range is the names that start with the owner and a dot.
    return files.subMap(owner + ".", owner + "/").values().stream()
        .filter(file -> FileNames.owner(file.name()).equals(owner))
        .toList();
  }

  /** Whether nothing refers to a file, or ever will. An unknown owner's files are not garbage. */
  public boolean isGarbage(String name) {
    return isClosed(FileNames.owner(name)) && !files.containsKey(name);
  }

  private void end(String owner, Set<String> keep) {
    open.remove(owner);
    closed.add(owner);
    for (FileRef file : filesOf(owner)) {
      if (!keep.contains(file.name())) {
        files.remove(file.name());
      }
    }
  }

  private FileRef amongMembers(FileRef file) {
    List<String> holders =
        file.holders().stream().distinct().filter(node -> !departed.contains(node)).toList();
    return new FileRef(file.name(), file.size(), holders);
  }
}
