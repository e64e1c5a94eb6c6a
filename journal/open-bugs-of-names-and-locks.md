# Open bugs of names and locks

Independent model-run tests found these. None has a fix; each has an expected-failure test. The kernel's behaviour is as the tests show it on Linux 7.3.

| bug | why it is open | test |
|---|---|---|
| `flock` on a directory succeeds on two mounts. | FUSE's directory operations have no `flock` or `lock` method, so no request arrives. | `test_flock_on_a_directory_excludes_another_mount` |
| A legal rename gives `EINVAL` or `ENOTEMPTY` after another mount has moved the working directory. | The kernel checks for a cycle in its cached names, before any request. Only a lookup of the new name could move the cached one, and that move fails with `ESTALE` beside any rename, which is why it gets an alias. | `test_rename_uses_the_current_ancestors_of_a_working_directory` |
| After another mount's `chown`, the new owner gets `EPERM`. | `setattr_prepare` uses the cached owner without a refresh, and a denial sends no request. See `bugs/new-owner-is-denied.md`. | `test_new_owner_can_change_the_mode_through_an_idle_descriptor` |
| A bind-mounted file gives `ESTALE` 10 s after its replacement. | A bind mount sends no request, so the mount would have to report every inode that the kernel caches as open. No replaced frame that any node has looked up would then be deleted. | `test_bind_mounted_file_stays_readable_after_its_replacement` |
| Without thread ids, a foreign rename gives a file a second kernel inode. | Such a mount cannot tell a rename's second lookup from any other, and a shared node would let two renames succeed. | `test_mappings_share_pages_after_a_foreign_rename_without_thread_ids` |

## From the kernel's source

| case | function |
|---|---|
| `flock` on a directory | `fuse_dir_operations` in `fs/fuse/dir.c` has neither `flock` nor `lock`. |
| `getcwd` | The system call in `fs/d_path.c` builds the path from dentries under `rcu_read_lock`, and calls no file system. The tests show the same for `..`. |
| The new owner's `fchmod` | `fuse_do_setattr` returns the error of `setattr_prepare` before its request, and skips that check only without `default_permissions`. In that mode `fuse_permission` checks no search, and no request carries the caller's groups. |
| A replaced name through overlayfs | `ovl_revalidate_real` in `fs/overlayfs/super.c` turns an invalid lower dentry into `ESTALE`. The mount could avoid that only by returning the old file. |

## Offsets of colliding names

An offset has 63 bits, so some names share any hash, and after the first has been removed no offset says which of them a listing had returned.
More hash bits in place of the index would make the skip 256 times rarer, and would not remove it. [Another encoding](bugs/listing-skips-colliding-name.md) has since fixed it.

## ETXTBSY after a mount's death

The servers cannot tell a dead mount from one that is cut off, whose binary still runs. A lock can pass on after 10 s because its holder is fenced, but nothing fences a
running binary: it would execute a mix of old and new pages. A shorter limit would therefore replace an error by a wrong answer, and was not built. A rename over the binary works at once.
