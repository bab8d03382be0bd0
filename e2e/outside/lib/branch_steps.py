"""Steps of the cases about lost changes of authority, on the network of ../restores/net.py."""
import glob, os, sys
from old_releases import *


def secret(folder="secrets"):
    return sorted(glob.glob(f"{folder}/secret-*"))[0]


def address_of(replica):
    return json.load(open(f"{replica}.card"))["address"]


def refill(net, times):
    """Stands for months of use: each refill of a budget is a change of authority."""
    for _ in range(times):
        net.must("s1", "signer", "refill", "s1", "-y", codes=(7,))
        said = net.must("s2", "signer", "refill", "s1", "-y", "--json", codes=(0, 7))
        if said.code == 7:
            net.must("s2", "proposal", "wait", said.result["id"])


def report(net, *nodes):
    for n in nodes:
        status = net.status(n)
        print(n, {key: status.get(key) for key in ("ready", "height", "problem", "alarms")}, flush=True)


def all_but(node):
    return [n for n in SERVERS if n != node]


def configure(node, **settings):
    path = f"{node}/config.json"
    config = {**json.load(open(path)), **settings}
    with open(path, "w") as f:
        json.dump(config, f)
