// A candidate: the generated classes of libprotobuf, converted from and to the plain structs. It omits the
// fields that a publish does not use, and does not copy unknown fields, so its times are lower bounds.
#pragma once

#include "base/codec.h"
#include "protocol/value.h"
#include "value.pb.h"

namespace mendfs::protobuf_codec {

template <typename T>
void Pack(std::span<const T> elements, std::string* output) {
  if constexpr (std::has_unique_object_representations_v<T>) {
    output->assign(reinterpret_cast<const char*>(elements.data()), elements.size_bytes());
  } else {
    Encoder encoder;
    for (const T& element : elements) encoder(element);
    *output = encoder.GetFields();
  }
}

inline OperationId UnpackId(std::string_view bytes) {
  OperationId id;
  bytes.copy(reinterpret_cast<char*>(&id), sizeof(id));
  return id;
}

template <typename T>
void Unpack(std::string_view bytes, std::vector<T>& elements) {
  if (bytes.empty()) return;
  if constexpr (std::is_same_v<T, OperationId>) {
    for (; bytes.size() >= sizeof(T); bytes.remove_prefix(sizeof(T))) elements.push_back(UnpackId(bytes));
  } else {
    for (Decoder decoder(bytes); !decoder.IsAtEnd();) decoder(elements.emplace_back());
  }
}

inline void Convert(const Inode& inode, proto::Inode& output) {
  output.set_mode(inode.mode);
  output.set_user_id(inode.user_id);
  output.set_group_id(inode.group_id);
  output.set_size(inode.size);
  output.set_access_time(inode.access_time);
  output.set_modification_time(inode.modification_time);
  output.set_change_time(inode.change_time);
  Pack<OperationId>(inode.link_ids, output.mutable_link_ids());
  proto::ExtentMap& map = *output.mutable_extent_map();
  if (!inode.extent_map.edits.empty()) Pack<Extent>(inode.extent_map.edits, map.mutable_edits());
}

inline void Convert(const proto::Inode& input, Inode& inode) {
  inode.mode = input.mode();
  inode.user_id = input.user_id();
  inode.group_id = input.group_id();
  inode.size = input.size();
  inode.access_time = input.access_time();
  inode.modification_time = input.modification_time();
  inode.change_time = input.change_time();
  Unpack(input.link_ids(), inode.link_ids);
  Unpack(input.extent_map().edits(), inode.extent_map.edits);
}

inline void Convert(const Entry& entry, proto::Entry& output) {
  if (entry.link) {
    proto::Link& link = *output.mutable_link();
    link.set_file_id(entry.link->file_id);
    Pack(std::span(&entry.link->id, 1), link.mutable_id());
    link.set_type(entry.link->type);
  }
  if (entry.creation) {
    Convert(entry.creation->inode, *output.mutable_creation()->mutable_inode());
    Pack(std::span(&entry.creation->ballot, 1), output.mutable_creation()->mutable_ballot());
  }
  for (const Receipt& receipt : entry.receipts) {
    proto::Receipt& added = *output.add_receipts();
    Pack(std::span(&receipt.id, 1), added.mutable_id());
    added.set_time(receipt.time);
    for (const Key& key : receipt.intent_keys) added.add_intent_keys(key);
  }
  output.set_change_time(entry.change_time);
}

inline void Convert(const proto::Entry& input, Entry& entry) {
  if (input.has_link())
    entry.link = {input.link().file_id(), UnpackId(input.link().id()), input.link().type()};
  if (input.has_creation()) {
    Creation& creation = entry.creation.emplace();
    Convert(input.creation().inode(), creation.inode);
    creation.ballot = DecodeTrusted<Ballot>(input.creation().ballot());
  }
  for (const proto::Receipt& receipt : input.receipts()) {
    entry.receipts.push_back({UnpackId(receipt.id()),
                              receipt.time(),
                              {receipt.intent_keys().begin(), receipt.intent_keys().end()}});
  }
  entry.change_time = input.change_time();
}

inline std::string EncodeValue(const Value& value, proto::Value& message) {
  if (const Inode* inode = value.FindInode()) Convert(*inode, *message.mutable_inode());
  if (const auto* entry = std::get_if<Entry>(&value.content)) Convert(*entry, *message.mutable_entry());
  if (value.intent) {
    Pack(std::span(&value.intent->id, 1), message.mutable_intent()->mutable_id());
    message.mutable_intent()->set_commit_key(value.intent->commit_key);
  }
  message.set_fence(value.fence);
  Pack<OperationId>(value.authors, message.mutable_authors());
  message.set_horizon(value.horizon);
  if (!value.new_blobs.empty()) Pack<BlobId>(value.new_blobs, message.mutable_new_blobs());
  return message.SerializeAsString();
}

inline Value DecodeValue(const std::string& bytes, proto::Value& message) {
  MENDFS_CHECK(message.ParseFromString(bytes));
  Value value{.fence = message.fence(), .horizon = message.horizon()};
  if (message.has_inode()) Convert(message.inode(), value.content.emplace<Inode>());
  if (message.has_entry()) Convert(message.entry(), value.content.emplace<Entry>());
  if (message.has_intent()) value.intent = {UnpackId(message.intent().id()), message.intent().commit_key()};
  Unpack(message.authors(), value.authors);
  Unpack(message.new_blobs(), value.new_blobs);
  return value;
}

// Calls `use_message` with a new message: in an arena on the stack, or with its parts on the heap.
auto RunWithMessage(bool uses_arena, const auto& use_message) {
  if (!uses_arena) {
    proto::Value message;
    return use_message(message);
  }
  alignas(std::max_align_t) std::array<char, 2048> block;  // NOLINT(*-member-init): the arena writes it.
  google::protobuf::Arena arena(block.data(), block.size());
  return use_message(*google::protobuf::Arena::CreateMessage<proto::Value>(&arena));
}

}  // namespace mendfs::protobuf_codec
