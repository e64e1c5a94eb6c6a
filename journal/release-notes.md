# Every change of releases 0.1.0 to 0.3.0

The [changelog](../CHANGELOG.md) had grown to 51 KB, with a line for each fix, and an operator could no longer find the upgrade steps in it. It now has those steps and at most
15 lines for a release. This is its earlier text, without the links.

## 0.3.0

Disk format 3, replica format 5, wire version 6. The known issues list what is still open.

### Upgrade

This is the last release whose upgrade needs a stop. Earlier servers and clients order memberships without history ids, grant no page leases and count subdirectories, so they cannot run beside it.

1. Stop all mounts and servers, install the package on every machine, and relink programs that use the library.
2. Start the servers. If machines have rebooted in between, a set needs all three for this start. Earlier releases then refuse the directories, so there is no downgrade.
3. If a server is replaced before it has voted beside both peers, delete `mendfs-unknown/` in its directory once its set is healthy.

Changes that can need action:

| change | action |
|---|---|
| After a power cut, a set with a silent machine stays unavailable. | Start that server, or run `mendfs server replace --index N`. If all disks have power-loss protection, `trust_disk_flushes = true` keeps the earlier behavior. Give servers in containers the host's `/dev/shm`. |
| A directory's link count is 1, as on btrfs, and 0 once it is removed. | List a directory to count its subdirectories. find, du, rsync and Samba need no change. |
| The library and the commands, like a mount, cannot replace or remove a file while its set has no quorum, also if its name is on another set. | Repeat the call after EROFS or EIO, or set `outage_timeout`. |
| `server recover` no longer takes a silent server for a lost one. | Start the lost servers on empty directories, and the spares. Add `--destroyed-server N` for each that can never run again. |
| After a restoration from a backup that is older than an earlier `server adopt` or `server recover`, running mounts get EROFS on that set. | Remount, and empty the old replicas. |
| A server that is far slower than its peers makes `status` exit with 3, `degraded`. | Replace it, or give the servers of a set similar hardware. |
| A server with a dead disk stays up. | Alert on `status`, not on the server's exit. |
| When a mount's process ends, programs that run from it or map its files get SIGBUS. | Stop them before you restart the mount. |
| A call that the mount cannot inspect (io_uring, or a mount in its own PID namespace) fails with EINTR if it may have used an outdated size or a dropped page, and with EPERM if its effect on set-id bits depends on the caller. | Repeat the call after EINTR. Run a mount's container with `hostPID: true` or `--pid=host`. |
| On a covered or detached mount, calls in a working directory that another mount has moved fail with ESTALE. | Change to its new path. |

### Added

- A running cluster grows and shrinks, also one that an earlier release has formatted: `set add`, `set drain`, `set remove`, `spare add`, `rebalance status|pause|resume|wait` and `cluster add-set`. Clients need no new file and no remount.
- Projects: `mendfs project` shows the bytes and files of a tree and of its users at once, and sets quotas, which `df` shows. With a trash, `mendfs trash restore` undoes `rm -r`. The name `/.mendfs-projects` is reserved.
- `status`, the metrics and the status page name a slow or flapping server. A spare replaces one that keeps falling behind, or whose absences add up to `replace_after_seconds`.
- Later releases upgrade one server or mount at a time, and can roll back until `mendfs upgrade finalize`. `mendfs upgrade status`, `status --json` and the metrics show the versions.
- `second_client_key_file` and `second_admin_key_file` let a key change without a stop.
- `fsck` prints the paths and byte ranges of lost data, `server recover` prints when the survivor was last up to date, and `status` names the server that a set waits for.
- `-o cached_reads` lets `read` use the kernel's page cache, and allows read-only shared mappings before Linux 6.6. A descriptor fails with `ESTALE` once its file has changed.
- Sets of unequal size fill together: new files leave a set that is fuller than the others, before it is full.
- Overwritten ranges are freed, and a healthy set no longer heals the bytes of a fast writer.
- Small files take fewer round trips through a mount: to publish, `rsync`, open and remove them.
- `server_polling = false` and `mount_polling = false` save CPU time below saturation.
- `./dev package` also builds a static client as an archive and an RPM, for Rocky Linux 9 and other distributions.
- The mount options `subdirectory=PATH` and `root_squash`. A mount logs whether leases are on.
- `mendfs top` names the client hosts that cause the most load, with their rates and versions.
- The status page shows those hosts, the projects and the progress of a rebalance. The metrics have the projects, the rebalance and each set's slots.
- `put -a` and `get -a` import and back up a tree with its owners, modes, times, links, holes and extended attributes. They skip unchanged files, so a repetition resumes.
- `mendfs mkdir --shards N` makes a tree of small directories cheaper on many sets, and `locate` shows a directory's shard count.
- `cmake -DMENDFS_CLIENT_ONLY=ON` builds a client without RocksDB.
- A file that is written in pieces takes one index row for each MiB, and compaction joins its pieces. Many concurrent writers of small pieces are faster; the log then writes up to twice their bytes.
- Encryption costs much less. On x86-64 the package requires `libipsec-mb1`, and the build `libipsec-mb-dev` or `-DMENDFS_USE_IPSEC_MB=OFF`.
- With `buffered_writes`, a small write costs less, and the writer's `fstat`, `lseek` and `read` no longer flush.

### Fixed

- Thousands of clients no longer keep a slow server down with connection attempts. A client that has timed out on one server of a working set returns to it up to 0.2 s later for each further set of the cluster.
  An idle mount on 80 sets uses less than half the CPU time, and a busy one sends fewer probes.
