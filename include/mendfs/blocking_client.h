// The blocking form of the client library.
#pragma once

#include "mendfs/client.h"

namespace mendfs {

// Has the operations of Client, and each returns its Result. Many threads may call it concurrently.
//   Result<Attributes> attributes = client.Stat("/shots");
using BlockingClient = BasicClient<Result>;

}  // namespace mendfs
