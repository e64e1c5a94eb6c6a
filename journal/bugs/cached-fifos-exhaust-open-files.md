# FIFOs that nobody had open gave every user ENFILE

**Found by** an independent model-run test of permissions. One user created a million FIFOs and exited. Every `open` on that mount then failed with ENFILE.

**Cause.** The kernel opens a FIFO, socket or device without a request, so the mount reports each one as open for as long as the kernel caches it. Those
counted towards the limit of 1,000,000 open files.

**Fix.** They have a limit of their own, 100,000, and do not count towards the other (`OpenFiles::AddSpecialFile`).

**Test.** `OpenFileLimitTest.SpecialFilesDoNotCount`. On real processes, another user read and created files beside a million FIFOs. A first run of that script
had no verdict: its final `rm -r` of 20,000 FIFOs exceeded 120 s on the overloaded machine, so the second omitted that step.

**Cost.** While the kernel caches more than 100,000 special files, a further one is not kept after its last unlink: it still carries bytes, but `fstat` and `fchmod` of an open
descriptor give ESTALE 10 s later. Evicting the oldest from the kernel would avoid that, but invalidating a name also detaches the mounts on it.
