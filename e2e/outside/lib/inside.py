"""Runs programs inside the hosts of the network of ../machines/net.py."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../machines"))
from net import *


def enter(host):
    """Moves the calling thread, and those that it starts, into a host's network namespace."""
    with open(f"/run/netns/{host}") as ns:
        need(libc.setns(ns.fileno(), 0) == 0, "setns")


def inside(host, f):
    return each(lambda h: (enter(h), f())[1], [host])[0]


def spawn(f, *args):
    thread = threading.Thread(target=f, args=args, daemon=True)
    thread.start()
    return thread


def serve(host, port, handle):
    """Runs handle(connection) on a thread for each TCP connection to a port of a host."""
    server = inside(host, lambda: socket.create_server(("0.0.0.0", port), backlog=4096))
    def accept():
        while True:
            spawn(handle, server.accept()[0])
    spawn(accept)


def member(net, token, node, *flags):
    node in net.ip or net.host(node)
    net.start(node, *flags)
    need(within(10, lambda: net.status(node), 0.03), f"{node} did not start")
    rc, result = net.join(node, token)
    need(rc == 0, f"joining {node}: {result}")
