package harbourline;

import harbourline.v1.LedgerGrpc;
import harbourline.v1.LedgerOuterClass.GetOffsetRequest;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import io.grpc.stub.MetadataUtils;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.apache.commons.io.IOUtils;

/** The connections to the replicas of one participant. */
final class Transport implements AutoCloseable {
  private static final int MAX_RESPONSE_BYTES = 256 << 20;

  /**
   * Only an unanswered ping shows that a connection is dead, since a silent call may just be
   * waiting. gRPC allows no shorter time.
   */
  private static final int PING_AFTER_MS = 10_000;

  private static final int SILENCE_MS = 5_000;
  private static final Pattern HOST_AND_PORT = Pattern.compile("[\\w.-]+:(\\d{1,5})");
  private static final Pattern TOKEN = Pattern.compile("\\p{Print}{0,262144}");
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> TICKET =
      Metadata.Key.of("harbourline-ticket", Metadata.ASCII_STRING_MARSHALLER);

  private final List<ManagedChannel> channels;
  private final Supplier<String> token;
  private final String ticket;
  private final Selection selection;

  /** Probes use this, so that the supplier is never called from their thread. */
  private volatile String lastToken = "";

  Transport(Profile profile, ClientInterceptor... interceptors) {
    if (profile.endpoints().isEmpty()) {
      throw ProblemException.badProfile("it names no endpoint");
    }
    try {
      var authority =
          IOUtils.toInputStream(Profile.readText(profile.authority()), StandardCharsets.UTF_8);
      // The default provider refuses Ed25519, which a certificate has after a rotation of keys.
      var tls =
          GrpcSslContexts.configure(SslContextBuilder.forClient(), SslProvider.JDK)
              .trustManager(authority)
              .build();
      var builders = profile.endpoints().stream().map(Transport::builderFor).toList();
      channels =
          builders.stream()
              .map(
                  it ->
                      it.sslContext(tls)
                          .overrideAuthority(profile.serverName())
                          .maxInboundMessageSize(MAX_RESPONSE_BYTES)
                          .intercept(interceptors)
                          .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, SILENCE_MS)
                          .keepAliveTime(PING_AFTER_MS, TimeUnit.MILLISECONDS)
                          .keepAliveTimeout(SILENCE_MS, TimeUnit.MILLISECONDS)
                          .disableRetry()
                          .directExecutor()
                          .build())
              .toList();
    } catch (SSLException | IllegalArgumentException error) {
      throw ProblemException.badProfile(error.getMessage());
    }
    token = profile.token();
    ticket = profile.ticket();
    selection = new Selection(channels.size(), this::probe);
  }

  private static NettyChannelBuilder builderFor(String endpoint) {
    URI address = URI.create(endpoint.startsWith("https://") ? endpoint : "https://" + endpoint);
    if (address.getPort() >= 0) {
      return NettyChannelBuilder.forAddress(address.getHost(), address.getPort());
    }
    var parts = HOST_AND_PORT.matcher(String.valueOf(address.getAuthority()));
    if (!parts.matches() || Integer.parseInt(parts.group(1)) > 65_535) {
      throw ProblemException.badProfile("`" + endpoint + "` is not HOST:PORT");
    }
    return NettyChannelBuilder.forTarget(AnyHost.target(parts.group()));
  }

  int replicaCount() {
    return channels.size();
  }

  /** Begins one try at the replica whose turn it is. */
  <Q, A> Try<Q, A> begin(MethodDescriptor<Q, A> method) {
    Metadata headers = prepare();
    return begin(method, headers, turn());
  }

  <Q, A> Try<Q, A> begin(MethodDescriptor<Q, A> method, long turn) {
    return begin(method, prepare(), turn);
  }

  private <Q, A> Try<Q, A> begin(MethodDescriptor<Q, A> method, Metadata headers, long turn) {
    return new Try<>(channels.get(selection.replicaOf(turn)), method, headers, selection, turn);
  }

  /** Returns the headers of a try. A client that has been idle may move to another replica. */
  private Metadata prepare() {
    if (channels.get(0).isShutdown()) {
      throw new IllegalStateException("The client is closed.");
    }
    String fresh = token.get().strip();
    // gRPC would write any other text to its log.
    if (!TOKEN.matcher(fresh).matches()) {
      throw ProblemException.badProfile("a token is one line of at most 256 KiB");
    }
    lastToken = fresh;
    selection.noteUse();
    return headers(fresh);
  }

  long turn() {
    return selection.turn();
  }

  private Metadata headers(String token) {
    Metadata headers = new Metadata();
    headers.put(AUTHORIZATION, "Bearer " + token);
    if (!ticket.isEmpty()) {
      headers.put(TICKET, ticket);
    }
    return headers;
  }

  private Optional<Probes.Answer> probe(int replica, Duration timeout) {
    var stub =
        LedgerGrpc.newBlockingStub(channels.get(replica))
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers(lastToken)))
            .withDeadlineAfter(timeout);
    long began = System.nanoTime();
    try {
      var answer = stub.getOffset(GetOffsetRequest.getDefaultInstance());
      Duration roundTrip = Duration.ofNanos(System.nanoTime() - began);
      Duration lag = Duration.ofMillis(Integer.toUnsignedLong(answer.getLagMs()));
      return Optional.of(new Probes.Answer(roundTrip, lag, answer.getOffset()));
    } catch (StatusRuntimeException error) {
      channels.get(replica).resetConnectBackoff();
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
