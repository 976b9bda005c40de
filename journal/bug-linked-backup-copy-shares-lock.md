# A hard-linked copy of a backup shared its lock

- **Found by:** a model tester.
- **Symptom:** A restore from the copy and a backup of the original refused each other.
- **Cause:** `flock` locks the inode, which `cp -al` shares.
- **Fix:** Each directory locks the byte at its own inode number. Locking the directory itself is simpler, but is not expected to exclude other NFS clients.
- **Test:** `operations/linked_backup_copy_shares_lock`
