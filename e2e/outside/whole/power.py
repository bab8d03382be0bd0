"""Power cuts that lose what was not synced. They need mkfs.ext4, and a free loop device for each rack and one more."""
import fcntl, hashlib, os, struct, sys, threading
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../record"))
from cluster import Cluster, sh

SHUT_DOWN, WITHOUT_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7


def lose_power(folder):
    """Stops the ext4 that is mounted there from writing anything more to its image."""
    fd = os.open(folder, os.O_RDONLY)
    try:
        assert os.path.ismount(folder) and os.major(os.fstat(fd).st_dev) == LOOP_MAJOR, f"{folder} is not a mounted image"
        fcntl.ioctl(fd, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
    finally:
        os.close(fd)


class Racked(Cluster):
    """A cluster in which the nodes of each rack share an ext4 disk and a power supply."""
    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        self.racks, self.mounted, self.changing, self.turn = [], {}, set(), threading.Condition()

    def rack_of(self, node):
        return next((i for i, nodes in enumerate(self.racks) if node in nodes), None)

    def set_racks(self, racks):
        self.racks = racks
        sh("mkdir racks && mount -t tmpfs racks racks")
        for i in range(len(racks)):
            sh(f"truncate -s 1G racks/{i}.img && mkfs.ext4 -q -J size=8 racks/{i}.img")
            self.mount(i, f"racks/{i}")

    def mount(self, rack, folder):
        sh(f"mkdir {folder} && mount -o loop,noauto_da_alloc,commit=600,noinit_itable {folder}.img {folder}")
        self.mounted[rack] = folder

    def attach(self, node):
        folder = f"{self.mounted[self.rack_of(node)]}/{node}"
        sh(f"mkdir -p -m 700 {folder} && umount -l {node} && mount --bind {folder} {node}")

    def add_host(self, node):
        super().add_host(node)
        self.rack_of(node) is None or self.attach(node)

    def cli(self, node, *args, **options):
        with self.turn:  # no command starts on a host that has no disk
            self.turn.wait_for(lambda: node not in self.changing)
        return super().cli(node, *args, **options)

    def start(self, node, disk="same", copy=-1):
        super().start(node, disk, copy)
        if disk != "same" and self.rack_of(node) is not None:
            sh(f"sync -f {node}")  # an old disk is whole, and `cp` does not sync

    def fill(self, node):
        return super().fill(node) if self.rack_of(node) is None else self.slow(node, error="ENOSPC")

    def cut_power(self, racks):
        """Leaves the racks' nodes dead, with only what had reached their disks, and with nothing in /run."""
        nodes = [n for i in racks for n in self.racks[i]]
        self.changing.update(nodes)
        try:
            self.each(self.kill, nodes)
            for i in racks:
                old, new = self.mounted[i], f"racks/{i}-{next(self.serial)}"
                lose_power(old)
                sh(f"cp --sparse=always {old}.img {new}.img && umount -l {old} && rm {old}.img")
                self.mount(i, new), self.each(self.attach, self.racks[i])
            sh("rm -rf " + " ".join(f"/run/wireguard/meshlock-{hashlib.sha256(os.path.abspath(f'{n}/data').encode()).hexdigest()[:16]}.*" for n in nodes))
        finally:
            with self.turn:
                self.changing.difference_update(nodes), self.turn.notify_all()
        self.note("power", nodes=nodes)
