package org.evenmatch.consensus;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslHandler;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.evenmatch.rpc.Handshakes;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.PeerCheck;

/** Puts the connections of the Raft port under {@link Handshakes}. */
final class RaftPortGuard extends ChannelInboundHandlerAdapter {
  /** No static initializer makes them, as one that finds no free descriptor never runs again. */
  private static final Map<String, EventLoopGroup> THREADS = new ConcurrentHashMap<>();

  private final Handshakes handshakes = new Handshakes();

  private final Credentials credentials;

  private RaftPortGuard(Credentials credentials) {
    this.credentials = credentials;
  }

  /** gRPC takes a listener only together with threads. Like its own, all servers share these. */
  static EventLoopGroup acceptor() {
    return threads(1, "raft-acceptor");
  }

  static EventLoopGroup workers() {
    return threads(0, "raft-network");
  }

  private static EventLoopGroup threads(int count, String name) {
    return THREADS.computeIfAbsent(
        name, _ -> new NioEventLoopGroup(count, new DefaultThreadFactory(name, true)));
  }

  static ServerChannel listener(Credentials credentials) {
    ServerChannel listener = new NioServerSocketChannel();
    listener.pipeline().addLast(new RaftPortGuard(credentials));
    return listener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    CompletableFuture<Boolean> outcome = handshakes.begin();
    connection.pipeline().addFirst(new Observer(outcome));
    context.fireChannelRead(connection);
    var _ = connection.closeFuture().addListener(_ -> outcome.complete(false));
    var _ =
        outcome.thenAccept(
            succeeded -> {
              if (!succeeded) {
                var _ = connection.close();
              } else {
                closeOnceDistrusted(connection);
              }
            });
  }

  private void closeOnceDistrusted(Channel connection) {
    PeerCheck peer =
        credentials.checkOfNode(connection.pipeline().get(SslHandler.class).engine().getSession());
    Runnable check =
        () -> {
          if (!peer.passes()) {
            var _ = connection.close();
          }
        };
    check.run();
    Future<?> checks = connection.eventLoop().scheduleWithFixedDelay(check, 1, 1, TimeUnit.SECONDS);
    var _ = connection.closeFuture().addListener(_ -> checks.cancel(false));
  }

  /** Waits for gRPC to have added its TLS handler. */
  private static final class Observer extends ChannelInboundHandlerAdapter {
    private final CompletableFuture<Boolean> outcome;

    Observer(CompletableFuture<Boolean> outcome) {
      this.outcome = outcome;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      SslHandler tls = context.pipeline().get(SslHandler.class);
      if (tls != null) {
        // After a failure, the handler sends its alert and closes.
        var _ = tls.handshakeFuture().addListener(done -> succeedIf(done.isSuccess()));
        context.pipeline().remove(this);
      }
      context.fireChannelRead(bytes);
    }

    private void succeedIf(boolean succeeded) {
      if (succeeded) {
        outcome.complete(true);
      }
    }
  }
}
