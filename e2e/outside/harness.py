"""The one library behind the Python cases: how a case is isolated and judged, and how it runs, stops and hinders nodes.

A folder's own module adds only the layout of its network, and the steps that its cases share. Needs root.
"""
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

sys.dont_write_bytecode = True

# New mount, network and PID namespaces: no packet gets out, and no process or mount outlives the case.
ISOLATED = ["unshare", "-mnpf", "--kill-child", "--mount-proc", sys.executable, "-B", "-u"]


class Broken(Exception):
    """The set-up failed."""


def need(value, what):
    if not value:
        raise Broken(what)
    return value


def sh(command, stdin=None, check=True):
    done = subprocess.run(command, shell=True, input=stdin, capture_output=True, text=True)
    need(done.returncode == 0 or not check, f"{command}: {done.stderr}")
    return done.stdout


def within(seconds, good, step=0.1):
    """Calls good until it gives a true value or the time is up, and returns its last value."""
    deadline = time.monotonic() + seconds
    while not (value := good()) and time.monotonic() < deadline:
        time.sleep(step)
    return value


def each(f, items):
    """Calls f on all the items at once, and returns the results. It raises the first failure."""
    items, results, failures = list(items), {}, []

    def run(i):
        try:
            results[i] = f(items[i])
        except Exception as failure:
            failures.append(failure)

    threads = [threading.Thread(target=run, args=(i,), daemon=True) for i in range(len(items))]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if failures:
        raise failures[0]
    return [results[i] for i in range(len(items))]


# Hosts.

def ip(lines, inside=()):
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def new_host():
    """Makes a network namespace, and returns the ID of the process that holds it."""
    holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    holder.stdout.readline()
    return holder.pid


def enter(host):
    """Returns the words that run a command on a host."""
    return ["nsenter", "-t", str(host), "-n"]


def new_routed_host(name, net):
    """Makes a host at net.2, with a link to this namespace, whose end is the device vNAME at net.1."""
    host = new_host()
    ip([f"link add v{name} type veth peer name eth0 netns {host}", f"addr add {net}.1/24 dev v{name}", f"link set v{name} up"])
    ip(["link set lo up", f"addr add {net}.2/24 dev eth0", "link set eth0 up", f"route add default via {net}.1"], enter(host))
    return host


def blackhole(preference, rules):
    """Silently drops what some routing rules match, and returns the function that heals it."""
    ip(f"rule add pref {preference} {rule} blackhole" for rule in rules)
    return lambda: ip(f"rule del pref {preference} {rule} blackhole" for rule in rules)


# Processes.

def launch(argv, log):
    """Starts a node on two cores' worth of threads, with its output added to a file."""
    with open(log, "a") as out:
        return subprocess.Popen(argv, stdout=out, stderr=out, env={**os.environ, "GOMAXPROCS": "2"})


def unattended(program, node, args, timeout, stdin):
    """Runs a command on a node's directory as a script would: with JSON, and with no question."""
    argv = [*program, *args, "--dir", node, "--json", "--yes", "--timeout", f"{timeout}s"]
    return subprocess.run(argv, input=stdin, capture_output=True, text=True)


def stop(processes, how=signal.SIGKILL, patience=None):
    """Signals all the processes before it waits for any."""
    for process in processes:
        process.send_signal(how)
    for process in processes:
        process.wait(patience)


def freeze(process):
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def tamper(process, calls, how, *flags, log="/dev/null"):
    """Has a process's system calls fail or wait, as a bad disk would, until the returned tracer is stopped."""
    argv = ["strace", "-f", "-o", log, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}", *flags, "-p", str(process.pid)]
    tracer = subprocess.Popen(argv, stderr=subprocess.PIPE, text=True)
    need("attached" in tracer.stderr.readline(), f"cannot trace process {process.pid}")
    return tracer


def tmpfs_copy(node):
    """Returns the name of the folder in which an agent keeps state in memory for its next start. A reboot loses it."""
    return f"meshlock-{hashlib.sha256(os.path.abspath(f'{node}/data').encode()).hexdigest()[:16]}.state"


class Recorded:
    """A network that writes its commands and faults to record.jsonl, for a checker. A subclass gives status and PAUSE."""

    def __init__(self, binary):
        self.binary, self.epoch = binary, time.monotonic()
        self.file, self.lock = open("record.jsonl", "w"), threading.Lock()
        self.process, self.up, self.latest = {}, set(), {}

    def now(self):
        return round(time.monotonic() - self.epoch, 4)

    def note(self, ev, **fields):
        event = {"ev": ev, "t0": self.now(), "t1": self.now(), **fields}
        with self.lock:
            if not self.file.closed:
                print(json.dumps(event), file=self.file, flush=True)
        return event

    def spawn(self, f, *args, **options):
        def guarded():
            try:
                f(*args, **options)
            except Exception:
                self.note("broken", why=traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def each(self, f, items):
        for thread in [self.spawn(f, item) for item in items]:
            thread.join()

    def text(self, *args):
        return subprocess.run([self.binary, *args], capture_output=True, text=True, check=True).stdout

    def wait(self, node, good, seconds):
        deadline = self.now() + seconds
        while self.now() < deadline:
            if (s := self.status(node)) and good(s):
                return True
            time.sleep(self.PAUSE)
        return False

    def thaw(self, node):
        self.note("fault", node=node, what="thaw")
        self.process[node].send_signal(signal.SIGCONT)
        self.up.add(node)


# Cases.

def run_case(network, test, limit=590, in_memory=False):
    """Runs the script again, isolated and in a folder of its own, and there calls test(network(binary), control).

    It exits with 0 if the test gives no complaint, 1 if it gives any, and 2 if the set-up fails or takes over limit seconds.
    The folder is kept after a failure, or if KEEP is set, unless it is in memory.
    """
    if len(sys.argv) < 2 or not os.access(sys.argv[1], os.X_OK):
        print(sys.modules["__main__"].__doc__, f"usage: {sys.argv[0]} MESHLOCK [control]", sep="\n")
        sys.exit(2)
    if os.getpid() != 1:
        sys.exit(run_isolated(limit, may_keep=not in_memory))
    nodes, code = None, 2
    try:
        if in_memory:  # so that a busy disk makes nothing late
            sh(f"mount -t tmpfs -o size=2g,mode=700 none '{os.getcwd()}'")
            os.chdir(os.getcwd())
        nodes = network(sys.argv[1])
        complaints = [c for c in test(nodes, "control" in sys.argv[2:]) or [] if c]
        print("\n".join(f"WRONG: {c}" for c in complaints) or "RIGHT")
        code = int(bool(complaints))
    except Exception as failure:
        traceback.print_exc()
        print(f"ERROR: set-up failed: {failure}")
    if nodes:
        nodes.close()
    os._exit(code)  # threads and processes of the case may still run


def run_isolated(limit, may_keep):
    folder = tempfile.mkdtemp(prefix="case-")
    argv = [*map(os.path.abspath, sys.argv[:2]), *(os.path.abspath(a) if is_path(a) else a for a in sys.argv[2:])]
    code = subprocess.run(["timeout", "-s", "KILL", str(limit), *ISOLATED, *argv], cwd=folder).returncode
    if code not in (0, 1, 2):
        print(f"ERROR: the case did not finish; it has {limit} s")
        code = 2
    if may_keep and (code or os.environ.get("KEEP")):
        print(f"logs in {folder}")
    else:
        shutil.rmtree(folder, ignore_errors=True)
    return code


def is_path(argument):
    """A plain word is the name of a variant, even if a file has that name too."""
    return ("/" in argument or argument in (".", "..")) and os.path.exists(argument)
