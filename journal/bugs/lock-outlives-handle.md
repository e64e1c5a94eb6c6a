# A lock outlived the last copy of its `FileHandle`

- **Found by** an independent model-run test of the clients.
- **Symptom.** After the handle had left its scope, another client's non-blocking `SetLock` gave `EAGAIN` in 137 to 190 of 200 rounds.
- **Cause.** The destructor only started the close.
- **Fix.** The handle of a `BlockingClient` waits for it, if it has set a lock or writes an executable. That of a `Client` cannot: its owner may hold a mutex that a callback needs.
- **Test.** `LibraryCloseTest.LockEndsWithTheLastCopyOfItsHandle`.
- **Cost.** That destructor takes as long as `Close`.
