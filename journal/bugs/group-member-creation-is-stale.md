# Creations by a group member gave ESTALE on a mount in a container

Found by an independent model-run test of the clients. Such a mount cannot read its caller's groups, and replies with ESTALE so that the kernel repeats the call with its own check.

| symptom | cause | fix |
|---|---|---|
| `mkdir`, `symlink` and `mknod` failed after one foreign `chmod` of their directory. | The kernel does not repeat them for an error of the new name's lookup. | After the wait, the lookup of an absent name gives ENOENT. The kernel and the mount check the directory again for the creation. |
| About 0.6% of racing `open(O_CREAT)` calls failed. | The repetition lost the race too. It should have got EINTR, but the lookups of its parents had erased the record of the first attempt. | Only a lookup of that name erases it. |

- **Tests:** `tests/cluster/test_kernel_group_members.py`.
- **Cost:** For 0.25 s after such a `chmod`, an unknown caller that has passed the kernel's check of the search can learn that a name is absent.
- **Left:** Those opens now give EINTR, 12 of 1,863; only the kernel can check the other user's file, and it repeats a call once. Unknown callers share one record, so simultaneous ones can still get ESTALE.
  So does `mkdir` of an existing name: a reply with the entry would also serve an `open` that the new mode forbids.
