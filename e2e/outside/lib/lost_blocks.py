"""Backups, restores and recoveries that lose blocks, on the network of ../restores/net.py."""
import os, sys
sys.dont_write_bytecode = True
from fork_steps import *


def found(net, *flags, old=False):
    """Founds a network, with `old` on 0.9.1. Agents keep files in /run, which is private here."""
    need(os.getpid() == 1, "no namespace was made")
    sh("mount -t tmpfs none /run; mount -t tmpfs none /dev/shm")
    net.new = net.binary
    if old:
        net.binary = need(os.environ.get("V0_9_1"), "V0_9_1 must name a binary of 0.9.1")
        net.program.update(dict.fromkeys(SERVERS, net.binary))
    net.found(*flags)


def enrol(net, node, *flags, signer="s1", depot="york", name=None):
    token = net.token(signer, *(["--depot", depot] if depot else []), *flags)
    net.program.setdefault(node, net.binary)
    if node not in net.process or not net.alive(node):
        net.start(node)
    need(within(10, lambda: net.status(node)), f"{node} did not start")
    said = net.run(node, "join", "--name", name or node, stdin=token)
    need(said.code == 0, f"{node} did not join: {said}")
    return me(net, node)


def me(net, node):
    return (net.status(node).get("agent") or {}).get("machine") or {}


def approved(net, *args, on="s1", by="s2"):
    """Runs a command, and has any proposals that it makes approved."""
    said = net.must(on, *args, "-y", "--json", codes=(0, 7))
    if said.code == 7:
        for p in said.result.get("proposals") or [said.result]:
            need(within(15, lambda: net.run(by, "proposal", "show", p["id"]).code == 0), "the proposal did not travel")
            said = net.must(by, "approve", "-y", p["id"])
    return said


def set_rules(net, rules, mode="enforce"):
    json.dump(rules, open("rules.json", "w"))
    approved(net, "rules", "set", "--mode", mode, "rules.json")


def shown(net, machine, node="s1"):
    said = net.run(node, "show", machine, "--json", "--timeout", "8s")
    return (said.result if said.out else None) or {}


def lose_and_recover(net, tag):
    """Restores every server from an old backup, and follows "No server has the latest blocks"."""
    net.restore(tag)
    net.recover()
    time.sleep(3)
