// Answers the requests of ReconcilePeers. See protocol/admission_messages.h.
#pragma once

#include "server/replica/acceptor.h"
#include "server/replica/replica.h"

namespace mendfs {

Task<Outcome<ListUndecidedKeysReply>> HandleListUndecidedKeys(Replica& replica,
                                                              const ListUndecidedKeysRequest& request);
Task<Outcome<ReadVersionsRequest::Reply>> HandleReadVersions(Replica& replica,
                                                             const ReadVersionsRequest& request);
Task<Outcome<ReadReply>> HandlePrepareRewrite(Replica& replica, Acceptor& acceptor,
                                              const PrepareRewriteRequest& request);

}  // namespace mendfs
