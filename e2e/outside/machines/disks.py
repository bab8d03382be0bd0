"""Shared by the scripts on disks that hang. They need a free loop device, mkfs.ext4 and fsfreeze."""
from contextlib import contextmanager
from net import *


def ext4(folder):
    sh(f"truncate -s 32M {folder}.img; mkfs.ext4 -q {folder}.img; mkdir {folder}; mount -o loop {folder}.img {folder}; chmod 700 {folder}")


@contextmanager
def frozen(*folders):
    """Has every write to some file systems hang."""
    try:
        [sh(f"fsfreeze -f {folder}") for folder in folders]
        yield
    finally:
        [subprocess.run(["fsfreeze", "-u", folder]) for folder in folders]
