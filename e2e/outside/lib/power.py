"""A power cut that loses what was not synced."""
import fcntl, os, struct

SHUT_DOWN, WITHOUT_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7


def lose_power(folder):
    """Stops the ext4 that is mounted there from writing anything more to its image."""
    fd = os.open(folder, os.O_RDONLY)
    try:
        assert os.path.ismount(folder) and os.major(os.fstat(fd).st_dev) == LOOP_MAJOR, f"{folder} is not a mounted image"
        fcntl.ioctl(fd, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
    finally:
        os.close(fd)
