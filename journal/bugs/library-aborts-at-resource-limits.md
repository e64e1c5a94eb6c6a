# The library aborted its program at a resource limit

**Found by** an independent model-run test of the library.

**Symptom.** `ReadFile` of a sparse file above the memory limit aborted the program. With too few free descriptors, `Connect` threw an exception.

**Cause.** `std::bad_alloc` was thrown on the client's thread, where the caller cannot catch it. Asio and `std::thread` report their errors as exceptions.

**Fix.** The growth of a read's result, which is the one allocation whose size another client chooses, gives ENOMEM. `Connect` returns the error of its event loop or thread.
Any other failed allocation still ends the program.

**Tests.** The library scenarios `memory_limit` and `descriptor_limit` failed without it. **Cost.** None.
