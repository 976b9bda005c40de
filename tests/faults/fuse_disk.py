"""A FUSE disk with write errors, hangs and power loss. It needs /dev/fuse, and a mount namespace
in which this process is root."""

import contextlib
import ctypes
import errno
import os
import stat
import struct
import threading

PAGE_SIZE = 4096
LIBC = ctypes.CDLL(None, use_errno=True)
MNT_DETACH = 2
OPERATIONS = {1: "lookup", 2: "ignore", 3: "getattr", 4: "setattr", 8: "mknod", 9: "mkdir",
              10: "remove", 11: "remove", 12: "rename", 14: "open", 15: "read", 16: "write",
              17: "statfs", 18: "close", 20: "sync", 25: "close", 26: "init", 27: "open",
              28: "readdir", 29: "close", 30: "sync", 35: "create", 36: "ignore", 42: "ignore",
              45: "exchange"}


class Inode:
    """`content` maps the page indexes of a file to bytes, or the names in a directory to inodes."""

    def __init__(self, mode, path):
        self.mode, self.path, self.size, self.synced_size = mode, path, 0, 0
        self.content, self.synced_content, self.dirty_keys = {}, {}, set()

    def set_entry(self, key, value):
        self.content[key] = value
        self.dirty_keys.add(key)

    def sync_content(self):
        self.synced_content.update({key: self.content[key] for key in self.dirty_keys})
        self.dirty_keys, self.synced_size = set(), self.size

    def copy_durable_state(self, keeps_unsynced_names):
        copy = Inode(self.mode, self.path)
        copy.size, is_directory = self.synced_size, stat.S_ISDIR(self.mode)
        source = self.content if is_directory and keeps_unsynced_names else self.synced_content
        for key, value in source.items():
            if value:
                copy.set_entry(key, value.copy_durable_state(keeps_unsynced_names)
                               if is_directory else value)
        copy.sync_content()
        return copy


