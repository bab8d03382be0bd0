"""Commands and sockets inside a host."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../access"))
from firm import *
import net as base


def run(test, limit=175):
    def judged(net, control):
        complaint = test(net, control)
        complaint and print(f"WRONG: {complaint}")
        return complaint
    base.main(judged, limit)


def on(host, command, timeout=40):
    done = subprocess.run(["nsenter", f"--net=/run/netns/{host}", "sh", "-c", command], capture_output=True, text=True, timeout=timeout)
    return done.returncode, (done.stdout + done.stderr).strip()


def do(host, command):
    rc, out = on(host, command)
    need(rc == 0, f"{host}: {command}: {out}")
    return out


def sock(host, kind=socket.SOCK_STREAM, port=None, timeout=3, protocol=0):
    def entered(_):
        with open(f"/run/netns/{host}") as ns:
            need(libc.setns(ns.fileno(), 0) == 0, "setns")
        return socket.socket(socket.AF_INET, kind, protocol)
    s = each(entered, [0])[0]
    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1), s.settimeout(timeout)
    port is None or s.bind(("", port))
    return s


def background(f, *args):
    threading.Thread(target=f, args=args, daemon=True).start()
