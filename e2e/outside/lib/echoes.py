"""Open connections, on the network of ../machines/net.py."""
import os, sys
from inside import *
from relayed import *
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../machines"))
from disks import ext4, frozen


def started(net, node, *flags):
    net.start(node, *flags)
    need(within(10, lambda: net.status(node), 0.03), f"{node} did not start")


def echo(s):
    try:
        while data := s.recv(65536):
            s.sendall(data)
    except OSError:
        pass
    s.close()


def connect(host, address, port, seconds=5):
    return inside(host, lambda: socket.create_connection((address, port), timeout=seconds))


def echoes(s):
    try:
        s.sendall(b"hello")
        return s.recv(5) == b"hello"
    except OSError:
        return False


def reaches(host, address, port, seconds=5):
    """Reports whether a new connection from a host gets an echo."""
    try:
        with connect(host, address, port, seconds) as s:
            return echoes(s)
    except OSError:
        return False
