"""One host with the package under a real systemd, beside the nodes of net.py and in their network namespace.
Like Debian's default, it has one ext4 file system for /etc, /var and /tmp. Its /usr is this host's, under an overlay.
Needs a free loop device and the Debian packages systemd and systemd-container."""
import contextlib, glob, net as harness
from net import *

SOURCE = os.path.abspath(os.path.join(os.path.dirname(harness.__file__), "../../.."))
# Stands in for the compiler, so that packaging/build packs the given binary.
GO = """#!/bin/sh
if [ "$1" = run ]; then mkdir -p "$4/man/man1"; touch "$4/man/man1/meshlock.1"; exit; fi
while [ "$1" != -o ]; do shift; done; cp '%s' "$2"
"""


class Host:
    def __init__(self, binary):
        need(shutil.which("systemd-nspawn"), "systemd-nspawn is missing")
        self.spawn = None
        os.mkdir("tools")
        open("tools/go", "w").write(GO % binary)
        sh(f"""set -e; chmod +x tools/go; PATH=$PWD/tools:$PATH VERSION=1 '{SOURCE}/packaging/build' dist $(dpkg --print-architecture)
        mount -t tmpfs run /run; truncate -s 96M disk.img; mkfs.ext4 -q -b 4096 disk.img; mkdir root upper work package groups; mount -o loop disk.img root
        dpkg-deb -x dist/*.deb package; cp -a package/usr/. package/lib upper
        cd root; mkdir -p usr etc/systemd/system etc/tmpfiles.d var root; mkdir -m 1777 tmp var/tmp
        mount -t overlay usr -o lowerdir=/usr,upperdir=../upper,workdir=../work usr
        for name in bin sbin lib lib64; do ln -s usr/$name $name; done
        cp -L /etc/os-release /etc/protocols /etc/services etc; echo root:x:0:0::/root:/bin/sh >etc/passwd; echo root:x:0: >etc/group
        head -c 16 /dev/urandom | od -An -tx1 | tr -d ' ' >etc/machine-id
        echo 'z /dev/net/tun 0666' >etc/tmpfiles.d/tun.conf # as udev has it
        for unit in systemd-logind dbus console-getty; do ln -s /dev/null etc/systemd/system/$unit.service; done
        systemd-sysusers --root=$PWD; mount -t cgroup2 none ../groups""")
        own = next(line[3:].strip() for line in open("/proc/self/cgroup") if line.startswith("0::"))
        self.group = f"groups{own}/check-{os.urandom(4).hex()}"

    def boot(self):
        os.mkdir(self.group)
        inner = "mount -t sysfs sysfs /sys && mount -t cgroup2 none /sys/fs/cgroup && exec systemd-nspawn -qb --register=no --keep-unit --resolv-conf=off --timezone=off " \
                "--link-journal=no --console=passive --capability=CAP_NET_ADMIN -M host -D root"
        self.spawn = subprocess.Popen(["sh", "-c", f"echo $$ >{self.group}/cgroup.procs; exec unshare -mCpf --mount-proc sh -c '{inner}'"], stdin=subprocess.DEVNULL, stdout=open("host.log", "a"),
                                      stderr=subprocess.STDOUT, env={**os.environ, "SYSTEMD_NSPAWN_UNIFIED_HIERARCHY": "1", "SYSTEMD_NSPAWN_TMPFS_TMP": "0", "SYSTEMD_NSPAWN_LOCK": "0"})
        need(within(30, lambda: self.first() and self.run("systemctl is-system-running").out.strip() in ("running", "degraded")), "no boot: " + open("host.log").read())

    def first(self):
        with contextlib.suppress(OSError):
            return min(map(int, open(f"{self.group}/payload/init.scope/cgroup.procs")), default=None)

    def run(self, command, stdin=""):
        p = subprocess.run(["nsenter", "-t", str(self.first()), "-a", "env", "-i", "PATH=/usr/sbin:/usr/bin", "sh", "-c", command], input=stdin, capture_output=True, text=True, timeout=70)
        return Said(p.returncode, p.stdout, p.stderr)

    def must(self, command, **more):
        said = self.run(command, **more)
        need(said.code == 0, f"{command}: {said}")
        return said

    def cut_power(self):
        if os.path.exists(self.group):
            open(f"{self.group}/cgroup.kill", "w").write("1")
            self.spawn.wait()
            within(10, lambda: "populated 0" in open(f"{self.group}/cgroup.events").read())
            for folder, _, _ in os.walk(self.group, topdown=False):
                os.rmdir(folder)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.cut_power()
