#include "fuse/kernel_acls.h"

#include <linux/fuse.h>

#include <cstring>
#include <memory>
#include <utility>
#include <vector>

#include "client/inodes.h"
#include "protocol/stored_acl.h"

namespace mendfs::fuse {
namespace {

Result<std::string> SelectAcl(std::span<const ExtendedAttribute> attributes, AclType type) {
  const std::string* bytes = FindEncodedAcl(attributes, type);
  if (bytes == nullptr) return MakeError(ENODATA);
  return *bytes;
}

Acl ConvertModeToAcl(uint32_t mode) {
  return {{AclTag::kOwner, (mode & S_IRWXU) >> 6U},
          {AclTag::kOwningGroup, (mode & S_IRWXG) >> 3U},
          {AclTag::kOther, mode & S_IRWXO}};
}

void RecordAclChange(const Adapter& adapter, NodeState& node) {
  node.acls.reset();
  node.acl_current_time = adapter.scheduler.GetTime() + adapter.session.cluster.timing.permission_check_delay;
}

}  // namespace

void RecordAclHash(const Adapter& adapter, NodeState& node, uint64_t acl_hash) {
  if (std::exchange(node.acl_hash, acl_hash).value_or(acl_hash) != acl_hash) RecordAclChange(adapter, node);
}

void RecordOwnAclChange(const Adapter& adapter, NodeState& node) {
  RecordAclChange(adapter, node);
  node.acl_hash.reset();
}

void RecordDroppedAcls(const Request& request, NodeId node_id) {
  NodeState& node = request.GetNode(node_id);
  // A reload may be answered with earlier attributes.
  if (node.acl_current_time && *node.acl_current_time <= request.caller.GetArrivalTime() &&
      !request.adapter.notifier.HasThread(request.GetThreadId()))
    node.acl_current_time.reset();
}

Task<Result<std::string>> GetNodeAcl(Request& request, NodeId node_id, AclType type) {
  Adapter& adapter = request.adapter;
  NodeState& node = request.GetNode(node_id);
  if (!node.acl_current_time) {
    if (node.acl_hash == 0) co_return MakeError(ENODATA);
    if (node.acls != nullptr) co_return SelectAcl(*node.acls, type);
  }
  // A reload must not wait for a set. The kernel caches no error, and goes on to root's capabilities.
  if (fuse_req_ctx(request.handle)->uid == 0 && adapter.notifier.HasThread(request.GetThreadId()))
    co_return MakeError(EACCES);
  CO_ASSIGN_OR_RETURN(const InodePointer inode,
                      co_await ReadInode(request.session, request.GetFileId(node_id)));
  const uint64_t acl_hash = ComputeAclHash(inode->extended_attributes);
  if (!node.acl_hash) node.acl_hash = acl_hash;
  if (node.acl_hash != acl_hash) {
    RecordAclChange(adapter, node);
    // Without an ACL, the kernel would grant the owning group its old mode's group bits, which were the mask.
    if (type == AclType::kAccess && FindEncodedAcl(inode->extended_attributes, type) == nullptr)
      co_return EncodeAcl(ConvertModeToAcl(inode->mode));
  } else if (acl_hash != 0) {
    node.acls = std::make_unique<std::vector<ExtendedAttribute>>(inode->extended_attributes);
    std::erase_if(*node.acls,
                  [](const ExtendedAttribute& attribute) { return !FindAclType(attribute.name); });
  }
  co_return SelectAcl(inode->extended_attributes, type);
}

void ConvertSetxattrRequest(fuse_buf& buffer) {
  auto* const header = static_cast<fuse_in_header*>(buffer.mem);
  if (header->opcode != FUSE_SETXATTR) return;
  auto* const fields = reinterpret_cast<fuse_setxattr_in*>(header + 1);
  if ((fields->setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) != 0) fields->flags |= kClearsSetgidFlag;
  std::memmove(reinterpret_cast<char*>(fields) + FUSE_COMPAT_SETXATTR_IN_SIZE, fields + 1,
               header->len - sizeof(*header) - sizeof(*fields));
  header->len -= sizeof(*fields) - FUSE_COMPAT_SETXATTR_IN_SIZE;
  buffer.size = header->len;
}

}  // namespace mendfs::fuse
