"""Recoveries, on the network of ../restores/net.py."""
from old_releases import *


def lose_and_recover(net, tag):
    """Restores every server from an old backup, and follows "No server has the latest blocks"."""
    net.restore(tag)
    net.recover()
    time.sleep(3)


def names(said):
    return sorted(m["name"] for m in (said.result if said.out else None) or [])