- A server whose disk may have lost confirmed writes, or was rolled back, no longer votes without them, and a read that lasts through its restart no longer misses them. `status` reports a rollback that was detected only after the server had voted.
- `server adopt` and `server recover` no longer depend on the wall clock. Replicas of diverged histories keep their stores and refuse each other.
- A name that `server recover` has brought back can be renamed and removed before `repair` without deleting the file.
- A server survives a damaged or missing `CURRENT`, manifest or superblock, and a sector that stays unreadable. Attribute changes no longer wedge a disk that is full of metadata.
- A server no longer fails repeatedly while it imports the last copies of blobs from its old store onto a small, nearly full disk.
- A frozen server no longer delays single reads by 0.5 s, and racers on one name wait less for a slow or frozen one.
- File data with one damaged sector is restored from the log's parity, also if no other copy is left.
- Mappings, `sendfile` and `splice` show every acknowledged write. A page fault waits through an outage, and raises SIGBUS after the mount has lost a lock on the file. Stores of several mounts to different bytes of a page are merged.
- A process that has lost a POSIX lock gets `EIO` or `SIGBUS` instead of later changes of the other files that it has open. An evicted LMDB reader no longer reads later commits. While it has such a file open, a successor on its mount gets `SIGBUS` from a writable mapping of it.
- A read into a shared mapping is saved or refused however long it takes to reach the mount, if the mount can see the caller's mappings. A mount keeps copies of mapped pages beyond 64 MiB in `$TMPDIR` or `/var/tmp`.
- `RWF_APPEND`, and the rollback of a failed asynchronous write, no longer lose another mount's appends. LMDB no longer trusts an unsaved lock table after the pause of a virtual machine.
- Every client sees a replaced file's link count once the rename has returned, also after restarts of servers. As on ext4, a racing `link` or `stat` by name can give ENOENT or the count 0.
- A directory's times no longer move when replicas come to agree, nor miss an overtaken change, or one whose set's servers reach no other server.
- `..` and `rename` follow another mount's move of a working directory. Locks relative to `SEEK_END` use the current size. `chown(-1, -1)` and `fchmod` treat set-id bits correctly.
- Before Linux 6.13, or without root, a read or write of up to 1 MiB is atomic with any buffers if the mount can inspect the caller. Each call of 256 bytes or more takes about 0.1 ms longer there.
- Settling and deletions no longer stall calls for seconds on a saturated set, and an idle client no longer gets EROFS in a rolling restart.
- A server holds at most 256 MiB of incomplete messages above 64 KiB. Further senders wait.

## 0.2.2

Disk format 2, replica format 3, wire version 5.

### Upgrade

From 0.2.0 or 0.2.1, install the package and restart the processes one at a time. From an earlier release, follow the steps of 0.2.0.

`server adopt` of 0.2.0 did not record what protects a newer store, and an upgrade cannot add that. If you restored a set from backups with it:

- Copy the directory of each server of that set that has not run since, before you start it. The server may erase its store, with the changes that followed the backups.
- If such a server has already run, run `mendfs fsck`. If it "holds a record that no other server has", copy its directory and rebuild it on an empty one.

### Fixed

- A server that had lost the record of a deletion to a damaged index could take the deleted record back from a peer that was behind.
- A directory's link count and times keep showing a client's own last change through an outage of over 10 minutes.
- `rm -r` no longer removes new files below a directory that has just been moved out of the tree.
- A directory's link count shows the client's own `mkdir` or `rmdir` although one replica has just missed it.
- The library's `SetAttributes` no longer returns the link count 1 for a directory during an outage.
- `PublishFile` joins the small pieces of a `ByteSource`. Before, a million pieces took minutes.
- A call's pause under an overload ends 5 s after its client has noticed an outage, or at a signal during it. With `outage_timeout`, a signal ends the wait for a directory's link count.
- `get -r` stops inside a directory that has been moved out of the tree, and copies none of its later files.
- `get` refuses a symbolic link through `/proc/PID/root` instead of appending to its target, and no longer locks the caller's group out of a file whose group it cannot keep.
- `mv DIRECTORY NEW/` and `put -r DIRECTORY NEW/` work. The argument `++` is refused instead of ignored; write `./++`.
- `mendfs-notify` reserves its threads' memory at the start. Before, it could crash and end the mount once no more address space was available.
- After a failed mount, the corrected command also works with `-f .`, and for root without `fusermount3`. Swapped arguments no longer cover the configuration's directory.
- LMDB no longer loses commits after a mount's crash or SIGTERM, or if two mounts open one database. An open that has waited for another mount now fails with `EAGAIN`, and can be repeated.
- A failed AIO write of a caller in another PID namespace no longer cuts another mount's simultaneous append, with the exception in the known issues.
- On a mount in another PID namespace, a group member's `mkdir`, `symlink` or `mknod` of a new name no longer gives `ESTALE` after another mount's `chmod` of the directory. An `open(O_CREAT)` that loses two races gives `EINTR`.
- One unreadable sector that another program, such as a backup, had read first could defeat the parity of the index, or erase intact file data near it.
- A store with a damaged `index/CURRENT` also opens on a full disk, with the exception in the known issues.
- An index sector that stays unreadable after its restoration is salvaged at once. Before, eight restorations made the store unusable.
- If two servers of a recovered set return to backups from before the recovery, the other sets no longer stop the third while it rebuilds.
- `format server` refuses two members of a set that have one failure domain by default, as on one host.
- The dry runs of `server recover` and `server recover-keys` work with an unreadable block of the log that the parity restores.
- A server deletes leftover `table-parity-N` and `OPTIONS-N.dbtmp` files of its index.
- `heal wait` and `server check-stop` refuse `--timeout 0`, with which they failed on a healthy cluster.
- With a long `outage_timeout`, a mount no longer keeps memory for each exited thread outside an outage.
- A client whose addresses reach the wrong servers is refused at once on a slow path too. In 0.2.1 that could take over a minute.
- Dotted keys that nest over several lines of `cluster.toml` no longer crash the parser. Dots in strings and comments no longer count towards its limit.
- A saturated link with a short queue no longer fails writes with `EIO` or `EROFS`.
- After one step of a call has timed out, its later steps no longer retry for 20 s each. Before, a directory's `stat` could take over a minute on a path that drops small packets.

