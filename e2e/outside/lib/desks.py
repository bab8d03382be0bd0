"""Permits, their callers and userspace machines, on the network of ../machines/net.py."""
import http.client, os, ssl, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../access"))
from firm import *


def serve_api(net, signer, *flags):
    net.stop(signer)
    net.start(signer, "--genesis", "genesis", "--api", f"{net.ip['core']}:75{signer[1:]:0>2}", *flags, role="signer", host="core")
    need(within(30, lambda: net.status(signer).get("ready")), f"{signer} did not start")


class Permit:
    """Makes a permit and its file, LABEL.permit. Calling it gives the API's status and answer."""

    def __init__(self, net, label, *flags, signer="s1"):
        made = net.must(signer, "permit", "create", label, *flags)
        self.net, self.file, self.key, self.bearer = net, f"{label}.permit", made["key"], made["bearer"]
        with open(self.file, "w") as f:
            f.write(made["permit"])

    def accept(self, signer):
        with open(self.file, "a") as f:
            f.write(self.net.must(signer, "permit", "accept", self.key)["lines"])

    def open(self, path, body=None, at="s1", method=None, **headers):
        with open(self.file) as f:
            trusted = ssl.create_default_context(cadata=f.read())
        link = http.client.HTTPSConnection(self.net.ip["core"], 7500 + int(at[1:]), context=trusted, timeout=60)
        link.request(method or ("GET" if body is None else "POST"), "/v1/" + path, None if body is None else json.dumps(body),
                     {"Authorization": "Bearer " + self.bearer, **{k.replace("_", "-"): v for k, v in headers.items()}})
        return link.getresponse()

    def __call__(self, path, body=None, **options):
        answer = self.open(path, body, **options)
        text = answer.read().decode()
        if answer.status == 200 and path.startswith("events"):
            return 200, [json.loads(line) for line in text.splitlines() if line]
        return answer.status, json.loads(text)

    def desk(self, *args, timeout=20, env={}):
        """Returns the exit code of a command with --permit, and its result or error."""
        done = subprocess.run([self.net.binary, *args, "--permit", self.file, "--json", "--yes", "--timeout", f"{timeout}s"],
                              capture_output=True, text=True, env={**os.environ, **env})
        out = json.loads(done.stdout or "{}")
        return done.returncode, out.get("error") or out.get("result")


def userspace(net, token, node, *flags):
    net.host(node), net.start(node, *flags)
    need(within(10, lambda: net.status(node), 0.03), f"{node} did not start")
    rc, result = net.join(node, token)
    need(rc == 0, f"joining {node}: {result}")


def socket_on(host, *kind):
    def make(_):
        with open(f"/run/netns/{host}") as ns:
            need(libc.setns(ns.fileno(), 0) == 0, "setns")
        return socket.socket(socket.AF_INET, *kind)
    s = each(make, [0])[0]
    s.settimeout(10)
    return s


def serve(host, port, handle):
    """Runs handle for each TCP connection to a port of a host."""
    listener = socket_on(host)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1), listener.bind(("0.0.0.0", port)), listener.listen(1024), listener.settimeout(None)
    def one(c):
        try:
            with c:
                handle(c)
        except OSError:
            pass
    def accept():
        while True:
            threading.Thread(target=one, args=(listener.accept()[0],), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()


def echo(c):
    while data := c.recv(65536):
        c.sendall(data)


def dial(host, address, port):
    s = socket_on(host)
    s.connect((address, port))
    return s


def echoes(s):
    try:
        s.sendall(b"x")
        return s.recv(1) == b"x"
    except OSError:
        return False
