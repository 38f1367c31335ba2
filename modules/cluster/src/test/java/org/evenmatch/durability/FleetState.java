package org.evenmatch.durability;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;
import org.evenmatch.metadata.file.ChangeCopies;
import org.evenmatch.metadata.member.AdmitMember;

/** A replicated state with members and files. A node's zone is the first letter of its id. */
public final class FleetState {
  static final String BOOT = "boot";

  public final Set<String> down = new HashSet<>();
  ClusterState state = ClusterState.tolerating(2);
  private int saved;

  /** Takes the ids of the first members, with spaces between them. */
  public FleetState(String nodes) {
    state.files().open("owner");
    ids(nodes).forEach(this::join);
  }

  static List<String> ids(String nodes) {
    return List.of(nodes.split(" "));
  }

  /** Admits a node, which then audits its disk. */
  public MemberTable.Standing join(String id) {
    MemberTable.Standing standing =
        new AdmitMember(new Member(id, id, id, id.substring(0, 1), 1, 1L << 30)).apply(state);
    change(id, List.of(), List.of()).apply(state);
    return standing;
  }

  public FileRef save(int size, List<String> holders) {
    FileRef file = new FileRef("owner." + saved++, size, holders);
    state.files().adopt("owner", List.of(file));
    return file;
  }

  /** Reports copies that a node has made, and copies that it would give up. */
  public void report(String node, List<String> gained, List<FileRef> surplus) {
    change(node, gained, surplus).apply(state);
  }

  ChangeCopies change(String node, List<String> gained, List<FileRef> surplus) {
    return new ChangeCopies(node, files().ledger(node).turn(), BOOT, gained, List.of(), surplus);
  }

  public FileLocations files() {
    return state.files().locations();
  }

  public List<Peer> peers() {
    MemberTable members = state.members();
    return members.all().stream()
        .map(
            it ->
                new Peer(
                    it, BOOT, !down.contains(it.id()), false, members.draining(it.id()), 1L << 40))
        .toList();
  }

  public DurabilityPolicy policy() {
    return new DurabilityPolicy(2, peers());
  }

  /** Takes nodes down, and returns those of all dead nodes that expire. */
  List<String> kill(String nodes) {
    down.addAll(ids(nodes));
    return ExpireMembers.of(state, peers(), _ -> true).apply(state).ids();
  }
}
