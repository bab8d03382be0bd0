"""Reboots, upgrades and approvals that race, on the network of ../restores/net.py."""
import os, socket, sys, threading
sys.dont_write_bytecode = True
from outage import *


def forget_memory():
    """Fresh mounts hide what stopped agents keep in tmpfs, as a reboot does."""
    need(os.getpid() == 1, "no namespace was made")
    sh("mount -t tmpfs none /run; mount -t tmpfs none /dev/shm")


def found(net, *flags, old=False):
    """Founds a network, with `old` on 0.9.1."""
    forget_memory()
    net.new = net.binary
    if old:
        net.binary = need(os.environ.get("V0_9_1"), "V0_9_1 must name a binary of 0.9.1")
        net.program.update(dict.fromkeys(SERVERS, net.binary))
    net.found(*flags)


def enrol(net, node, *flags, signer="s1", depot="york", name=None):
    net.program.setdefault(node, net.binary)
    net.start(node), need(within(10, lambda: net.status(node)), f"{node} did not start")
    said = net.run(node, "join", "--name", name or node, stdin=net.token(signer, "--depot", depot, *flags))
    need(said.code == 0, f"{node} did not join: {said}")
    return shown(net, name or node)["identity"]


def shown(net, machine, node="s1"):
    said = net.run(node, "show", machine, "--json", "--timeout", "8s")
    return (said.result if said.out else None) or {}


def offer(net, *command, on="s1", to="s2"):
    """Makes a proposal, and returns its ID once another signer holds it."""
    result = net.must(on, *command, "-y", "--json", codes=(7,)).result
    id = result["proposals"][0]["id"] if "proposals" in result else result["id"]
    need(within(15, lambda: net.run(to, "proposal", "show", id).code == 0), "the proposal did not travel")
    return id


def approved(net, *command, on="s1", by="s2"):
    return net.must(by, "approve", "-y", offer(net, *command, on=on, to=by))


def set_rules(net, rules, mode="enforce"):
    json.dump(rules, open("rules.json", "w"))
    approved(net, "rules", "set", "--mode", mode, "rules.json")


def at_once(first, second, gap=0):
    """Runs two calls side by side, the second after a gap, and returns both results."""
    results = []
    thread = threading.Thread(target=lambda: results.append(first()))
    thread.start(), time.sleep(gap)
    other = second()
    thread.join()
    return results[0], other


def serve(port):
    """Greets whoever connects to a port on loopback."""
    listener = socket.create_server(("127.0.0.1", port))
    def greet():
        while True:
            with listener.accept()[0] as c:
                c.sendall(b"hello"), time.sleep(0.2)
    threading.Thread(target=greet, daemon=True).start()


def answers(port, seconds=4):
    try:
        with socket.create_connection(("127.0.0.1", port), seconds) as c:
            return c.recv(5) == b"hello"
    except OSError:
        return False


def hang_disk(net, node):
    """Every sync of the node's process waits, until the returned process is ended."""
    tracer = subprocess.Popen(["strace", "-f", "-p", str(net.process[node].pid), "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
                               "-e", "inject=fsync,fdatasync:delay_enter=600s"], stderr=subprocess.PIPE, text=True)
    need("attached" in tracer.stderr.readline(), f"cannot trace {node}")
    return tracer
