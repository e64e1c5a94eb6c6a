# Kernel caches that stay outdated

A review proposed a fix for each of these known issues. They were examined by reading the code, and none was built. They are open, not impossible.

| issue | proposal | what stands in the way |
|---|---|---|
| `fgetxattr` returns an old ACL. | Invalidate the inode at the end of its lease, or before each reply with an ACL, which the kernel then does not cache. | The second also works without leases. But each invalidation makes the kernel discard the attribute replies in flight, on which the checks of a new mode and a lower size rely, and a directory gets one for each path walk. The mount would also have to read the inode for each permission check, which sends the same request. |
| AIO, `copy_file_range` and `sendfile` use the cached size. | Lease the size of open files, and raise it at the recall. | The recall precedes the commit, so a raise then shows a size that may never exist. A raise after the commit needs a second phase in each append. Page leases are also bounded, and open files are not. |
| `syncfs` skips buffered writes up to Linux 7.3. | Buffer only where the kernel passes `syncfs` on, unless a second option accepts that; or mount as `fuseblk`. | The first turns the option off for every existing mount. The second needs root, Linux 6.18 and a loop device for each mount. |
| With `cached_reads`, a mapping shows earlier bytes beside a running `read`. | Fail that `read`. | It would end early without an error, which is a wrong answer too. Both use the same page. |
| A file handle of an alias, or a bind-mounted file, gives ESTALE. | Put the file id into alias ids; report bind mounts as open. | A file id takes all 64 bits. A table of forgotten aliases would not outlast a remount. A container's bind mounts are not in the mount's `mountinfo`. |
