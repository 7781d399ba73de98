package harbourline;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusOr;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.stream.Stream;

/** Resolves the names that gRPC does not take for hosts, such as a container's bank_a. */
final class AnyHost extends NameResolverProvider {
  private static final String SCHEME = "harbourline";

  static {
    NameResolverRegistry.getDefaultRegistry().register(new AnyHost());
  }

  static String target(String hostAndPort) {
    return SCHEME + "://" + hostAndPort;
  }

  @Override
  protected boolean isAvailable() {
    return true;
  }

  @Override
  protected int priority() {
    return 0;
  }

  @Override
  public String getDefaultScheme() {
    return SCHEME;
  }

  @Override
  public NameResolver newNameResolver(URI target, NameResolver.Args args) {
    String[] parts = target.getAuthority().split(":");
    int port = Integer.parseInt(parts[1]);
    return new NameResolver() {
      private Listener2 listener;

      @Override
      public String getServiceAuthority() {
        return "harbourline.invalid";
      }

      @Override
      public void start(Listener2 listener) {
        this.listener = listener;
        refresh();
      }

      @Override
      public void refresh() {
        args.getOffloadExecutor().execute(() -> resolve(parts[0], port, listener));
      }

      @Override
      public void shutdown() {}
    };
  }

  private static void resolve(String host, int port, NameResolver.Listener2 listener) {
    try {
      var addresses =
          Stream.of(InetAddress.getAllByName(host))
              .map(it -> new EquivalentAddressGroup(new InetSocketAddress(it, port)))
              .toList();
      var result = NameResolver.ResolutionResult.newBuilder();
      listener.onResult(result.setAddressesOrError(StatusOr.fromValue(addresses)).build());
    } catch (UnknownHostException error) {
      listener.onError(Status.UNAVAILABLE.withCause(error));
    }
  }
}
