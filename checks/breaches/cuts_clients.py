"""A payer for each supplied client. Each notes when each of its payments began, and how long it took. The payee must have granted a mandate."""
import itertools
import re
import threading
import time

from cuts_sites import python_client
from harness import until
from services import java, spawn

JAVA = """import harbourline.*; import harbourline.v1.LedgerOuterClass.*;
public class Main { public static void main(String[] words) throws Exception {
  var client = Client.fromProfile(java.nio.file.Path.of(words[0]));
  for (int n = 0; ; n++) {
    var payment = SubmitRequest.newBuilder().setTradeId("java-" + n).addLegs(Leg.newBuilder().setSender("bank-a").setReceiver("bank-b").setInstrument("EUR").setAmount(1));
    new Thread(() -> { long began = System.currentTimeMillis(); String end;
      try { end = client.submit(payment.build()).getStatus().name().substring(7).toLowerCase(); } catch (ProblemException problem) { end = problem.code(); }
      System.out.println("paid " + began + " " + (System.currentTimeMillis() - began) + " " + end); }).start();
    Thread.sleep(100);
  }
}}"""


def every(seconds, work, over):
    """Begins `work(n)` on a thread of its own at this pace, however long the earlier ones take."""
    def pace():
        for n in itertools.count():
            threading.Thread(target=work, args=(n,), daemon=True).start()
            if over.wait(seconds):
                return
    threading.Thread(target=pace, daemon=True).start()


class Python:
    def __init__(self, c):
        self.library, self.done, self.over = python_client(), [], threading.Event()
        self.client = self.library.Client.from_profile(c.dir + "/clients/bank-a.toml")
        every(0.1, self.pay, self.over)

    def pay(self, n):
        began = time.time()
        try:
            end = self.client.submit(f"python-{n}", [self.library.Leg("bank-a", "bank-b", "EUR", 1)]).status
        except self.library.Problem as problem:
            end = problem.code
        self.done.append((began, time.time() - began, end))

    def payments(self):
        return list(self.done)


class Java:
    def __init__(self, c):
        self.log = spawn(c, "java", java(c, JAVA, c.dir + "/clients/bank-a.toml"))
        assert until(lambda: len(self.payments()) > 30, 120), self.log()[-500:]

    def payments(self):
        return [(int(began) / 1000, int(took) / 1000, end) for began, took, end in re.findall(r"paid (\d+) (\d+) (\S+)\n", self.log())]
