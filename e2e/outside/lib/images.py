"""Rolls servers back to images, and reboots machines, on the network of ../restores/net.py."""
import os, sys
from fork_steps import *


def image(net):
    """Keeps the servers' own files as the image, so that nothing shows the way back. Copies go on, for which every machine must be on."""
    net.stop(*SERVERS)
    for n in SERVERS:
        sh(f"mv {n} {n}.image; cp -a {n}.image {n}")
    net.start(*SERVERS), net.ready(SERVERS, 60)


def roll_back(net):
    net.kill(*SERVERS)
    for n in SERVERS:
        sh(f"rm -r {n}; mv {n}.image {n}")
    net.start(*SERVERS), net.ready(SERVERS, 60), lengthen(net, 3)


def keep_tmpfs_apart():
    sh("mount -t tmpfs none /run; mount -t tmpfs none /dev/shm")


def reboot_without(net, machine, *files):
    """Fresh mounts hide what the stopped agents keep in memory."""
    keep_tmpfs_apart()
    for name in files:
        os.remove(f"{machine}/data/{name}")
    net.start(machine)