## 0.2.1

Disk format 2, replica format 3, wire version 5.

### Upgrade

From 0.2.0, install the package and restart the processes one at a time. From an earlier release, follow the steps of 0.2.0.

### Fixed

- A server that had learned one deletion twice could crash, or erase its copy of a later record of that name.
- A directory's times no longer miss an `rmdir` that runs beside renames to other directories.
- A line of `cluster.toml` with more than 10,000 dots is refused, because such a key could crash the parser. Split a longer list of servers into lines.
- Servers that start together with damage in different blocks of their indexes restore each other. Before, each waited for another to vote, and the set stayed down.
- On a busy set, calls no longer wait for half a second or more behind a server's background work, or for a client or server that has failed in its turn.
- A burst on a slow link, a saturated client machine, or thousands of sessions that connect at once no longer give `EROFS`, `EIO` or `EBUSY` while their connections advance.
- Idle library sessions that reconnect at once after two servers have restarted in turn no longer get `EROFS`.
- A write fails within 8 s if the quorum is lost on a slow link, or if a path that drops small packets also blocks other calls.
- A server restores a zeroed or unreadable block of its log, index or superblock from redundancy on its own disk, with the exceptions in the known issues. Before, such a block beside a dead disk stopped the set.
- A store opens with an unreadable `index/IDENTITY`, and after a shutdown with an unreadable first unused block of the log.
- `server recover` and `server recover-keys` use the parity of the index. Their dry runs restore blocks only in memory.
- If `mendfs mount`, or `mount` by a user other than root, fails, calls in the mount point fail until the next mount or `umount`. Before, jobs could write into the local directory.
- `stat` of a directory whose subdirectories cannot be counted during an outage waits or fails with `EROFS`, instead of giving the link count 1.
- A search can no longer pass with a directory's previous mode just after another mount's `chmod`.
- With `mmap_size`, a SQLite transaction whose mount has lost its locks gets `SIGBUS`, and no longer reads later commits.
- After another mount's `chown`, the new owner's `fchown` of a file works at once.
- With `outage_timeout`, `ftruncate` and `fallocate` wait for one timeout, not two, and the timeouts of `open(O_CREAT)` calls in one directory no longer add up.
- A rename onto a directory that another mount moves away no longer gives `ESTALE` after a long wait for the kernel's lock.
- A server that returns with a newer state than the adopted backups of its set keeps its store, and `status` reports it. It used to erase it.
- After `server recover`, the servers of all sets stop the replicas that were declared lost, also while the recovered set is down.
- `repair` also corrects the directories that a client moves during it, or fails and names them.
- A member's disk can follow each `server replace --address`, also after an earlier move, a recovery or an adoption.
- After another mount's `chgrp`, `chmod` from another PID namespace keeps the set-gid bit, and `fchmod` fails once with `ESTALE` instead of dropping it.
- A mount that has been moved reloads sizes and permissions like any other.
- `server recover` accepts a survivor that has lost records to a damaged index, and lists them as lost.
- `repair` searches further for the name of a file that clients keep renaming, where it used to fail.
- `locate` reports the current members of a set after a replacement.
- `get -r` fails if a listed directory has moved to another parent before it is copied. It used to copy it from there.
- A running monitor no longer exits if the only server that answers has a wrong key or wire version.
- A rename of a name onto itself no longer makes a live directory list as empty.
- While two servers cannot reach each other, a directory's link count shows the mount's own renames, and path walks no longer scan the directory.
- `PublishFile` and `mendfs put` survive a pause of the client.
- `ETXTBSY` no longer comes from a failing `execve` on another mount, or from a library program that has closed the file and exited.
- The destructor of a `BlockingClient`'s last `FileHandle` copy waits for the release of its locks.
- A directory's link count stays right when a rebuilt server begins to vote.
- A directory's times and link count keep changing while no two servers of a working set reach each other.
- Thousands of library programs that exit without destroying their client no longer make every `open` fail.
- On a mount in its own PID namespace, SQLite in WAL mode no longer loses a commit after another client has renamed a directory above the database.
- Over 64 clients that rename onto one name no longer get `EROFS` because an earlier file of that name is on a set without a quorum.

## 0.2.0

Disk format 2, replica format 3, wire version 5.

### Upgrade

1. Stop all mounts and servers, install the package on every machine, and rebuild programs that use the library. A server converts its directory when it first starts.
   Earlier releases then refuse it, so there is no downgrade. From a release before wire version 4, also follow the steps of the next section.
