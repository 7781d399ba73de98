#!/usr/bin/env python3
"""ledger.proto, of `Exchange`: "each is answered when it is done. The stream ends when its token expires." docs/integrate/api.md: "If the stream itself fails, as when
its token expires, send its unanswered calls again."

A gRPC client keeps one `Exchange` open, and on it makes an offer with `wait`. Its token then expires. The stream does not end, so the client has no reason to open another
with its new token. It sends a cancellation of the offer, and gets neither an answer nor an error. The counterparty then matches the offer, and it settles.
The stream tells the expired token of that, and only then fails. With an offer for a later day, it would have stayed open and deaf until that day.

The cause: at the expiry, `next_answer` (participant-node/src/exchange.rs) stops reading calls, but ends the stream only once `calls.tasks` is empty, and a call with `wait`
can last for as long as its offer or instruction. With CONTROL=1 the offer is made without `wait`. Needs Java and Maven."""
import base64
import hashlib
import hmac

from harness import *

PROGRAM = """import harbourline.v1.*; import harbourline.v1.LedgerOuterClass.*; import io.grpc.Metadata; import io.grpc.stub.*;
import io.grpc.netty.shaded.io.grpc.netty.*;
public class Main { public static void main(String[] words) throws Exception {
  var channel = NettyChannelBuilder.forTarget(words[0]).sslContext(GrpcSslContexts.forClient().trustManager(new java.io.File(words[1])).build()).build();
  var lines = new java.util.Scanner(System.in);
  System.out.println("ready");
  var headers = new Metadata();
  headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + lines.nextLine());
  var calls = LedgerGrpc.newStub(channel).withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers)).exchange(new StreamObserver<>() {
    public void onNext(ExchangeResponse it) { System.out.println("answer " + it.getNumber() + " " + it.getOffer().getState() + " " + it.getProblem().getCode()); }
    public void onError(Throwable why) { System.out.println("ended " + why.getMessage()); }
    public void onCompleted() { System.out.println("ended"); }
  });
  calls.onNext(ExchangeRequest.newBuilder().setNumber(1).setMakeOffer(MakeOfferRequest.newBuilder().setParty("bank-a").setReference("R")
    .setDirection(Direction.DIRECTION_DELIVER).setCounterparty("bank-b").setInstrument("XS1").setQuantity(10)
    .setSettleBy(Long.parseLong(words[2])).setWait(words[3].equals("wait"))).build());
  lines.nextLine();
  calls.onNext(ExchangeRequest.newBuilder().setNumber(2).setCancelOffer(CancelOfferRequest.newBuilder().setParty("bank-a").setReference("R")).build());
  lines.nextLine();
}}"""


def token(c, expires):
    with open(c.dir + "/nodes/bank-a/keys/token.key") as file:
        key = bytes.fromhex(file.read().strip())
    text = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    claims = {"iss": "harbourline", "aud": "harbourline.v1.Ledger", "exp": expires, "jti": "job", "read": ["bank-a"], "act": ["bank-a"]}
    signed = ".".join(text(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims))
    return signed + "." + text(hmac.digest(key, signed.encode(), hashlib.sha256))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
    shutil.copytree("proto", c.root + "/proto")
    subprocess.run(["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"], cwd=c.root, check=True, capture_output=True)
    open(c.root + "/Main.java", "w").write(PROGRAM)  # noqa: SIM115
    c.up()
    c.fund("bank-a", 10, "XS1", "registrar")
    state = lambda: c.call("bank-a", "offer", party="bank-a", reference="R").get("state")
    words = ["java", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.api_at["bank-a"][0], c.dir + "/clients/authority.pem",
             str(FAR), "no" if os.environ.get("CONTROL") else "wait"]
    job, heard = subprocess.Popen(words, cwd=c.root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True), []
    try:
        assert job.stdout.readline() == "ready\n"
        threading.Thread(target=lambda: [heard.append(line.strip()) for line in job.stdout], daemon=True).start()
        expires = int(time.time()) + 10
        print(token(c, expires), file=job.stdin, flush=True)
        assert until(lambda: state() == "STATE_UNMATCHED", 9), heard
        time.sleep(expires + 3 - time.time())
        print("cancel", file=job.stdin, flush=True)
        if until(lambda: any(line.startswith(("ended", "answer 2")) for line in heard), 30):
            return "the client is told: " + heard[-1][:100]
        c.call("bank-b", "make-offer", party="bank-b", reference="R", direction="DIRECTION_RECEIVE", counterparty="bank-a", instrument="XS1", quantity=10, settle_by=FAR)
        until(lambda: len(heard) > 1, 10)
        raise Broken(f"33 s after its token expired, the stream was open, and had not answered a cancellation for 30 s. Then came: {heard}")
    finally:
        job.kill()


run(scenario)