class FuseDisk:
    """A FUSE file system in memory, mounted on the new directory `path`.

    `select_fault(operation, inode)` returns None, "error" or "hang" for each request.
    """

    def __init__(self, path):
        self.path, self.lock, self._hung_requests = path, threading.Lock(), []
        self.clear_faults()
        self.path.mkdir()
        self.mount_root(Inode(stat.S_IFDIR | 0o700, ""))

    def clear_faults(self):
        """Resets `select_fault`, and completes the requests that hang."""
        with self.lock:
            self.select_fault = lambda operation, inode: None
            requests, self._hung_requests = self._hung_requests, []
        for arguments in requests:
            self.serve_request(*arguments)

    def mount_root(self, root):
        self.inodes, self.listings, device = {1: root}, [], os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        assert LIBC.mount(b"disk", bytes(self.path), b"fuse", 0, options) == 0, ctypes.get_errno()
        threading.Thread(target=self.serve_requests, args=(device, self.inodes),
                         daemon=True).start()

    def unmount_roots(self):
        """Detaches every mount on `path`: each power loss has added one."""
        while LIBC.umount2(bytes(self.path), MNT_DETACH) == 0:
            pass

    def copy_durable_state(self, keeps_unsynced_names):
        """Returns the root that a power loss would leave, for mount_root()."""
        with self.lock:
            return self.inodes[1].copy_durable_state(keeps_unsynced_names)

    def serve_requests(self, device, inodes):
        while True:
            self.serve_request(device, inodes, os.read(device, 1 << 18))

    def serve_request(self, device, inodes, request):
        _, opcode, request_id, number = struct.unpack_from("<IIQQ", request)
        operation, inode = OPERATIONS.get(opcode), inodes[number or 1]
        if operation == "ignore":
            return
        with self.lock:
            fault = self.select_fault(operation, inode)
            if fault == "hang":
                self._hung_requests.append((device, inodes, request))
                return
            if fault and operation == "sync":
                inode.dirty_keys.clear()  # As in ext4, the pages stay cached but become clean.
            result = errno.EIO if fault else self.apply_request(inodes, operation, inode,
                                                                request[40:])
        error, reply = (-result, b"") if isinstance(result, int) else (0, result)
        with contextlib.suppress(OSError):
            os.write(device, struct.pack("<IiQ", 16 + len(reply), error, request_id) + reply)

    def apply_request(self, inodes, operation, inode, body):
        """Returns the body of the reply, or an error number."""
        def encode_attributes(target):
            return struct.pack("<6Q10I", id(target), target.size, *[0] * 7, target.mode, 1, 0, 0, 0,
                               PAGE_SIZE, 0)

        def encode_entry(target):
            inodes[id(target)] = target
            return struct.pack("<4Q2I", id(target), 0, 999, 999, 0, 0) + encode_attributes(target)

        def read_pages(start, end):
            return b"".join(inode.content.get(index) or bytes(PAGE_SIZE)
                            for index in range(start // PAGE_SIZE, -(-end // PAGE_SIZE)))

        name_offset = {"mknod": 16, "create": 16, "exchange": 16, "mkdir": 8, "rename": 8}
        names = body[name_offset.get(operation, 0):600].split(b"\0")
        first, offset, size = struct.unpack_from("<QQI", body[:20].ljust(20))
        if operation == "init":
            return struct.pack("<4I2HI40x", 7, 31, 1 << 17, 1 << 5, 16, 12, 1 << 17)
        if operation == "statfs":
            return struct.pack("<5Q3I28x", *[1 << 22] * 5, PAGE_SIZE, 255, PAGE_SIZE)
        if operation == "lookup":
            child = inode.content.get(names[0])
            return encode_entry(child) if child else errno.ENOENT
        if operation in ("getattr", "setattr"):
            if operation == "setattr" and first & 8:
                inode.size = size
                for index in [index for index in inode.content if index >= size // PAGE_SIZE]:
                    kept = inode.content[index][:max(0, size - index * PAGE_SIZE)]
                    inode.set_entry(index, kept.ljust(PAGE_SIZE, b"\0"))
            return struct.pack("<Q8x", 999) + encode_attributes(inode)
        if operation in ("mknod", "mkdir", "create"):
            mode = {"mknod": first, "mkdir": first | stat.S_IFDIR, "create": first >> 32}[operation]
            inode.set_entry(names[0], Inode(mode & 0xFFFF, f"{inode.path}/{names[0].decode()}"))
            return encode_entry(inode.content[names[0]]) + bytes(16 * (operation == "create"))
        if operation == "open":
            self.listings.append([entry for entry in inode.content.items() if entry[1]]
                                 if stat.S_ISDIR(inode.mode) else None)
            return struct.pack("<Q8x", len(self.listings) - 1)
        if operation == "readdir":
            return b"".join(struct.pack("<QQII", id(child), offset + 1, len(name), child.mode >> 12)
                            + name + bytes(-len(name) % 8)
                            for name, child in self.listings[first][offset:offset + 1])
        if operation == "read":
            size = max(0, min(size, inode.size - offset))
            return read_pages(offset, offset + size)[offset % PAGE_SIZE:][:size]
        if operation == "write":
            pages, start = read_pages(offset, offset + size), offset % PAGE_SIZE
            pages = pages[:start] + body[40:] + pages[start + size:]
            for start in range(0, len(pages), PAGE_SIZE):
                inode.set_entry((offset + start) // PAGE_SIZE, pages[start:start + PAGE_SIZE])
            inode.size = max(inode.size, offset + size)
            return struct.pack("<I4x", size)
        if operation == "remove":
            child = inode.content[names[0]]
            if stat.S_ISDIR(child.mode) and any(child.content.values()):
                return errno.ENOTEMPTY
            inode.set_entry(names[0], None)
        elif operation in ("rename", "exchange"):
            child, replaced = inode.content[names[0]], inodes[first].content.get(names[1])
            inode.set_entry(names[0], replaced if operation == "exchange" else None)
            inodes[first].set_entry(names[1], child)
        elif operation == "sync":
            inode.sync_content()
        return b"" if operation else errno.ENOSYS