2. Check `cluster.toml`. Two spellings of one failure domain in a set no longer load. A file without `encryption` now encrypts; to switch a cluster whose file says
   `encryption = false`, set it to `true` and restart the processes one at a time.
3. A client in a virtual machine now uses no leases, which costs round trips. If the guest is never paused, saved or migrated, add the mount option `never_paused`, or set
   `ClientOptions::is_never_paused`.
4. The library logs to the standard error. To receive its lines, register a spdlog logger named `mendfs` before `Connect`. A program that drops its privileges and needs its
   first identity must set `ClientOptions::identity`.
5. `mount -t mendfs` and fstab now imply `allow_unavailable`, so a wrong address gives only a warning. Check each fstab line: `suid` and `dev` now take effect,
   and if `cluster.toml` is a symbolic link, relative key paths now start beside the link, as for the commands.
6. Start the servers and then the mounts, and run `mendfs heal wait` and `mendfs fsck`. With an index above 64 MiB, earlier releases could end a scan early without an error:
   a listing omitted names, `rmdir` removed a directory that still had files, and damage went unnoticed. If `fsck` reports that one server "lacks the newest version" of many keys, or "holds a record that no other server has",
   rebuild that server on an empty directory. If it reports a directory with entries but no name, or links that do not match their entries, run `mendfs repair`.
7. If you ever used `server adopt`, `server recover` or `server recover-keys`, run `mendfs repair` once, so that no file id is handed out twice.
   Add `mendfs repair` to each script that runs one of them, such as the move of a cluster: the set now frees no space of deleted files until then.

Earlier releases could also damage data in ways that `fsck` cannot find. Check:

- SQLite databases in WAL mode, and other files written through shared mappings, for missing changes;
- copies that were taken of growing files, and files written by AIO or io_uring calls above 1 MiB, for zeros or misplaced bytes;
- files that several mounts appended to with `RWF_APPEND`, for overwritten records;
- the local directory under each mount point, for files that jobs wrote while the mount was missing.

### Servers

- Overwrites no longer starve a distant reader: after three misses, the servers keep that file's overwritten bytes for 8 s.
- Two directory removals that a faulty client stored in each other's directory no longer block both.
- A server no longer drops a long-delayed change from a directory's times before its peers have stored it.
- A scan of the index no longer ends early.
- A failed sync or a power cut during a checkpoint, a permission error, and one flipped bit in the superblock, the log or the MANIFEST no longer make a server discard its store. `server recover` applies the same repairs.
- A server that restarts beside many busy clients no longer spends all its time on their repeated handshakes. A client whose handshakes are queued waits, and gets no EROFS.
- Overwrites of one file from several clients no longer fill a server's disk. `heal wait` returns beside them, and beside racing renames that one server misses.
- One zeroed sector in the last write before a power cut no longer loses it: each batch of the log has a parity sector. After a power cut, a server waits for its two voting peers to agree without the former limit of 20 s.
- A server whose disk has lost confirmed writes or was rolled back in the same boot does not vote, and rebuilds. It keeps an empty file in `/dev/shm` for that. See docs/operations.md.
- A backup that `rsync` restores over a server's directory is detected.
- A server takes blobs that no peer has from the store that it has set aside, also if both stores do not fit on its disk. A store whose owner is unreadable goes to `mendfs-unknown/`, and is never deleted.
- A catch-up or a rebuild no longer gives a set with free space ENOSPC, and a set that is full of small files can be emptied. The reserve grows by up to 0.9 GiB.
- Small writes that were in flight when another program filled a disk and a peer died no longer block reads of their files, and a rebuilt server copies larger ones before it votes. A server no longer dies of SIGBUS on its watermark.
- Records that an index salvage has lost are restored while a peer catches up.
- A set uses the last copy on a replaced server: clients read its file data, a second spare takes over its records, and it restores keys that a peer has lost, also after its successor votes.
- A directory's link count no longer returns to an old value while servers catch up. If it cannot be counted at that time, for lack of a quorum, it is 1, which means unknown.
- Clients find a set after replacements also with a file without spares, and sooner after a long outage.
- A server joins a set only if its disk has the free space, if the members can connect to it, and if no other machine runs as that server. A member that cannot open connections is replaced.
- After `server replace --address`, the member's intact disk may be adopted on the new machine, and the old machine exits even if a spare had taken over. The command needs one set with a quorum.
- The adopted disk of a former spare restores its set at a new address.
- A rebuild beside a stale peer sends far fewer copies of the last writes.
- A server that is starting serves its file data, so a damaged copy on a peer does not block its start after a power cut.
- The deletion of unlinked files delays requests less on a busy server that has free space.
- A damaged block of the MANIFEST, which now has a copy, a damaged `CURRENT` file, or a zeroed sector in the records of the log no longer makes a server discard its store.
- A store that was set aside frees its space also while only one peer has all file data.
- After a power cut, a server votes although its peers cannot reach each other. A damaged, unacknowledged write no longer blocks that start or a rebuild.

### The operator's commands

