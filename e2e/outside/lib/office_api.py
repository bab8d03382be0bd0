"""A caller of the HTTP API, on the network of office.py."""
import json, os, subprocess, sys, time
from office import *


def found(o, *init):
    for s in SIGNERS:
        o.flags[s] = ["--api", f"{o.host(s)}:7414"]
    o.found(*init)


class Caller:
    def __init__(self, o, signer, name, *flags):
        said = o.run(signer, "permit", "create", name, "--may", "tokens,read,revoke", *flags)
        need(said.rc == 0, said)
        self.name, self.url = name, f"https://{o.address[signer]}:7414/v1/"
        open(f"{name}.permit", "w").write(said.out)
        open(f"{name}.header", "w").write(next(l for l in said.out.splitlines() if l.startswith("Authorization")))

    def argv(self, path):
        return ["curl", "-sSN", "--noproxy", "*", "--cacert", f"{self.name}.permit", "-H", f"@{self.name}.header", self.url + path]

    def __call__(self, path, body=None, key=None, show=True):
        done = subprocess.run([*self.argv(path), "-m", "50", "-w", "\n%{http_code}", *(["-d", json.dumps(body)] if body is not None else []),
                               *(["-H", f"Idempotency-Key: {key}"] if key else [])], capture_output=True, text=True)
        text, _, code = done.stdout.rpartition("\n")
        if show:
            print(f"{self.name}: {path} {json.dumps(body) if body else ''}\n  {code} {text.strip()[:1200]} {done.stderr}", flush=True)
        try:
            return int(code), json.loads(text)
        except ValueError:
            return int(code), text


def trusted(o, node="alice"):
    """The machines that are in, as name: identity."""
    import csv, io
    said = o.run(node, "list", "--csv")
    need(said.rc == 0, said)
    return {r["name"]: r["identity"] for r in csv.DictReader(io.StringIO(said.out))}
