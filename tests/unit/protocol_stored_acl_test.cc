// The encoding of ACLs, and the rules by which servers accept them.
#include <gtest/gtest.h>

#include "protocol/stored_acl.h"
#include "protocol/value_rules.h"

namespace mendfs::protocol_stored_acl_test {
namespace {

using enum AclTag;

Acl MakeExtendedAcl() { return {{kOwner, 6}, {kUser, 7, 1001}, {kOwningGroup, 1}, {kMask, 4}, {kOther, 0}}; }

TEST(StoredAclTest, RefusesMalformedBytes) {
  const std::string bytes = EncodeAcl(MakeExtendedAcl());
  EXPECT_EQ(DecodeAcl(bytes), MakeExtendedAcl());
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_EQ(HasErrorCode(DecodeAcl(bytes.substr(0, size)), EINVAL), size != EncodeAcl({}).size()) << size;
  // The version, and the high bytes of a tag and of the permissions.
  for (const size_t offset : {0, 5, 7}) {
    std::string changed = bytes;
    changed[offset] = 1;
    EXPECT_TRUE(HasErrorCode(DecodeAcl(changed), EINVAL)) << offset;
  }
}

TEST(StoredAclTest, RefusesInvalidEntries) {
  for (const Acl& acl : {Acl{{kOwner}, {kUser, 0, 1}, {kOwningGroup}, {kOther}},
                         Acl{{kOwner}, {kUser}, {kOwningGroup}, {kMask}, {kOther}},
                         Acl{{kOwner}, {kOwningGroup}, {kMask}, {kMask}, {kOther}},
                         Acl{{kOwner}, {kOwner}, {kOwningGroup}, {kMask}, {kOther}},
                         Acl{{kOwningGroup}, {kOwner}, {kOther}}, Acl{{kOwner}, {kMask}, {kOther}}})
    EXPECT_TRUE(HasErrorCode(CheckAcl(acl), EINVAL));
  EXPECT_TRUE(HasErrorCode(CheckAcl(Acl(kMaxAclEntryCount + 1)), ENOSPC));
}

TEST(StoredAclTest, KeepsTheModeAndTheAclEqual) {
  Inode inode{.mode = S_IFREG | S_ISUID};
  StoreAccessAcl(inode, MakeExtendedAcl());
  EXPECT_EQ(inode.mode, S_IFREG | S_ISUID | 0640);
  EXPECT_TRUE(CheckInitialInode(inode));
  const uint64_t acl_hash = ComputeAclHash(inode.extended_attributes);

  inode.mode = S_IFREG | 0751;
  EXPECT_FALSE(CheckInitialInode(inode));
  ApplyModeToAcl(inode.mode, inode.extended_attributes);
  EXPECT_TRUE(CheckInitialInode(inode));
  EXPECT_EQ(LoadAcl(inode.extended_attributes, AclType::kAccess),
            (Acl{{kOwner, 7}, {kUser, 7, 1001}, {kOwningGroup, 1}, {kMask, 5}, {kOther, 1}}));
  EXPECT_NE(ComputeAclHash(inode.extended_attributes), acl_hash);

  StoreAccessAcl(inode, {{kOwner, 4}, {kOwningGroup, 2}, {kOther, 1}});
  EXPECT_EQ(inode.mode, S_IFREG | 0421);
  EXPECT_TRUE(inode.extended_attributes.empty());
  EXPECT_EQ(ComputeAclHash(inode.extended_attributes), 0);
}

TEST(StoredAclTest, ServersRefuseAMalformedOrMisplacedAcl) {
  const auto is_accepted = [](uint32_t type, const std::string& bytes) {
    return CheckInitialInode({.mode = type, .extended_attributes = {{GetAclName(AclType::kDefault), bytes}}})
        .has_value();
  };
  EXPECT_TRUE(is_accepted(S_IFDIR, EncodeAcl(MakeExtendedAcl())));
  EXPECT_FALSE(is_accepted(S_IFREG, EncodeAcl(MakeExtendedAcl())));
  EXPECT_FALSE(is_accepted(S_IFDIR, EncodeAcl({})));
  EXPECT_FALSE(is_accepted(S_IFDIR, "text"));
}

}  // namespace
}  // namespace mendfs::protocol_stored_acl_test