- `server recover` refuses while any current member of the set has a usable replica, and accepts a replaced server whose running successor has none. Dry runs write nothing, and commands that root runs leave files to the store's owner.
- `mendfs server` refuses an option before its subcommand, which it used to ignore.
- After `server recover`, `recover-keys` or `adopt`, no file of that set is deleted until `mendfs repair` has run. `repair` keeps the newer name, links files without a name in `/lost+found`, corrects link counts, directory times and file id counters, and writes each path before its change.
- `repair` also links directories that contain each other, and fails if writes keep it from linking a file without a name. `server recover` refuses a store that knows of its move.
- Members with new stores also refuse the old machine of a moved server. A replaced server that rejoins keeps its records if no successor has voted.
- `server adopt` and `recover-keys` no longer let file ids repeat.
- A set that is restored from backups of before a replacement works with running spares and servers. `server adopt` lifts the ban on a configured address, and `server replace --address` accepts the failure domain of a former peer.
- `status`, `check-stop` and `server replace` find members after any number of replacements. `check-stop` refuses without evidence, also for replaced servers. `heal wait` covers missing segment files.
- `status` no longer calls working members behind after the reboot of their peer.
- A spare that reaches or fits no set does not count as free. `server replace` skips stalled spares, checks the current failure domains, and keeps absolute paths.
- Failure domains ignore letter case and outer spaces, and default to the domain of the host's other servers.
- In a file with failure domains, a server that has none, and whose host has none, is in the domain of its host's name. A spare with another client key replaces no member.
- `server recover` refuses while a server rejects the key or the wire version. After it, `server replace` can give the lost indexes to spares.
- The members of a recovered set stop its old replicas, also while the survivor is down. `server recover` names no server that has joined another set.
- `server adopt` accepts a copy with a damaged index block. `repair` works on a full cluster, and removes duplicate names also in a directory that a client moves.
- Numeric options are decimal, and no option takes an empty value. `fsck` needs no memory for each file, and waits for a server that reboots or is replaced. `single_copy_bytes` is an upper bound also if two members lack different files.

### Mounts

- Stores to a shared mapping survive an outage or a full set: the mount keeps written-back pages, up to 512 MiB, until they are saved. SQLite's WAL mode no longer loses commits after an outage, a full disk, an eviction or a mount's crash.
- `write`, `ftruncate`, `fallocate` and `copy_file_range` beside a mapping of the same mount no longer lose stores or undo other mounts' writes. `read` into a shared mapping no longer leaves pages empty; for 10 s after a mount has read or written a page of an `O_RDWR` file, each `read` on it takes about 0.2 ms more, and before Linux 6.11 more in a process with many mappings.
- A writeback of mapped pages no longer fails on another mount's abandoned lock, on its lock of other pages, or on the locks of readers. An unsaved page no longer fails the rename of an unrelated directory.
- On a slow link, `msync` and the writes of a lock holder no longer wait for ever beside another mount's writes to the same file.
- SQLite in WAL mode no longer livelocks if two mounts open one database at once.
- On a mount in its own PID namespace, `ftruncate` no longer fails with `ECANCELED` beside `truncate` or `chown`.
- With `outage_timeout`, a caught signal ends `sendfile` and `splice`, if the mount may inspect the caller.
- On a mount without root, a lock lowers the cached size, and `stat` and `link` of a growing open file no longer fail after another mount's `chmod` or `link`.
- `sendfile` of a growing or truncated file no longer returns zeros, and `stat` makes mappings current. `SEEK_END` is right after `fallocate`, during an outage of the root's set, on a mount without root, and after a lazy unmount.
- An AIO or io_uring write above 1 MiB is stored in order, and two deadlocks of the mount are gone. Asynchronous I/O is now synchronous for its submitter or io_uring's worker, and 2 to 3 times slower at depth 16.
- `RWF_APPEND` and `RWF_NOAPPEND` work with `pwritev2` and AIO; a buffered write at the end of a file takes about 50 µs instead of 12 for that. A failed AIO write no longer truncates after an unused `getxattr`.
- A process that has lost an exclusive POSIX lock gets `EIO` for changes to all files of that mount until it unlocks or closes the locked file. Its changes to other files need a quorum of the locked file's set.
- An `unlink`, `rmdir`, `rename`, truncation or `fallocate` under a POSIX lock on another file is never applied after that lock's eviction. Each costs two more rounds to disk.
- A lost shared POSIX lock fails its process's new locks, and its changes under other locks, so SQLite no longer commits into a deleted log. Lost locks also fence callers in another PID namespace.
- A read-only SQLite reader on another mount no longer locks out a writer until it reconnects.
- With `buffered_writes`, a `stat` beside an extending write no longer causes SIGBUS or a short `sendfile`.
- `open` returns no file that was deleted during a pause, and a caught signal ends `open(O_CREAT)` in an outage.
- `mount -o remount` applies `exec` and refuses unknown options. A failed `mount` also covers a bind mount, and is replaced through a path with a trailing slash.
- A path is checked against a directory's current permissions also beside `stat` loops. `open_by_handle_at` works after the kernel has evicted the inode.
- Processes on different mounts that wait for each other's POSIX locks get `EDEADLK`. The last few readers of a shared lock no longer keep that of a dead one.
- The outage timeouts of `mkdir` and removals in one directory no longer add up, nor do the 2 s of refused truncates of a running binary.
- `fchmod` keeps the set-gid bit after another mount's `chgrp`, and works for a privileged caller in another PID namespace after another mount's `chmod`. A binary that another mount has renamed still gives `ETXTBSY`.
- `close` always releases POSIX locks, after the file's unsaved bytes. A job at its process limit no longer kills its user's mount.
- With `buffered_writes`, a lost write fails every later write on its descriptor and `fsync` on the others, and outage timeouts no longer add up.
- `rename` and `link` wait for a file's unsaved mapped pages.
- On a user's mount with `allow_other`, root keeps `CAP_SYS_ADMIN` and `CAP_FSETID`.
- A rename or `rmdir` that races with another mount's rename of the target directory no longer makes that directory list as empty.
- With `outage_timeout`, a change that returned `EINTR` or `EROFS` on a full set is never applied afterwards. An affected rename left two names with one link; `mendfs fsck` reports the result.
- `stat old; mv old new; open new` no longer gives a file a second inode in the kernel, moves of open directories no longer give `ESTALE`, and two renames of one source never both succeed.
- A new file is reported as open at once, so it survives a pause of its client. Each publish through a mount sends up to two more requests to each replica.
- Open files are reported again right after a long partition, and one user's files cannot stop those reports.
- Every mount sees the new link count when `unlink` returns. An unlink takes two more rounds.
- `open(O_CREAT)` no longer gives `ENOENT` after a pause of the mount.
- An unlink in a sticky directory no longer waits 2 s. A large listing no longer waits behind others during an outage.
- A directory move that an outage has left undecided blocks only moves into that directory's tree. A move below 2,048 unknown ancestors no longer gives `ELOOP`.
- A change under a POSIX lock that an outage has left undecided no longer blocks later holders of the lock. With `outage_timeout`, a signal also ends the wait behind other such changes, directory moves or removals.
- `status` shows within 10 s that an idle client cannot reach a server, whatever the number of sets.
- Servers no longer abort a rename again and again while it waits in a long queue.
- After `opendir`, a directory's link count is current also while the replicas of an overloaded set differ.
- A rename learns its outcome even if 128 other clients have replaced its destination.
- Chosen names can no longer make a directory unlistable, and a resumed listing no longer skips a name whose hash nearly equals a removed one's. The order of listings and their offsets have changed.
- Locks: a request that downgrades some bytes and adds others keeps the holder's locks in an outage; a joined shared lock survives 8 s of silence; a lock is free once a process with many locks has exited; a frozen mount's waiters delay others by one turn only.
- A small file no longer fails with EFBIG after many scattered writes and overwrites. Copy a file that has already reached that limit.
- The library gives ETXTBSY for a binary that runs on a mount, and a file that it has open for writing cannot be executed. A new executable is protected from its creation; another mount may wait up to 1 s after its close to run it.
- FIFOs, sockets and devices no longer count towards a mount's limit of open files.

