import harbourline.Client;
import harbourline.v1.LedgerOuterClass.Balance;
import harbourline.v1.LedgerOuterClass.Direction;
import harbourline.v1.LedgerOuterClass.GetBalancesRequest;
import harbourline.v1.LedgerOuterClass.InstructionStatus;
import harbourline.v1.LedgerOuterClass.MakeOfferRequest;
import harbourline.v1.LedgerOuterClass.Offer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/**
 * Bank A buys a bond from bank B, and each makes an offer at its own node.
 *
 * <p>Its argument is the folder of the README's cluster. docs/integrate/clients.md says how to run
 * it.
 */
public final class Settle {
  private Settle() {}

  /** Settles one trade, and prints what the seller then holds. */
  public static void main(String[] arguments) {
    Path profiles = Path.of(arguments[0], "clients");
    try (Client buyer = Client.fromProfile(profiles.resolve("bank-a.toml"));
        Client seller = Client.fromProfile(profiles.resolve("bank-b.toml"))) {
      Duration within = Duration.ofMinutes(1);
      var terms =
          MakeOfferRequest.newBuilder()
              .setReference("java-" + UUID.randomUUID())
              .setInstrument("XS0001")
              .setQuantity(10)
              .setCurrency("EUR")
              .setCashAmount(995);

      terms.setDirection(Direction.DIRECTION_DELIVER).setCounterparty(buyer.party());
      seller.makeOffer(terms.build(), within);
      terms.setDirection(Direction.DIRECTION_RECEIVE).setCounterparty(seller.party());
      Offer bought = buyer.makeOffer(terms.setWait(true).build(), within);
      if (bought.getState() != InstructionStatus.State.STATE_SETTLED) {
        throw new IllegalStateException("Nothing moved: " + bought);
      }
      System.out.println("Offer " + bought.getReference() + " settled");

      seller.resumeFrom(bought.getOffset());
      for (Balance held :
          seller.getBalances(GetBalancesRequest.getDefaultInstance()).getBalancesList()) {
        System.out.println(
            held.getOwner() + " holds " + held.getAmount() + " " + held.getInstrument());
      }
    }
  }
}
