# `mendfs-notify` crashed once no address space was available

- **Found by:** an independent model-run test of the servers, which saw `segfault at 28f8` in the kernel's log.
- **Symptom:** With `RLIMIT_AS` at 1 MiB above its size, the process crashed at its first reload, at that address in `pthread_mutex_trylock`. The mount then gave ENOTCONN.
- **Cause:** A reload allocates memory. The address fits a mutex in a null arena of jemalloc, which maps a thread's arena at its first allocation; no backtrace was taken.
- **Fix:** The initial threads of a pool allocate once before the mount starts.
- **Test:** `test_first_reload_needs_no_new_address_space`.
- **Cost:** Five more arenas for each mount.
- **Left:** A thread that a burst has added maps its arena later. Like any other process of mendfs, the notifier ends if an allocation fails.
