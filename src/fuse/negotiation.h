// The FUSE features and request sizes that a mount agrees on with the kernel.
#pragma once

#include <fuse_lowlevel.h>

namespace mendfs::fuse {

struct Adapter;

// Raises the kernel's limit on the pages of one request, so that every buffer of kMaxAtomicBytes fits.
// Logs a warning if it cannot. Call it before mounting.
void RaiseRequestPageLimit(Adapter& adapter);
// For cached reads. Precedes the reply to INIT. Without root, the kernel keeps its default of 128 KiB.
void RaiseReadahead(dev_t device_number);

// The init callback.
void NegotiateCapabilities(void* adapter, fuse_conn_info* connection);

// Reads and writes the FUSE device, and adds to the INIT reply the features that libfuse 3.14 cannot request.
const fuse_custom_io& GetDeviceIo();

}  // namespace mendfs::fuse
