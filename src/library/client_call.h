// What an operation of the library runs with: its client, and the identity that its caller had at the call.
#pragma once

#include "client/credentials.h"
#include "library/client_session.h"

namespace mendfs {

struct ClientCall {
  Session& GetSession() const { return client.GetSession(); }

  ClientSession& client;
  const Credentials& credentials;
};

}  // namespace mendfs
