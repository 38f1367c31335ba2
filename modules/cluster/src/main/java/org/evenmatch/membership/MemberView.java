package org.evenmatch.membership;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.Cluster.Peer;

/**
 * All members as the leader last described them. A view is named by a hash of its content, so a new
 * leader can send differences from a view that its predecessor made.
 */
public final class MemberView {
  record Delta(List<Peer> changed, List<String> gone) {}

  public static final MemberView EMPTY = new MemberView(List.of());

  private final List<Peer> peers;
  private final Map<String, Peer> byId = new HashMap<>();
  private final long standingDigest;
  private final long digest;

  MemberView(Collection<Peer> members) {
    peers = members.stream().sorted(Comparator.comparing(peer -> peer.member().name())).toList();
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    for (Peer peer : peers) {
      byId.put(peer.member().id(), peer);
      // A member's settings change only with a new boot.
      hash.putString(peer.member().id())
          .putString(peer.boot())
          .putBoolean(peer.up())
          .putBoolean(peer.voter())
          .putBoolean(peer.draining())
          .putBoolean(peer.departure().leaving())
          .putLong(peer.departure().restsUntil())
          .putString(Objects.toString(peer.diskFault(), ""))
          .putString(Objects.toString(peer.slow(), ""));
    }
    standingDigest = hash.getAsLong();
    peers.forEach(peer -> hash.putLong(peer.freeBytes()));
    digest = hash.getAsLong();
  }

  /** Ordered by name. */
  public List<Peer> peers() {
    return peers;
  }

  public Optional<Peer> peer(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  public boolean sameButForSpace(MemberView other) {
    return standingDigest == other.standingDigest;
  }

  long digest() {
    return digest;
  }

  /** The compressed difference that turns {@code base} into this view. */
  byte[] since(MemberView base) {
    List<Peer> changed =
        peers.stream().filter(peer -> !peer.equals(base.byId.get(peer.member().id()))).toList();
    List<String> gone = base.byId.keySet().stream().filter(id -> !byId.containsKey(id)).toList();
    byte[] delta = Wire.encode(new Delta(changed, gone));
    return Compression.compress(delta, 0, delta.length);
  }

  MemberView plus(byte[] difference) {
    Delta delta = Wire.decode(Compression.decompress(difference), Delta.class);
    Map<String, Peer> next = new HashMap<>(byId);
    delta.gone().forEach(next::remove);
    delta.changed().forEach(peer -> next.put(peer.member().id(), peer));
    return new MemberView(next.values());
  }
}
