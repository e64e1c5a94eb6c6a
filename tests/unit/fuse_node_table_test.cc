// The node ids of files and directories across moves and the kernel's FORGET requests.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fuse/node_table.h"

namespace mendfs::fuse {
namespace {

using testing::ElementsAre;

constexpr FileId kDirectoryId = FileId{1} << 40U;
constexpr NodeId kOtherParentId = FileId{2} << 40U;

TEST(NodeTable, KeepsTheNodeUnderOneParentAndAcrossALocalMove) {
  NodeTable nodes;
  EXPECT_EQ(nodes.AddDirectoryReference({kRootNodeId, "a"}, kDirectoryId), kDirectoryId);
  EXPECT_EQ(nodes.AddDirectoryReference({kRootNodeId, "b"}, kDirectoryId), kDirectoryId);
  nodes.MoveNode({kRootNodeId, "b"}, {kOtherParentId, "c"});
  EXPECT_EQ(nodes.AddDirectoryReference({kOtherParentId, "c"}, kDirectoryId), kDirectoryId);
}

TEST(NodeTable, KeepsAFurtherNodeUntilItsLastReferenceIsDropped) {
  NodeTable nodes;
  nodes.AddDirectoryReference({kRootNodeId, "a"}, kDirectoryId);
  const NodeId node_id = nodes.AddDirectoryReference({kOtherParentId, "a"}, kDirectoryId);
  EXPECT_NE(node_id, kDirectoryId);
  EXPECT_EQ(nodes.AddDirectoryReference({kOtherParentId, "a"}, kDirectoryId), node_id);
  EXPECT_THAT(nodes.GetNodeIds(kDirectoryId), ElementsAre(kDirectoryId, node_id));

  nodes.DropReferences(kDirectoryId, 1);
  nodes.DropReferences(node_id, 1);
  EXPECT_EQ(nodes.GetFileId(node_id), kDirectoryId);
  EXPECT_THAT(nodes.GetNodeIds(kDirectoryId), ElementsAre(node_id));
  nodes.DropReferences(node_id, 1);
  EXPECT_EQ(nodes.AddDirectoryReference({kOtherParentId, "a"}, kDirectoryId), kDirectoryId);
}

TEST(NodeTable, ListsAFileUntilItsLastReferenceIsDropped) {
  constexpr FileId kFileId = FileId{3} << 40U;
  NodeTable nodes;
  for (int count = 0; count < 3; ++count) nodes.AddFileReference(kFileId);
  nodes.DropReferences(kFileId, 2);
  EXPECT_THAT(nodes.GetNodeIds(kFileId), ElementsAre(kFileId));
  nodes.DropReferences(kFileId, 1);
  EXPECT_THAT(nodes.GetNodeIds(kFileId), ElementsAre());
}

}  // namespace
}  // namespace mendfs::fuse
