package harbourline;

import harbourline.v1.LedgerOuterClass.Problem;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Records what a client sends, and alters what it gets. An answer that becomes null breaks its
 * call, and one that becomes a problem fails it with that.
 */
final class Tap implements ClientInterceptor {
  private final List<Object> sent = new CopyOnWriteArrayList<>();
  private final UnaryOperator<Object> alter;
  private final Consumer<Object> beforeSending;

  Tap(UnaryOperator<Object> alter) {
    this(request -> {}, alter);
  }

  Tap(Consumer<Object> beforeSending, UnaryOperator<Object> alter) {
    this.beforeSending = beforeSending;
    this.alter = alter;
  }

  /** Loses the first few answers that fit, after the node has done what they report. */
  static Tap losing(int count, Predicate<Object> fits) {
    AtomicInteger left = new AtomicInteger(count);
    return new Tap(answer -> fits.test(answer) && left.getAndDecrement() > 0 ? null : answer);
  }

  <Q> List<Q> sent(Class<Q> kind) {
    return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  @Override
  public <Q, A> ClientCall<Q, A> interceptCall(
      MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void sendMessage(Q request) {
        beforeSending.accept(request);
        sent.add(request);
        super.sendMessage(request);
      }

      @Override
      public void start(Listener<A> listener, Metadata headers) {
        super.start(new Altering<>(listener, delegate()), headers);
      }
    };
  }

  private final class Altering<A> extends SimpleForwardingClientCallListener<A> {
    private final ClientCall<?, A> call;
    private final Metadata added = new Metadata();
    private boolean isBroken;

    Altering(ClientCall.Listener<A> listener, ClientCall<?, A> call) {
      super(listener);
      this.call = call;
    }

    @Override
    @SuppressWarnings("unchecked")
    public void onMessage(A answer) {
      A altered = (A) alter.apply(answer);
      isBroken |= altered == null;
      if (altered instanceof Problem problem) {
        added.put(Try.PROBLEM, problem);
        isBroken = true;
      }
      if (isBroken) {
        call.cancel("The answer is lost.", null);
      } else {
        super.onMessage(altered);
      }
    }

    @Override
    public void onClose(Status end, Metadata trailers) {
      trailers.merge(added);
      super.onClose(isBroken ? Status.UNAVAILABLE : end, trailers);
    }
  }
}
