"""Changes, recoveries and a caller of the HTTP API, on the network of ../record/cluster.py."""
import http.client, os, ssl, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../record"))
from scripted import *


def change(c, *args, on="s0", approver="s1", **options):
    """Proposes something on a network of four signers, and returns the approver's answer."""
    done = run(c, on, *args, **options)
    assert done["rc"] == 7, done
    return run(c, approver, "approve", (done["result"].get("proposals") or [done["result"]])[0]["id"], **options)


def shown(c, name, node="s0", *flags):
    return c.op(node, "show", name, *flags)["result"] or {}


class Caller:
    """Restarts a signer with the HTTP API, and holds a permit of it."""
    def __init__(self, c, node, *flags):
        self.c, self.node = c, node
        c.flags[node] = ["--api", f"{c.net[node]}.2:7414"]
        c.kill(node, signal.SIGTERM), c.start(node)
        assert c.wait(node, lambda s: s["ready"], 40)
        self.permit = c.op(node, "permit", "create", "mdm", "--may", "tokens,read,revoke", *flags)["result"]

    def open(self, path, body=None, patience=60):
        link = http.client.HTTPSConnection(f"{self.c.net[self.node]}.2", 7414, context=ssl.create_default_context(cadata=self.permit["api"]["certificate"]), timeout=patience)
        link.request("POST" if body else "GET", "/v1/" + path, body and json.dumps(body), {"Authorization": "Bearer " + self.permit["bearer"]})
        return link.getresponse()

    def __call__(self, path, body=None):
        response = self.open(path, body)
        text = response.read().decode()
        say(f"  {self.c.now():6.1f} {self.node}: {path} {body or ''} -> {response.status} {text.strip()[:300]}")
        return response.status, json.loads(text)


def recover_without(c, host):
    """A machine joins in blocks that every server then loses, and is off during the recovery. Returns what `join` printed."""
    c.each(c.snapshot, c.servers)
    machine, enough = c.enrol(host), c.status("s0")["height"] + 280
    def fill(n):
        while c.status(n).get("height", 0) < enough:
            c.cli(n, "token", "withdraw", "--depot", f"filler-{n}")
    c.each(fill, c.signers), time.sleep(6)
    c.kill(host), c.each(c.kill, c.servers), c.each(lambda n: c.start(n, "old"), c.servers)
    assert c.wait("s0", lambda s: any(a.startswith("gap") for a in s["alarms"]), 60)
    assert change(c, "recover", timeout=40)["rc"] == 0
    time.sleep(5)
    return machine