### The library, the file commands and the mount process

- `open` on a mount and the library's `Open` wait until two servers know that the file is open, so a pause right after it cannot lose the file. That costs one round to disk.
- `mendfs rm -r` leaves a directory that was moved out of its tree, and `rm '[shots]'` no longer removes `shots`. `ls -l` and `get -r` find frames that were replaced meanwhile.
- `PublishFile` and `put` fail if their directory was renamed or made read-only during the copy. `get` and `put` never finish with a torn copy; `put` reads its source twice for that.
- `get -r` keeps its destination if it has to start again.
- `get` syncs new files and keeps an ACL. `put -r` and `get -r` keep the mode of a read-only directory, and `mv` replaces a dangling link. No command aborts on a full or closed standard error.
- The library checks permissions against the identity at each call, gives no `ESTALE` by path and no `EBUSY` for its own queued calls, and survives `exit` and `fork` beside other threads.
- Stopping an old mount process no longer unmounts its successor, and a signal to the job that started a mount no longer ends it. A running mount that fails stays attached and gives `ENOTCONN`.
- If root's `mount -t mendfs` or an fstab line fails, the mount point gives `ENOTCONN` until the next `mount` or `umount`. A remount that would change an option of mendfs fails.
- The library returns `ENOMEM` for a read that exceeds the memory, and an error from `Connect` at a resource limit. An owner or group of -1 stays unchanged, and a child of `fork` can resolve host names.
- A stalled syslog daemon or log pipe costs log lines instead of hanging a mount or a server. A host name's second address is used if the first drops packets.
- An outage no longer lets a running binary be overwritten, and a rebuild causes no false `ETXTBSY`. `mount -t mendfs` accepts `strictatime` and `nosymfollow`.

## 0.1.0 with wire version 4

Wire version 4. To upgrade, stop all mounts and servers, install the package on every machine, relink programs that use the library, and start the servers
and then the mounts. Check first that all machines have the same `[[sets]]`, because servers now refuse any other. Replica format 3: a server marks its directory when it starts, without rewriting
the stored files. Earlier releases then refuse the directory.

The known issues have the cases in which the entries on overload, saturated links, full disks, damage beside a dead disk, rollbacks, the vote after a crash,
thousands of refused threads and more than 128 clients do not hold.

- Spares replace a dead disk or a silent server without an operator, and `server replace` without `--address` replaces a live one. A server that returns
  after a spare has taken over copies only the data that it missed. In a cluster with spares, take a server's set from `status`, not from its index.
- A returning server catches up from a log of what it missed, and an empty one copies whole ranges of the index and resumes after a restart. Both cost its peers
  far less. Listings and `rmdir` no longer slow down with the names that were removed while a server was down.
