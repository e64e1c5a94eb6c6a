# `root_squash` and `subdirectory` allowed what their page denies

**Found by** an independent model-run test of projects and permissions.

**Symptom.** A squashed root linked another user's set-uid file under `fs.protected_hardlinks`. Calls went on in a directory whose parent had been moved out of the subdirectory.

**Cause.** The kernel checks a link with root's rights. The mount compared only the directory's own parent.

**Fix.** The mount repeats the kernel's rule for a squashed caller. With `subdirectory`, each lookup and `opendir` follows the directory's ancestors up to the mount's root.

**Tests.** Both scripts. **Cost.** On such a mount, a read under a lease for each ancestor.
