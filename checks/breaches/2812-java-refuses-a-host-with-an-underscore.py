#!/usr/bin/env python3
"""docs/integrate/clients.md: the Java client reads "a party's profile".

`init` takes an API at `bank_a:PORT`, as containers are often named, and writes that into the profile. The Java client refuses the profile, and says
that `bank_a:PORT` "is not HOST:PORT".

The cause: clients/java/src/main/java/harbourline/Transport.java, address. java.net.URI gives neither a host nor a port for such a name.
Connecting, or a refusal by `init`, would both be right. Needs Java and Maven. CONTROL=1 calls the host `bank-a`."""
from harness import *

PROGRAM = """public class Main { public static void main(String[] words) {
  try (var client = harbourline.Client.fromProfile(java.nio.file.Path.of(words[0]))) {
    System.out.println("offset " + client.withPatience(java.time.Duration.ofSeconds(20)).getOffset().getOffset());
  } catch (harbourline.ProblemException refusal) { System.out.println(refusal.getMessage()); }
}}"""


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    host, api = "bank-a" if os.environ.get("CONTROL") else "bank_a", c.api_at["bank-a"][0]
    text = open(c.root + "/consortium.toml").read()  # noqa: SIM115
    open(c.root + "/consortium.toml", "w").write(text.replace(f'"{api}"', f'{{ advertised = "{api.replace(c.ip, host)}", listen = "{api}" }}'))  # noqa: SIM115
    shutil.rmtree(c.dir)
    if "error[" in (said := c.cli("init", c.root + "/consortium.toml", check=False)):
        assert host in said, said
        return "init refuses the name"
    c.up()
    shutil.copytree("clients/java", c.root + "/clients/java", ignore=shutil.ignore_patterns("target"))
    shutil.copytree("proto", c.root + "/proto")
    subprocess.run(["mvn", "-q", "-f", "clients/java", "-Dmaven.test.skip", "package", "dependency:copy-dependencies"], cwd=c.root, check=True, capture_output=True)
    open(c.root + "/Main.java", "w").write(PROGRAM)  # noqa: SIM115
    open(c.root + "/hosts", "w").write(f"{c.ip} {host}\n")  # noqa: SIM115
    words = ["java", "-Djdk.net.hosts.file=hosts", "-cp", "clients/java/target/*:clients/java/target/dependency/*", "Main.java", c.dir + "/clients/bank-a.toml"]
    said = subprocess.run(words, cwd=c.root, check=True, capture_output=True, text=True, timeout=90).stdout.strip()
    if not said.startswith("offset "):
        raise Broken("the profile that init wrote gives " + said)
    return "the client connects"


run(scenario)