- With `-o outage_timeout=SECONDS`, or `ClientOptions::outage_timeout`, calls wait for a lost quorum instead of failing. Add it to the fstab lines of render nodes.
- A rebuild or a long catch-up reads the data in the order of its sources' disks, and reaches most of a hard disk's sequential rate.
- Servers and mounts log the start, the cause and the end of each incident, and `status` lists the current ones.
- An overloaded server queues its clients fairly and keeps answering pings and `status`. Overload used to cause EROFS and EIO, and could outlast its cause.
- A lookup that misses the index's cache, and a checkpoint, no longer delay other requests. Servers log and export long turns of their event loop.
- `ClientOptions::slow_call_threshold` and `bench publish --log-calls-over` log slow calls with their rounds.
- On Linux 7.3, a `stat` beside a truncate or `fallocate` through the same mount no longer returns an old size.
- The retries of a call's failed attempts share one timeout of 20 s.
- Thousands of clients can create one directory or file, or take one shared lock, at once: one of them acts for all. Waiters for the same file lock queue, and only the first polls.
- A partial unlock with an unknown outcome keeps the holder's other ranges, and a lock call that fails after its grant gives the lock back. A server that was down when a program
  ended no longer causes a false `ETXTBSY`.
- A path walk no longer reads a directory's shards, so its cost does not depend on the number of sets. Other clients see a directory's times and link count within 2 s
  instead of 1 s, or at `opendir`. The link count stays right while the set of a shard is down.
- A mount counts the calls, errors, requests and latency of each operation, and logs calls over 100 ms with their rounds. See monitoring.
- `frame_load --rate` counts latency from the scheduled start; its earlier percentiles omitted queueing. `farm_load` measures many mounts on many machines.
- Stored values have tagged fields, and a client keeps those that it does not know. A build needs `libprotozero-dev`.
- A saturated link no longer causes errors, duplicate reads, lost locks or a stalled rebuild, and neither does a rebuild from disks that seek. Calls resume
  promptly after a short outage or a firewall's restart. A client now opens a second connection to a server while it transfers large requests.
- Reads and writes succeed on a path that drops packets above 1,280 bytes, and `status` names the path.
- Unauthenticated connections can no longer take the descriptors of a server's store, nor unread replies its memory.
- A configuration with a set added, removed or reordered, or an address that reaches another server, gives an error that names the difference. It used to give
  partial listings, invisible writes and false quorums. `fsck` counts the records of such writes.
- File bytes have checksums from the writer to the reader, and so has every other message. A bit that flips in transit costs a retry.
- A server refuses a copied or damaged store of another cluster or server instead of deleting it. Its directory gains the file `owner`.
- A dead nameserver no longer makes the cluster unreachable, and running programs keep the last addresses while DNS is down.
- A failed AIO write no longer truncates other mounts' data, and `SEEK_END` is current beside a `stat`.
- A lock makes mappings and the cached size current. A writeback that would undo another mount's change fails, and so does each later `close`.
  SQLite's WAL mode refuses a second mount instead of losing commits.
- Only one of several identical renames succeeds. An outage no longer detaches submounts. An open FIFO and a working directory outlive their removal.
- `tar --sparse` writes valid archives, and `SEEK_HOLE` sees unsaved mapped pages. `seekdir` is exact at any distance, and open directories share a
  memory limit. A mount now lists names in hash order.
- Mounts honor capabilities and user namespaces, and supplementary groups of callers in other PID namespaces. Set-id bits follow ext4.
- A move into a deep directory no longer blocks other renames for seconds.
- A directory's times change with each change of its names, also after a mount with a wrong clock, and are current after `opendir`. A failed rename no longer changes them.
  A file's times no longer decrease between mounts whose clocks differ by up to 10 s.
- A lock's release no longer overtakes an unlink, which gave Python's filelock two holders, and a child's exit no longer releases its parent's lock.
  Processes of one mount that wait for each other's POSIX locks get `EDEADLK`. Any number of readers can share a lock; the 257th used to get `ENOLCK`.
  An outage during an upgrade, or during a request for a further range, no longer costs the locks already held.
- Overwriting a binary that runs on another mount fails with `ETXTBSY` instead of killing it, and so does executing a file that another mount is writing.
- A mount has a second process, `mendfs-notify`, which exits with it.
- `status`, its page and the metrics judge a backlog by its age, and report the servers that clients cannot reach. To upgrade scripts and alerts:
  - A full set has the health `full`, exit status 5 and `mendfs_set_health` 3, not `degraded`. Install the new `alerts.yml`.
  - A figure that cannot be known is `null` in JSON and has no metric sample. The cluster's `free_bytes` excludes the reserve.
  - `healthy` in `heal status --json` now agrees with `status`. For its earlier meaning, compare `voting_count` with the number of servers.
- `server check-stop` also checks the peers' disks and the clients' network paths, and approves a stop while a rebuilt server copies data. It now needs `client.key` too.
- The status page shows `unknown` when the monitor is gone. The monitor limits the size of requests, and idle connections no longer block it.
- A file that is written without a pause is now repaired on a replica that misses its writes.
- Unreadable sectors are repaired like wrong bytes, and a transient read error or a dead disk erases nothing.
- A damaged index block no longer causes a rebuild, or stops a set that has lost a disk: the server rewrites its index and restores the lost rows from
  one peer. Added `server recover-keys`. Do not start an earlier release on a store with lost keys.
- A scrub pass ends despite restarts and new data, and the index is verified at every start and in passes of its own.
- The repair of a damaged blob is no longer forgotten while its file is being appended to. A set-aside store is kept while a peer lacks blobs.
- A file with a blob that no server has no longer keeps its set busy: its audits pause for up to a minute.
- A truncate of a very large file frees its space at once, and restarts leave no empty files in the index.
- Servers refuse every value and request beyond the documented limits, so that a faulty client
  cannot stop a set or exhaust its clock. `fsck` reports invalid values that are already stored, and `rm` or `repair` removes them.
