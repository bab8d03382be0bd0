"""All of server_steps.py, and restarts in good order."""
from server_steps import *


def restart(c, nodes):
    c.each(lambda n: c.kill(n, signal.SIGTERM), nodes)
    c.each(c.start, nodes)
    assert all(c.wait(n, bool, 20) for n in nodes)
