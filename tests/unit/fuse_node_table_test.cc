// The node ids of files and directories across moves and the kernel's FORGET requests.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fuse/node_table.h"

namespace mendfs::fuse {
namespace {

using testing::ElementsAre;

constexpr FileId kDirectoryId = FileId{1} << 40U;
constexpr NodeId kOtherParentId = FileId{2} << 40U;
constexpr FileId kFileId = FileId{3} << 40U;
constexpr OperationId kLinkId{1, 1};

FoundLink FindDirectory(NodeLocation location, NodeLink rename_source = {}) {
  return {kDirectoryId, {}, /*is_directory=*/true, location, rename_source};
}

FoundLink FindFile(std::string_view name, std::optional<NodeLink> rename_source,
                   OperationId link_id = kLinkId) {
  return {kFileId, link_id, /*is_directory=*/false, {kRootNodeId, name}, rename_source};
}

TEST(NodeTable, KeepsTheNodeUnderOneParentAndAcrossALocalMove) {
  NodeTable nodes;
  EXPECT_EQ(nodes.AddReference(FindDirectory({kRootNodeId, "a"})), kDirectoryId);
  EXPECT_EQ(nodes.AddReference(FindDirectory({kRootNodeId, "b"})), kDirectoryId);
  nodes.MoveLink({kRootNodeId, "b"}, {kOtherParentId, "c"});
  EXPECT_EQ(nodes.AddReference(FindDirectory({kOtherParentId, "c"})), kDirectoryId);
  EXPECT_TRUE(nodes.HasDirectoryAt({kOtherParentId, "c"}));
  EXPECT_FALSE(nodes.HasDirectoryAt({kRootNodeId, "b"}));
}

TEST(NodeTable, KeepsAnAliasUntilItsLastReferenceIsDropped) {
  NodeTable nodes;
  nodes.AddReference(FindDirectory({kRootNodeId, "a"}));
  const NodeId node_id = nodes.AddReference(FindDirectory({kOtherParentId, "a"}));
  EXPECT_NE(node_id, kDirectoryId);
  EXPECT_EQ(nodes.AddReference(FindDirectory({kOtherParentId, "a"})), node_id);
  EXPECT_THAT(nodes.GetNodeIds(kDirectoryId), ElementsAre(kDirectoryId, node_id));

  nodes.DropReferences(kDirectoryId, 1);
  nodes.DropReferences(node_id, 1);
  EXPECT_EQ(nodes.GetFileId(node_id), kDirectoryId);
  EXPECT_THAT(nodes.GetNodeIds(kDirectoryId), ElementsAre(node_id));
  nodes.DropReferences(node_id, 1);
  EXPECT_EQ(nodes.AddReference(FindDirectory({kOtherParentId, "a"})), kDirectoryId);
}

TEST(NodeTable, ListsAFileUntilItsLastReferenceIsDropped) {
  NodeTable nodes;
  for (int count = 0; count < 3; ++count) nodes.AddReference(kFileId);
  nodes.DropReferences(kFileId, 2);
  EXPECT_THAT(nodes.GetNodeIds(kFileId), ElementsAre(kFileId));
  nodes.DropReferences(kFileId, 1);
  EXPECT_THAT(nodes.GetNodeIds(kFileId), ElementsAre());
}

TEST(NodeTable, GivesAnAliasOnlyToTheTargetOfARenameWhoseSourceHasMoved) {
  NodeTable nodes;
  const NodeLink source{nodes.AddReference(FindFile("source", NodeLink())), kLinkId};
  EXPECT_EQ(nodes.AddReference(FindFile("hard link", source, {2, 1})), kFileId);
  EXPECT_NE(nodes.AddReference(FindFile("target", source)), kFileId);
  EXPECT_EQ(nodes.AddReference(FindFile("target", NodeLink())), kFileId);
}

TEST(NodeTable, KeepsTheAliasOfADirectoryAtItsName) {
  NodeTable nodes;
  const NodeLink source{nodes.AddReference(FindDirectory({kRootNodeId, "source"}))};
  const NodeId alias_id = nodes.AddReference(FindDirectory({kRootNodeId, "target"}, source));
  EXPECT_NE(alias_id, kDirectoryId);
  EXPECT_EQ(nodes.AddReference(FindDirectory({kRootNodeId, "target"})), alias_id);
}

TEST(NodeTable, GivesEachForeignMoveAnAliasIfTheSourceOfARenameIsUnknown) {
  NodeTable nodes;
  EXPECT_EQ(nodes.AddReference(FindFile("a", std::nullopt)), kFileId);
  nodes.MoveLink({kRootNodeId, "a"}, {kRootNodeId, "b"});
  EXPECT_EQ(nodes.AddReference(FindFile("b", std::nullopt)), kFileId);
  EXPECT_NE(nodes.AddReference(FindFile("c", NodeLink())), kFileId);
}

TEST(NodeTable, MovesALinkToTheOpenNodeOnlyFromAnAliasThatIsNewerThanItsLookups) {
  NodeTable nodes;
  nodes.GetState(nodes.AddReference(FindFile("a", std::nullopt))).handle_count = 1;
  const NodeId old_alias_id = nodes.AddReference(FindFile("b", std::nullopt));
  // The file has moved back, and this may be the source of a rename to "b".
  EXPECT_EQ(nodes.AddReference(FindFile("a", std::nullopt)), kFileId);
  EXPECT_FALSE(nodes.AdoptLink(old_alias_id, kFileId));

  const NodeId alias_id = nodes.AddReference(FindFile("b", std::nullopt));
  EXPECT_THAT(nodes.GetNodeIds(kFileId), ElementsAre(kFileId, old_alias_id, alias_id));
  EXPECT_TRUE(nodes.AdoptLink(alias_id, kFileId));
  EXPECT_EQ(nodes.AddReference(FindFile("b", std::nullopt)), kFileId);
}

TEST(NodeTable, KeepsTheNodeOfAFileBelowEachAliasOfItsDirectory) {
  NodeTable nodes;
  const auto look_up_file = [&](NodeId parent_id) {
    return nodes.AddReference({kFileId, kLinkId, /*is_directory=*/false, {parent_id, "file"}, std::nullopt});
  };
  EXPECT_EQ(look_up_file(nodes.AddReference(FindDirectory({kRootNodeId, "a"}))), kFileId);
  for (int count = 0; count < 2; ++count) {
    const NodeId alias_id = nodes.AddReference(FindDirectory({kOtherParentId, "a"}));
    EXPECT_EQ(look_up_file(alias_id), kFileId);
    nodes.DropReferences(alias_id, 1);
  }
}

TEST(NodeTable, ListsEveryDirectoryThatTheKernelMayHoldAtALocation) {
  NodeTable nodes;
  const NodeLocation location{kRootNodeId, "current"};
  nodes.AddReference(FindDirectory(location));
  // The kernel may discard the result of this lookup.
  nodes.AddReference(FindDirectory({kRootNodeId, "previous"}));
  EXPECT_THAT(nodes.ListDirectories(location, std::nullopt), ElementsAre(kDirectoryId));
  EXPECT_THAT(nodes.ListDirectories(location, 0), ElementsAre());
  nodes.PinLinks(kDirectoryId);
  EXPECT_THAT(nodes.ListDirectories(location, 0), ElementsAre(kDirectoryId));
  nodes.DropReferences(kDirectoryId, 2);
  EXPECT_THAT(nodes.ListDirectories(location, std::nullopt), ElementsAre());
}

TEST(NodeTable, GivesAPrivateAliasToNoOtherLookup) {
  NodeTable nodes;
  const NodeId alias_id = nodes.AddPrivateReference(kDirectoryId);
  EXPECT_EQ(nodes.GetFileId(alias_id), kDirectoryId);
  EXPECT_NE(nodes.AddReference(FindDirectory({kRootNodeId, "a"})), alias_id);
}

}  // namespace
}  // namespace mendfs::fuse