- The changes of a dead client are finished within about 10 s also during a backlog of deletions.
- Many concurrent writes to a very fragmented file can no longer abort the client.
- A server on a nearly full disk no longer fills it with its own log, after which it could not start until the disk had more space.
- A set holds only as much data as its smallest member, and a replacement disk that is too small for that data does not join. A set that
  has already outgrown a member refuses writes until files are deleted or that disk is replaced.
- With one member full and another down, writes fail with ENOSPC at once, files stay readable, and a rebuild finishes.
- Reads and unlinks work while another program keeps the disks full. For that, a server allocates up to 512 MiB of log ahead
  (at least 32 MiB on a disk of 2 GiB or more). Changes of attributes and new file locks fail with ENOSPC once half of it is used.
- `df` excludes the reserve, keeps its size while a server is down, and fails instead of omitting a set. `fallocate` beyond the free space fails with ENOSPC.
- `get` replaces a file only by a complete copy, refuses its own source, and keeps its file while a consumer pauses. It now needs write
  permission on the destination's directory. `get` and `put` follow no symbolic link inside a local tree, fail if the source changes, and keep
  the sticky bit of directories. `put -` applies the umask.
- The commands and the library do not follow another user's symbolic link in a sticky, world-writable directory.
- `cluster wipe` deletes only the replica, and only of a stopped server that `cluster up` created. `cluster down` leaves other file systems mounted.
- Stores are accessible to their owner only. A server corrects the modes of an existing store when it starts.
- A key file is refused if its group can write it, or if its owner is neither root nor the caller. Before upgrading, run
  `chown root:mendfs /etc/mendfs/*.key && chmod 640 /etc/mendfs/*.key` on storage machines, and keep the group that you use on other machines.
- `mendfs-monitor.service` runs as a user of its own, which cannot reach `admin.key`. Restart it after upgrading. If `client_key_file` is not
  `/etc/mendfs/client.key`, set `LoadCredential=client.key:PATH` with `systemctl edit mendfs-monitor`.
- In a child of `fork`, an inherited library client fails with ENOTCONN instead of hanging. `ClientOptions` has a new field: rebuild programs that use the library.
- Added the mount option `no_leases` and `ClientOptions::uses_leases`, for virtual machines that may be paused.
- `mount -t mendfs` accepts `-N`, `owner` and `group`, and an idle background mount returns freed memory.
- A read no longer fails with EIO because other clients keep overwriting its range while a disk is slow.
- A busy set with a server down or under repair postpones more of its deletions in favour of requests.
- Without a quorum, calls that are queued on one directory of a mount fail together, also for thousands of threads.
- A client no longer loses a contended file lock, with EIO, although nothing has failed.
- Renaming or removing a directory that a mount is resolving takes about 60 ms instead of 0.35 s, and lookups on other mounts no longer wait for it.
- Calls that queue for one name or for the move of a directory no longer wait for a frozen server one after another.
- Renames that race onto one name in a sticky directory no longer starve.
- After a crash of its process or a clean reboot, a server votes without waiting for its peers, and detects a zeroed last batch.
  Its directory gains the file `watermark`.
- Lookups and listings no longer queue behind the clients that race for a name.
- A directory's link count is no longer too low during or after the outage of one set, and setting its modification time then fails
  instead of being undone later.
- Repair of small files is faster under load, and yields to requests that queue.
- With more than 128 clients on one name or file, a preempted change no longer fails with EIO.
- Clients that disconnect while they queue for a name no longer delay the others by 50 ms each.
- Peers detect a server that has lost only the last batch of its log, or was rolled back, however often it restarts before they see it.
- The package is built with profile-guided optimization, and a set with a server down is faster.
- `mendfs cluster start` no longer hangs if a connection attempt is dropped.
- Added the mount option `allow_unavailable`. Put it in `/etc/fstab`, so that a machine may boot before the servers.
  A key that the servers reject still fails the mount.
- `mount -t mendfs` supports `remount`, and ignores `relatime`, `nodiratime` and `lazytime`.
- A server that is configured by its machine's name is reachable although `/etc/hosts` maps that name to 127.0.1.1.
- Purging the package disables its systemd units.
- Removed the mount option `readdirplus`, which gained nothing. A mount that names it now fails.
- A hung or slow disk no longer stalls clients beside two healthy servers. After 2 s its server is `stalled` and does not vote.
- A frozen or cut-off client keeps its open files for 5 minutes instead of 7 s, and its locks too unless another client asks for them. The files that a killed
  client had open therefore free their space after about 6 minutes. A hung disk, a rebuild or many open files no longer cost a client files or locks.
- A dead client's lock can be taken while the servers cannot reach each other. A client may have 1,000,000 files open.

## 0.1.0

The first release. Disk format 1, replica format 1, wire version 2 (formats).

- Three replicas of every name and file, with linearizable reads and writes and atomic renames across replica sets.
- Automatic repair after a crash, a partition, damaged data or the loss of a disk, while clients keep working.
- A FUSE mount with hard links, sparse files, extended attributes, and `flock` and `fcntl` locks across mounts.
- A C++20 client library, blocking and asynchronous, with the atomic `PublishFile`.
- The `mendfs` command: local clusters, file access without a mount, `fsck`, and the replacement and recovery of servers.
- A status page, Prometheus metrics and alert rules.
- Mutually authenticated connections, with optional TLS encryption.
- A Debian 12 package with systemd units and `mount -t mendfs`.
