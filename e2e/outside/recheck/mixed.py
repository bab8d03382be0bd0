"""Networks in which some nodes run 0.9.0, on the steps of ../servers. $V0_9 names that program."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../servers"))
from steps import *


def restart(c, nodes, old=False):
    """Starts nodes again, on 0.9.0 or on the program under test."""
    new = c.binary
    c.each(lambda n: c.kill(n, signal.SIGTERM), nodes)
    c.binary = os.environ["V0_9"] if old else new
    c.each(c.start, nodes)
    c.binary = new
    assert all(c.wait(n, bool, 20) for n in nodes)
