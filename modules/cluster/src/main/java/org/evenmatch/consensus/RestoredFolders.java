package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.ClusterIds;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.FolderPlace;

/**
 * Makes the data folders of stopped nodes those of a new cluster, whose voters may start on any
 * addresses. Each folder changes in one step and remembers its former id, so a restore that was cut
 * off is simply made again.
 */
public final class RestoredFolders {
  /** What must be done once the folders are found fit, and before any of them changes. */
  public interface Preparation {
    void run() throws IOException;
  }

  private RestoredFolders() {}

  /** A folder that has never joined a cluster stays as it is. */
  public static void restore(List<Path> paths, String cluster, Preparation first)
      throws IOException {
    List<DataFolder> opened = new ArrayList<>();
    try {
      for (Path path : paths) {
        if (!DataFolder.exists(path)) {
          throw Failure.badInput(path + " is not the data folder of a node");
        }
        opened.add(DataFolder.open(path));
      }
      List<DataFolder> folders = opened.stream().filter(it -> needs(it, cluster)).toList();
      String former = folders.isEmpty() ? "" : commonCluster(folders);
      first.run();
      for (DataFolder folder : folders) {
        folder.restore(cluster, former, RaftNodeManager.newestLog(folder));
      }
      for (DataFolder folder : opened) {
        FolderPlace.forget(folder);
      }
    } finally {
      opened.forEach(DataFolder::close);
    }
  }

  private static boolean needs(DataFolder folder, String cluster) {
    String own = folder.hello().cluster();
    if (own.equals(cluster) && !folder.restored().from().isEmpty()) {
      return false;
    }
    if (ClusterIds.related(own, cluster) || ClusterIds.related(folder.restored().from(), cluster)) {
      throw Failure.badInput(
          "%s has belonged to cluster %s before; a restore needs a new id"
              .formatted(folder.path(), cluster));
    }
    return !own.isEmpty();
  }

  /** The cluster that all the folders belong to, or did before a restore that was cut off. */
  private static String commonCluster(List<DataFolder> folders) {
    return clusters(folders.getFirst())
        .filter(id -> folders.stream().allMatch(folder -> clusters(folder).anyMatch(id::equals)))
        .findFirst()
        .orElseThrow(
            () ->
                Failure.badInput(
                    "the folders belong to different clusters; restore those of one only: "
                        + folders.stream()
                            .map(it -> it.path() + " is of " + it.hello().cluster())
                            .toList()));
  }

  private static Stream<String> clusters(DataFolder folder) {
    return Stream.of(folder.hello().cluster(), folder.restored().from())
        .filter(id -> !id.isEmpty());
  }
}
