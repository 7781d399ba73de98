package harbourline;

import harbourline.v1.LedgerGrpc;
import harbourline.v1.LedgerOuterClass.AllUpdatesBatch;
import harbourline.v1.LedgerOuterClass.AmendInstructionRequest;
import harbourline.v1.LedgerOuterClass.AmendOfferRequest;
import harbourline.v1.LedgerOuterClass.AnnounceEntryRequest;
import harbourline.v1.LedgerOuterClass.AnnounceEntryResponse;
import harbourline.v1.LedgerOuterClass.AnnounceEventRequest;
import harbourline.v1.LedgerOuterClass.Calendar;
import harbourline.v1.LedgerOuterClass.CancelEventRequest;
import harbourline.v1.LedgerOuterClass.CancelInstructionRequest;
import harbourline.v1.LedgerOuterClass.CancelOfferRequest;
import harbourline.v1.LedgerOuterClass.CoordinateRequest;
import harbourline.v1.LedgerOuterClass.Event;
import harbourline.v1.LedgerOuterClass.ExchangeRequest;
import harbourline.v1.LedgerOuterClass.ExchangeResponse;
import harbourline.v1.LedgerOuterClass.FollowAllUpdatesRequest;
import harbourline.v1.LedgerOuterClass.FollowUpdatesRequest;
import harbourline.v1.LedgerOuterClass.GetAccessRequest;
import harbourline.v1.LedgerOuterClass.GetAccessResponse;
import harbourline.v1.LedgerOuterClass.GetBalancesRequest;
import harbourline.v1.LedgerOuterClass.GetBalancesResponse;
import harbourline.v1.LedgerOuterClass.GetCalendarRequest;
import harbourline.v1.LedgerOuterClass.GetInstructionRequest;
import harbourline.v1.LedgerOuterClass.GetOfferRequest;
import harbourline.v1.LedgerOuterClass.GetOffsetRequest;
import harbourline.v1.LedgerOuterClass.GetOffsetResponse;
import harbourline.v1.LedgerOuterClass.GetPublicKeysRequest;
import harbourline.v1.LedgerOuterClass.GetReceiptRequest;
import harbourline.v1.LedgerOuterClass.GetReconciliationRequest;
import harbourline.v1.LedgerOuterClass.GetReconciliationResponse;
import harbourline.v1.LedgerOuterClass.GetRegistryRequest;
import harbourline.v1.LedgerOuterClass.GetRegistryResponse;
import harbourline.v1.LedgerOuterClass.GetTradeRequest;
import harbourline.v1.LedgerOuterClass.InstructRequest;
import harbourline.v1.LedgerOuterClass.InstructionStatus;
import harbourline.v1.LedgerOuterClass.ListAccountChangesRequest;
import harbourline.v1.LedgerOuterClass.ListAccountChangesResponse;
import harbourline.v1.LedgerOuterClass.ListAccountsRequest;
import harbourline.v1.LedgerOuterClass.ListAccountsResponse;
import harbourline.v1.LedgerOuterClass.ListContractsRequest;
import harbourline.v1.LedgerOuterClass.ListContractsResponse;
import harbourline.v1.LedgerOuterClass.ListEventsRequest;
import harbourline.v1.LedgerOuterClass.ListEventsResponse;
import harbourline.v1.LedgerOuterClass.ListInstructionsRequest;
import harbourline.v1.LedgerOuterClass.ListInstructionsResponse;
import harbourline.v1.LedgerOuterClass.ListMandatesRequest;
import harbourline.v1.LedgerOuterClass.ListMandatesResponse;
import harbourline.v1.LedgerOuterClass.ListOffersRequest;
import harbourline.v1.LedgerOuterClass.ListOffersResponse;
import harbourline.v1.LedgerOuterClass.ListTradesByIdRequest;
import harbourline.v1.LedgerOuterClass.ListTradesByIdResponse;
import harbourline.v1.LedgerOuterClass.ListTradesInFlightRequest;
import harbourline.v1.LedgerOuterClass.ListTradesInFlightResponse;
import harbourline.v1.LedgerOuterClass.ListUpdatesRequest;
import harbourline.v1.LedgerOuterClass.ListUpdatesResponse;
import harbourline.v1.LedgerOuterClass.MakeOfferRequest;
import harbourline.v1.LedgerOuterClass.Offer;
import harbourline.v1.LedgerOuterClass.PublicKeys;
import harbourline.v1.LedgerOuterClass.Receipt;
import harbourline.v1.LedgerOuterClass.SetAccountRequest;
import harbourline.v1.LedgerOuterClass.SetAccountResponse;
import harbourline.v1.LedgerOuterClass.SetMandatesRequest;
import harbourline.v1.LedgerOuterClass.SetMandatesResponse;
import harbourline.v1.LedgerOuterClass.SubmitRequest;
import harbourline.v1.LedgerOuterClass.SubmitSealedRequest;
import harbourline.v1.LedgerOuterClass.TradeStatus;
import harbourline.v1.LedgerOuterClass.UpdateBatch;
import io.grpc.ClientInterceptor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A handle on one participant, which any number of threads may share.
 *
 * <p>Each method is the call of that name in {@code ledger.proto}. A request that names no party
 * speaks for the profile's.
 *
 * <p>A call is sent again, unchanged, for as long as a retry can help and patience lasts. That is
 * safe because its id and expiry are fixed before the first send. To carry on after a crash of your
 * own, choose the expiry yourself, store it with the request, and make the same call again.
 *
 * <p>A call that fails throws {@link ProblemException}. Once any try may have taken effect, the
 * code is {@code UNAVAILABLE}, whatever the last try met, and the message has the id and the
 * expiry.
 */
