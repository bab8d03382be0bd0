"""A depot behind NAT, and a signer's API."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../record"))
from scripted import *

LEEDS = [f"l{i}" for i in range(9)]
LAYOUT = dict(depots={"york": ["y0"], "leeds": LEEDS}, nat=["leeds"], signers=4, shared_sites=True)


def open_api(c):
    """Returns a function that calls the API of s0."""
    address = f"{c.net['s0']}.2:7414"
    c.flags["s0"] = ["--api", address]
    c.kill("s0", signal.SIGTERM), c.start("s0")
    assert c.wait("s0", lambda s: s["ready"], 30)
    permit = c.text("permit", "create", "mdm", "--may", "read,revoke", "--dir", "s0", "--yes")
    with open("permit", "w") as f:
        f.write(permit)
    header = next(line for line in permit.splitlines() if line.startswith("Authorization"))
    def api(path, body=None):
        argv = ["curl", "-sS", "--noproxy", "*", "-m", "60", "--cacert", "permit", "-H", header, *(["-d", json.dumps(body)] if body else []), f"https://{address}/v1/{path}"]
        return json.loads(subprocess.run(argv, capture_output=True, text=True, check=True).stdout)
    return api


def fill(c):
    """l0 and l1 become the roots."""
    m = {}
    for hosts in (["y0", "l0"], ["l1"], ["l2"], ["l3"], LEEDS[4:]):
        c.each(lambda h: m.update({h: c.enrol(h)}), hosts)
    c.each(lambda h: c.exchange(m[h], m["l0"]), LEEDS[1:])
    assert until(lambda: (c.op("s0", "fleet")["result"] or {}).get("confirmed") == len(c.hosts), 30)
    return m


def untold(c, e, m, thief):
    """Says what a report of enforcement has left out, if anything: a machine that it counts as confirmed must refuse the thief."""
    named, talking = {x["name"]: x["answer"] for x in e["off"] + e["unconfirmed"]}, []
    say(f"complete {e['complete']}, {e['confirmed']} of {e['machines']},", named)
    c.each(lambda h: c.exchange(m[thief], m[h], 1) is None or talking.append(h), [h for h in c.hosts if h in c.up and h != thief and h not in named])
    if talking:
        return f"{talking} are counted as confirmed, and still talk to the thief"
    if e["not_reached"] != sum(answer != "behind" for answer in named.values()) or e["confirmed"] + len(named) != e["machines"]:
        return f"the counts do not fit the lists: {e}"
    silent = [h for h, answer in named.items() if answer == "silent" and h in c.up]
    return silent and f"{silent} run, and are called silent"
