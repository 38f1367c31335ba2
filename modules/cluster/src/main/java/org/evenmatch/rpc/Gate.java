package org.evenmatch.rpc;

/** Says who a node is on each connection that it opens, and judges each call that it receives. */
public interface Gate {
  /** Has no identity, and admits every call. */
  Gate OPEN =
      new Gate() {
        @Override
        public String identity() {
          return "";
        }

        @Override
        public void admit(String caller, String operation) {}
      };

  /** One line of text. It may change while connections are open. */
  String identity();

  /** Whether this is the node's own address, rather than an alias or that of another node. */
  default boolean isAt(String address) {
    return true;
  }

  /** Throws a {@code Failure} unless a caller of this identity may call the operation. */
  void admit(String caller, String operation);
}
