# A paused virtual machine read old data under default options

- **Found by:** the project's own review.
- **Symptom:** For up to a second after a pause, a guest answered from leases that had expired on the servers.
- **Cause:** A guest cannot detect the pause (paused-virtual-machines.md), and the safe mode was an option.
- **Fix:** A client uses no leases if CPUID shows a hypervisor and a server has an address other than loopback. `never_paused` turns them on again.
  Other architectures than x86-64 count as guests. A client that only receives a moved or added server's address from the cluster is judged by its
  file.
- **Test:** `test_guest_reads_no_old_data_after_a_pause_by_default`, which needs a guest. It fails with 8e6d415. The other tests in network namespaces
  keep their leases through the option.
- **Cost:** In a guest, each component of a path and each read costs a round, until the operator sets the option. Not timed.
