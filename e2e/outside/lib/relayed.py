"""Relays, firewalls and watched traffic, on the network of ../machines/net.py."""
import os, sys
from sites import *


def text(net, node, *args, host=None, env={}):
    """Returns a command's exit code and all that it prints, run on the node's host."""
    host = host or (node if node in net.ip else "core")
    done = subprocess.run(["nsenter", f"--net=/run/netns/{host}", net.binary, *args, "--dir", node], capture_output=True, text=True, env={**os.environ, **env})
    return done.returncode, (done.stdout + done.stderr).strip()


def silent(net, pairs, seconds=5):
    """Has all the pairs call at once, and returns those that got no answer in time."""
    pairs = list(pairs)
    return [p for p, took in zip(pairs, each(lambda p: net.talks(*p, seconds), pairs)) if took is None]


def block(site, *rules):
    """Has a site's router drop what the rules match."""
    nft(site, "\n".join(f"add rule ip router through {r} drop" for r in rules))


def firewall(host, rules):
    """Gives a host rules for what comes in."""
    nft(host, f"table ip firewall {{ chain incoming {{ type filter hook input priority 0; {rules}; }}; }}")


def name_relays(net, *hubs):
    for hub in hubs:
        approved(net, "relay", "add", hub, "--address", ":7413", "--address", ":443")


def watch(net, pairs, seconds, step=0.5):
    """Keeps some pairs sending, and returns each one's longest time without an answer."""
    sent, began = {p: [] for p in pairs}, now()
    while now() - began < seconds:
        for p in pairs:
            sent[p].append(net.send(*p))
            time.sleep(step / len(pairs))
    ended = now()
    times = {p: [began, *sorted(net.answered[n][0] for n in sent[p] if n in net.answered), ended] for p in pairs}
    return {p: round(max(b - a for a, b in zip(t, t[1:])), 1) for p, t in times.items()}


def renumber(net, site, lan, **last):
    """Gives a site another /24, and each of its hosts the named address in it."""
    sh(f"ip -n {site} -batch -", f"addr flush dev inside\naddr add {lan}.1/24 dev inside")
    for host, n in last.items():
        net.ip[host] = f"{lan}.{n}"
        sh(f"ip -n {host} -batch -", f"addr flush dev eth0\naddr add {lan}.{n}/24 dev eth0\nroute add default via {lan}.1")
