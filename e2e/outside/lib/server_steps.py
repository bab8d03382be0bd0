"""An operator's steps, on the network of ../record/cluster.py."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../record"))
from scripted import *


def ready(c, nodes=None, seconds=40):
    assert all(c.wait(n, lambda s: s["ready"], seconds) for n in nodes or c.servers), "the servers are not ready"


def plain(c, node, *args, timeout=10):
    """Runs a command as a person would, and prints all that it says."""
    done = subprocess.run([c.binary, *args, "--dir", node, "--yes", "--timeout", f"{timeout}s"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    say(f"  {c.now():6.1f} {node}: {' '.join(args)} -> exit {done.returncode}\n" + "".join(f"         | {line}\n" for line in done.stdout.splitlines()).rstrip("\n"))
    return done.returncode, done.stdout


def join(c, host, token, *flags):
    c.new_agent(host)
    return run(c, host, "join", "--name", host, *flags, stdin=token, timeout=15)


def holds(c, node, id):
    return until(lambda: id in json.dumps(c.op(node, "proposal", "list")["result"]), 15)