public final class Client implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Calls calls;

  /**
   * Dials at the first call, so the node need not be up yet. Interceptors see every try, and must
   * not block.
   */
  public Client(Profile profile, ClientInterceptor... interceptors) {
    this(
        new Calls(
            new Transport(profile, interceptors), profile.party(), PATIENCE, new AtomicLong()));
  }

  private Client(Calls calls) {
    this.calls = calls;
  }

  /** Makes a client from a profile as {@code harbourline init} writes it. */
  public static Client fromProfile(Path file) {
    return new Client(Profile.load(file));
  }

  /**
   * Returns a handle on the same connections, whose calls give up after this, and not two minutes.
   */
  public Client withPatience(Duration patience) {
    return new Client(new Calls(calls.transport(), calls.party(), patience, calls.seen()));
  }

  /** Returns the party for which a request speaks if it names none. */
  public String party() {
    return calls.party();
  }

  /** Makes later reads reflect an offset that another node, or an earlier process, has reported. */
  public void resumeFrom(long offset) {
    calls.observe(offset);
  }

  /**
   * Returns the ledger's time after a while from now, for a deadline. Your own clock may differ.
   */
  public long timeAfter(Duration span) {
    return calls.timeAfter(span);
  }

  /** Hands in a whole trade under the others' mandates, and returns its outcome. */
  public TradeStatus submit(SubmitRequest request) {
    return new Change<>(calls, LedgerGrpc.getSubmitMethod(), request).make();
  }

  /** Hands in a trade that the Rust library has sealed, and returns its outcome. */
  public TradeStatus submitSealed(SubmitSealedRequest request) {
    return new Change<>(calls, LedgerGrpc.getSubmitSealedMethod(), request).make();
  }

  /**
   * Gives one side of a trade. It returns once that is in the log or, with {@code wait}, has ended.
   */
  public TradeStatus instruct(InstructRequest request) {
    return new Change<>(calls, LedgerGrpc.getInstructMethod(), request).make();
  }

  /** Does the same, to settle within this span from now. A repeat keeps the first call's time. */
  public TradeStatus instruct(InstructRequest request, Duration within) {
    return new Change<>(calls, LedgerGrpc.getInstructMethod(), request).makeWithin(within);
  }

  /**
   * Submits a trade once all sides have instructed. Without a settle-by time, it waits for the
   * outcome.
   */
  public TradeStatus coordinate(CoordinateRequest request) {
    return new Change<>(calls, LedgerGrpc.getCoordinateMethod(), request).make();
  }

  /** Does the same, to settle within this span from now. A repeat keeps the first call's time. */
  public TradeStatus coordinate(CoordinateRequest request, Duration within) {
    return new Change<>(calls, LedgerGrpc.getCoordinateMethod(), request).makeWithin(within);
  }

  /** Holds or releases an instruction, or changes its priority or the party's deadline. */
  public InstructionStatus amendInstruction(AmendInstructionRequest request) {
    return new Change<>(calls, LedgerGrpc.getAmendInstructionMethod(), request).make();
  }

  /** Withdraws an instruction, or throws {@code TOO_LATE} if its trade is in flight or settled. */
  public InstructionStatus cancelInstruction(CancelInstructionRequest request) {
    return new Change<>(calls, LedgerGrpc.getCancelInstructionMethod(), request).make();
  }

  /**
   * Offers to deliver or receive. It returns once that is in the log or, with {@code wait}, has
   * ended.
   */
  public Offer makeOffer(MakeOfferRequest request) {
    return new Change<>(calls, LedgerGrpc.getMakeOfferMethod(), request).make();
  }

  /** Does the same, to settle within this span from now. A repeat keeps the first call's time. */
  public Offer makeOffer(MakeOfferRequest request, Duration within) {
    return new Change<>(calls, LedgerGrpc.getMakeOfferMethod(), request).makeWithin(within);
  }

  /** Changes what is given. Lifting the hold also withdraws the party's request to cancel. */
  public Offer amendOffer(AmendOfferRequest request) {
    return new Change<>(calls, LedgerGrpc.getAmendOfferMethod(), request).make();
  }

  /** Cancels an unmatched offer. A matched one is on hold until the counterparty cancels too. */
  public Offer cancelOffer(CancelOfferRequest request) {
    return new Change<>(calls, LedgerGrpc.getCancelOfferMethod(), request).make();
  }

  /** Tells the console's users of a deal that is about to be sent. It is safe to repeat. */
  public AnnounceEntryResponse announceEntry(AnnounceEntryRequest request) {
    return calls.read(LedgerGrpc.getAnnounceEntryMethod(), request);
  }

  /** Grants, replaces or revokes mandates. It chooses a change's id and expiry, unless you have. */
  public SetMandatesResponse setMandates(SetMandatesRequest request) {
    return new Change<>(calls, LedgerGrpc.getSetMandatesMethod(), request).make();
  }

  /**
   * Opens, freezes or closes an account. It chooses the change's id and, for an opening, its {@code
   * as_of}, unless you have.
   */
  public SetAccountResponse setAccount(SetAccountRequest request) {
    return new Change<>(calls, LedgerGrpc.getSetAccountMethod(), request).make();
  }

  /** As an issuer, has the nodes pay a coupon, a cash dividend or a redemption to every holder. */
  public Event announceEvent(AnnounceEventRequest request) {
    return new Change<>(calls, LedgerGrpc.getAnnounceEventMethod(), request).make();
  }

  /** Returns once the event can never pay. It fails with {@code TOO_LATE} once it has begun to. */
  public Event cancelEvent(CancelEventRequest request) {
    return new Change<>(calls, LedgerGrpc.getCancelEventMethod(), request).make();
  }

  /**
   * Makes many changes side by side on one stream, and returns their answers in the same order.
   *
   * <p>The client numbers the calls, and retries each as if it had been made alone. Each trade
   * needs an expiry or a settle-by time. A call that fails has a {@code problem} as its answer.
   * Amendments of one instruction or offer, and requests to cancel that offer, go in their order.
   */
  public List<ExchangeResponse> exchange(List<ExchangeRequest> requests) {
    return new Exchange(calls, requests).run();
  }

  /** Says what became of a trade. */
  public TradeStatus getTrade(GetTradeRequest request) {
    return calls.read(LedgerGrpc.getGetTradeMethod(), request);
  }

  /** Says under which submitters the party has a trade or an instruction with one id. */
  public ListTradesByIdResponse listTradesById(ListTradesByIdRequest request) {
    return calls.read(LedgerGrpc.getListTradesByIdMethod(), request);
  }

  /** Lists the party's trades that are sequenced and undecided. */
  public ListTradesInFlightResponse listTradesInFlight(ListTradesInFlightRequest request) {
    return calls.read(LedgerGrpc.getListTradesInFlightMethod(), request);
  }

  /** Returns proof that the party's legs of a trade committed. */
  public Receipt getReceipt(GetReceiptRequest request) {
    return calls.read(LedgerGrpc.getGetReceiptMethod(), request);
  }

  /** Returns all that it takes to verify a receipt. */
  public PublicKeys getPublicKeys(GetPublicKeysRequest request) {
    return calls.read(LedgerGrpc.getGetPublicKeysMethod(), request);
  }

  /** Returns one of the party's own offers. */
  public Offer getOffer(GetOfferRequest request) {
    return calls.read(LedgerGrpc.getGetOfferMethod(), request);
  }

  /** Returns the pages of the party's offers, and of those that await it, newest first. */
  public Stream<ListOffersResponse> listOffers(ListOffersRequest request) {
    return calls.pages(LedgerGrpc.getListOffersMethod(), request);
  }

  /** Says where an instruction stands, and what it is waiting for. */
  public InstructionStatus getInstruction(GetInstructionRequest request) {
    return calls.read(LedgerGrpc.getGetInstructionMethod(), request);
  }

  /** Returns the pages of the party's instructions, and of those that await it. */
  public Stream<ListInstructionsResponse> listInstructions(ListInstructionsRequest request) {
    return calls.pages(LedgerGrpc.getListInstructionsMethod(), request);
  }

  /** Returns the business days that governance has listed. */
  public Calendar getCalendar() {
    return calls.read(LedgerGrpc.getGetCalendarMethod(), GetCalendarRequest.getDefaultInstance());
  }

  /** Lists what the party has granted, with what has been used of each total limit. */
  public ListMandatesResponse listMandates(ListMandatesRequest request) {
    return calls.read(LedgerGrpc.getListMandatesMethod(), request);
  }

  /** Returns the pages of the party's accounts, or of those that it has frozen as an issuer. */
  public Stream<ListAccountsResponse> listAccounts(ListAccountsRequest request) {
    return calls.pages(LedgerGrpc.getListAccountsMethod(), request);
  }

  /** Returns the pages of every issuer's events, with what the party is paid or pays. */
  public Stream<ListEventsResponse> listEvents(ListEventsRequest request) {
    return calls.pages(LedgerGrpc.getListEventsMethod(), request);
  }

  /** Lists the oldest changes of accounts after an offset. Go on after the answer's own. */
  public ListAccountChangesResponse listAccountChanges(ListAccountChangesRequest request) {
    return calls.read(LedgerGrpc.getListAccountChangesMethod(), request);
  }

  /**
   * Returns every update after an offset, once and in order, through any outage, until you close
   * the stream.
   *
   * <p>A batch comes about once a second, even if it is empty. Store its offset along with what you
   * did about it, and give that as {@code after} when you start again.
   */
  public Stream<UpdateBatch> followUpdates(FollowUpdatesRequest request) {
    return Follower.stream(calls, LedgerGrpc.getFollowUpdatesMethod(), request);
  }

  /** Does the same for all of the node's parties that the token may read. */
  public Stream<AllUpdatesBatch> followAllUpdates(FollowAllUpdatesRequest request) {
    return Follower.stream(calls, LedgerGrpc.getFollowAllUpdatesMethod(), request);
  }

  /** Returns the pages of the party's outcomes, newest first. */
  public Stream<ListUpdatesResponse> listUpdates(ListUpdatesRequest request) {
    return calls.pages(LedgerGrpc.getListUpdatesMethod(), request);
  }

  /** Returns the party's balances. Without a {@code page_size}, the answer has them all. */
  public GetBalancesResponse getBalances(GetBalancesRequest request) {
    return calls.read(LedgerGrpc.getGetBalancesMethod(), request);
  }

  /** Returns the pages of the party's balances, all as of one offset. */
  public Stream<GetBalancesResponse> getBalancePages(GetBalancesRequest request) {
    return calls.pages(LedgerGrpc.getGetBalancesMethod(), request);
  }

  /** Returns the pages of the party's live contracts, all as of one offset. */
  public Stream<ListContractsResponse> listContracts(ListContractsRequest request) {
    return calls.pages(LedgerGrpc.getListContractsMethod(), request);
  }

  /** Says whether the party's contracts were those of the other node that stores them. */
  public GetReconciliationResponse getReconciliation(GetReconciliationRequest request) {
    return calls.read(LedgerGrpc.getGetReconciliationMethod(), request);
  }

  /**
   * Returns the members, and the parties and instruments that the request names, or all of them.
   */
  public GetRegistryResponse getRegistry(GetRegistryRequest request) {
    return calls.read(LedgerGrpc.getGetRegistryMethod(), request);
  }

  /** Returns the pages of the registry, each with at most {@code limit} names. */
  public Stream<GetRegistryResponse> getRegistryPages(GetRegistryRequest request) {
    return calls.pages(LedgerGrpc.getGetRegistryMethod(), request);
  }

  /** Says how far the node has read. For a deadline, use {@link #timeAfter}. */
  public GetOffsetResponse getOffset() {
    return calls.read(LedgerGrpc.getGetOffsetMethod(), GetOffsetRequest.getDefaultInstance());
  }

  /** Says which of the node's parties the token may read, and act for. */
  public GetAccessResponse getAccess() {
    return calls.read(LedgerGrpc.getGetAccessMethod(), GetAccessRequest.getDefaultInstance());
  }

  /** Closes the connections, for every handle that shares them. */
  @Override
  public void close() {
    calls.transport().close();
  }
}
