"""The network of ../machines/net.py, with each signer on a host of its own and serving the API."""
import http.client, os, ssl, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../access"))
from firm import *
from sites import hide, nft, approved


def start(net, *servers):
    for n in servers:
        if n[0] == "r":
            net.server(n)
        else:
            net.start(n, "--genesis", "genesis", "--api", f"{net.ip[n]}:7414", "--permit-listen", f"{net.ip[n]}:7413", role="signer")


def ready(net, *signers):
    need(within(40, lambda: all(net.status(n).get("ready") for n in signers or net.signers)), "the signers are not ready")


def found(net, *flags, signers=4):
    net.replicas, net.signers = ["r1", "r2", "r3"], [f"s{i + 1}" for i in range(signers)]
    net.host("core", *net.signers)
    for n in net.replicas:
        net.must(n, "replica", "keygen", "--address", f"{net.ip['core']}:742{n[1]}")
    for n in net.signers:
        net.must(n, "signer", "keygen", "--name", n, "--unencrypted")
    made = sh(f"{net.binary} init --yes --json --secrets-dir secrets {' '.join(flags)} " + " ".join(f"{n}/card.json" for n in net.replicas + net.signers))
    net.network = json.loads(made)["result"]["network"]
    start(net, *net.replicas, *net.signers)
    ready(net)


def lan(net, site, count):
    """Makes a routed subnet, without NAT, and hosts on it."""
    n = len(net.ip) + 1
    net.ip[site] = f"10.77.{n}.1"
    sh("ip -batch -", f"link add {site} address 02:00:00:00:{n:02x}:01 type bridge\naddr add 10.77.{n}.1/24 dev {site}\nlink set {site} up")
    hosts = [f"{site}{i}" for i in range(count)]
    for i, h in enumerate(hosts):
        net.ip[h] = f"10.77.{n}.{i + 2}"
        sh("ip -batch -", f"netns add {h}\nlink add p{h} type veth peer name eth0 netns {h}\nlink set p{h} master {site} up")
        sh(f"ip -n {h} -batch -", f"link set lo up\naddr add {net.ip[h]}/24 dev eth0\nlink set eth0 up\nroute add default via 10.77.{n}.1")
        each(net.listen, [h])
    return hosts


def isolate(net, *hosts):
    """Cuts the subnets of some hosts off from all other hosts, and returns what heals that. The script itself still reaches them."""
    return net.drop(f"ip saddr {net.nets(hosts)} ip daddr != {net.nets(hosts)}", f"ip daddr {net.nets(hosts)} ip saddr != {net.nets(hosts)}")


def plain(net, *args, stdin=""):
    return subprocess.run([net.binary, *args], input=stdin, capture_output=True, text=True)


def permit(net, label, *flags, signer="s1", accept=()):
    """Makes a permit, has some signers accept it, and returns the name of its file."""
    done = plain(net, "permit", "create", label, *flags, "--dir", signer, "--yes")
    need(done.returncode == 0, f"permit create: {done.stderr}")
    text = done.stdout
    key = [p for p in permits(net, signer) if p["label"] == label][-1]["key"]
    for s in accept:
        done = plain(net, "permit", "accept", key, "--dir", s, "--yes")
        need(done.returncode == 0, f"permit accept: {done.stderr}")
        text += done.stdout
    with open(f"{label}.permit", "w") as f:
        f.write(text)
    spread(net, (accept or [signer])[-1], *(s for s in net.signers if s in net.process))
    return f"{label}.permit"


def permits(net, signer):
    listed = net.must(signer, "permit", "list")
    return listed["permits"] if isinstance(listed, dict) else listed


def request(net, signer, file, path, body=None, method=None, headers={}, patience=40):
    secret = next(line for line in open(file) if line.startswith("Authorization")).split(":", 1)[1].strip()
    link = http.client.HTTPSConnection(net.ip[signer], 7414, timeout=patience, context=ssl._create_unverified_context())
    link.request(method or ("GET" if body is None else "POST"), "/v1/" + path, None if body is None else json.dumps(body), {"Authorization": secret, **headers})
    return link.getresponse()


def api(net, signer, file, path, body=None, **options):
    """Returns the status and the decoded answer."""
    response = request(net, signer, file, path, body, **options)
    data = response.read().decode()
    return response.status, [json.loads(line) for line in data.splitlines() if line] if path.startswith("events") and response.status == 200 else json.loads(data)


def desk(net, file, *args, timeout=20):
    done = plain(net, *args, "--permit", file, "--json", "--yes", "--timeout", f"{timeout}s")
    out = json.loads(done.stdout or "{}")
    return done.returncode, out.get("error") or out.get("result")


def state(net, machine, signer="s2"):
    return net.must(signer, "show", machine)["state"]


def seen(net, machine, signer="s2"):
    return net.must(signer, "show", machine).get("last_seen")


def stays_in_and_is_named(net, machines):
    """Returns a complaint, unless the machines are trusted, and `list --idle` says that their silence cannot be judged."""
    listed = {m["name"]: m for m in net.must("s2", "list", "--idle", "5s")}
    for name in machines:
        m = listed.get(name)
        if not m or m["state"] != "trusted" or not m["last_seen"].get("site_silent"):
            return f"{name} is {state(net, name)}, and `list --idle` has {m and m['last_seen']}"


def ephemeral(net, depot, limit, uses=50):
    return net.must("s1", "token", "create", "--depot", depot, "--uses", str(uses), "--ephemeral", limit)["token"]


def judge(test, **options):
    def told(net, control):
        complaint = test(net, control)
        complaint and print("WRONG:", complaint)
        return complaint and "see above"
    main(told, **options)


def slow_disks(net, *nodes):
    """Makes each sync of some running nodes take 0.15 s."""
    for n in nodes:
        subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=150000", "-p", str(net.process[n].pid)])
    time.sleep(1)
