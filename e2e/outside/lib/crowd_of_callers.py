"""Many real callers and one slow process, on the network of ../restores/net.py."""
import os, socket, sys, threading
from concurrent.futures import ThreadPoolExecutor
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../restores"))
from net import *

BUSY = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib/busy.py")
CORES = sorted(os.sched_getaffinity(0))


def join_all(net, depot, nodes):
    token = net.token("s1", "--depot", depot, "--uses", str(len(nodes)))
    for n in nodes:
        net.address(n)
    net.start(*nodes)

    def join(n):
        need(within(60, lambda: net.status(n)), f"{n} did not start")
        net.must(n, "join", "--name", n, "--timeout", "60s", stdin=token)
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(join, nodes))


def echo(port):
    listener = socket.create_server(("127.0.0.1", port), backlog=1024)

    def serve(connection):
        try:
            while data := connection.recv(100):
                connection.sendall(data)
        except OSError:
            pass
    def accept():
        while True:
            threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()


def call(port, until):
    """Connects through a forward until a byte comes back, as a program that tries again does. Returns the time of that, and the socket."""
    while (left := until - time.monotonic()) > 0:
        s = socket.socket()
        try:
            s.settimeout(left), s.connect(("127.0.0.1", port))
            s.sendall(b"x")
            if s.recv(1):
                return time.monotonic(), s
        except OSError:
            pass
        s.close()
        time.sleep(0.2)
    return None, None


def used(net, node):
    """The processor time of a node, in seconds."""
    return time.clock_gettime_ns(~net.process[node].pid << 3 | 2) / 1e9


def ask(node, patience=2):
    """A node's status, without the cost of starting a command."""
    try:
        with socket.socket(socket.AF_UNIX) as s:
            s.settimeout(patience), s.connect(f"{node}/control.sock")
            s.sendall(b"POST /v1/status HTTP/1.0\r\nHost: meshlock\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
            return json.loads(s.makefile("rb").read().split(b"\r\n\r\n", 1)[1])
    except (OSError, ValueError, IndexError):
        return {}


def set_priority(net, node, nice):
    for thread in os.listdir(f"/proc/{net.process[node].pid}/task"):
        os.setpriority(os.PRIO_PROCESS, int(thread), nice)


def slow_down(net, nodes, nice):
    """Has each node share one core with a busy loop. All else keeps to the other cores."""
    pin = lambda pid, cores: subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(pid)], capture_output=True)
    for pid in [os.getpid(), *(p.pid for p in net.process.values() if p.poll() is None)]:
        pin(pid, CORES[len(nodes):])
    for node, core in zip(nodes, CORES):
        net.process[f"loop-{node}"] = subprocess.Popen(["taskset", "-c", str(core), sys.executable, BUSY], stdin=subprocess.PIPE, text=True)
        pin(net.process[node].pid, [core]), set_priority(net, node, nice)
