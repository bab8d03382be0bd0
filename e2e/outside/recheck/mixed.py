"""What the scripts here share, on the steps of ../servers."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../servers"))
from steps import *


def restart(c, nodes):
    c.each(lambda n: c.kill(n, signal.SIGTERM), nodes)
    c.each(c.start, nodes)
    assert all(c.wait(n, bool, 20) for n in nodes)
