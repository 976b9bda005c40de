"""Usage: lossy_device.py PROBABILITY

Creates the TUN device `lossy`, prints a line, and returns each packet that is routed to the device
to the kernel, or drops it with PROBABILITY. Unlike netem, it needs no optional kernel module.
"""

import fcntl
import os
import random
import struct
import sys

TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x0001, 0x1000


def main():
    probability = float(sys.argv[1])
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"lossy", IFF_TUN | IFF_NO_PI))
    print(flush=True)
    while True:
        packet = os.read(device, 1 << 16)
        if random.random() >= probability:
            os.write(device, packet)


if __name__ == "__main__":
    main()
