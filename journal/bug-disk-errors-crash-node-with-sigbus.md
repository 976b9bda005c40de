# Disk errors crashed a node with SIGBUS

**Found by** a model tester. **Test:** `operations/disk_errors_crash_node_with_sigbus`.

The nodes of a machine shared their core tokens through a mapping of a file on the data disk. A page fault there killed the node if the disk returned EIO, and blocked its worker if the disk hung (`services/hung_disk_blocks_shards_of_its_machine`, which another model tester had found).

The tokens are now in a System V segment that is marked for removal at once, and the file only names it. A file in /dev/shm would leak after each kill of a machine. A memfd needs a process that outlives the others to hand it on, and the router can be replaced.
