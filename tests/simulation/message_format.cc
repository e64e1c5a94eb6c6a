#include "simulation/message_format.h"

#include <fmt/ranges.h>

#include <array>
#include <boost/core/demangle.hpp>
#include <boost/pfr/core.hpp>
#include <ranges>
#include <string_view>
#include <typeinfo>
#include <variant>
#include <vector>

namespace mendfs {
namespace {

constexpr std::array kStatusNames = {
    "ok",        "PREEMPTED", "WRONG_EPOCH",     "GUARD_CLOSED",     "NO_SPACE",
    "BUSY",      "STARTING",  "REBUILDING",      "STALLED",          "MALFORMED",
    "WRONG_SET", "FORBIDDEN", "UNKNOWN_REQUEST", "OUTDATED_PROGRAM", "LACKS_PREFIX",
    "STALE_MOVE"};

template <typename T>
std::string FormatField(const T& field);

std::string FormatClock(Clock clock) { return fmt::format("{:.3f}", static_cast<double>(clock) / 1000); }

std::string FormatField(const OperationId& id) {
  return fmt::format("{}:{:02x}", FormatClock(id.clock), id.proposer % 256);
}

std::string FormatField(const Ballot& ballot) {
  return fmt::format("{}:{}", ballot.epoch, FormatField(OperationId{ballot.clock, ballot.proposer}));
}

std::string FormatField(const Version& version) {
  return version.HasRecord() ? fmt::format("{}#{}", FormatField(version.ballot), version.sequence) : "none";
}

std::string FormatField(const BlobBytes& buffer) { return fmt::format("{}B", buffer.GetSize()); }

std::string FormatField(const std::string& key) {
  if (!IsValidKey(key)) return fmt::format("0x{:02x}", fmt::join(std::as_bytes(std::span(key)), ""));
  if (GetKind(key) == KeyKind::kEntry) return fmt::format("{:x}/{}", GetFileId(key), GetName(key));
  if (GetKind(key) == KeyKind::kGuard) return fmt::format("guard:{:x}:{}", GetFileId(key), GetSlot(key));
  return GetKind(key) == KeyKind::kInode ? fmt::format("inode:{:x}", GetFileId(key)) : FormatKey(key);
}

std::string FormatField(const UnknownFields& fields) { return fields.GetBytes().empty() ? "" : "+unknown"; }

std::string FormatField(const Link& link) {
  return fmt::format("{:x}@{}", link.file_id, FormatField(link.id));
}

std::string FormatField(const Creation& creation) { return FormatField(creation.ballot); }

std::string FormatField(const Entry& entry) {
  return fmt::format("link {} creation {} receipts {}", FormatField(entry.link), FormatField(entry.creation),
                     FormatField(entry.receipts));
}

std::string FormatField(const Inode& inode) {
  return fmt::format("size {} links {} pages {} edits {} parent {:x}", inode.size,
                     FormatField(inode.link_ids), inode.extent_map.pages.size(),
                     inode.extent_map.edits.size(), inode.parent_id);
}

std::string FormatField(const Record& record) {
  const Result<Value> value = Decode<Value>(record.value);
  if (!value) return FormatField(record.version);
  return fmt::format("{} <{} intent {} fence {} authors {} horizon {} blobs {}>", FormatField(record.version),
                     FormatField(value->content), FormatField(value->intent), FormatClock(value->fence),
                     FormatField(value->authors), FormatClock(value->horizon), FormatField(value->new_blobs));
}

template <typename T>
std::string FormatField(const T& field) {
  std::vector<std::string> parts;
  if constexpr (std::is_enum_v<T>) {
    return std::to_string(static_cast<int>(field));
  } else if constexpr (std::is_arithmetic_v<T>) {
    return fmt::to_string(field);
  } else if constexpr (std::is_empty_v<T>) {
    return std::is_same_v<T, std::monostate> ? "-" : "{}";
  } else if constexpr (requires { field.has_value(); }) {
    return field ? FormatField(*field) : "-";
  } else if constexpr (requires { field.index(); }) {
    return std::visit([](const auto& alternative) { return FormatField(alternative); }, field);
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& element : field) parts.push_back(FormatField(element));
    return fmt::format("[{}]", fmt::join(parts, " "));
  } else {
    boost::pfr::for_each_field(field, [&](const auto& member) { parts.push_back(FormatField(member)); });
    return fmt::format("{{{}}}", fmt::join(parts, " "));
  }
}

template <typename T>
std::string GetRequestName() {
  const std::string name = boost::core::demangle(typeid(T).name());
  const size_t begin = name.rfind(':') + 1;
  return name.substr(begin, name.rfind("Request") - begin);
}

template <typename T>
std::string FormatReply(const T& request, const ReplyHeader& header, Decoder& decoder) {
  std::string text = fmt::format("{} reply {} {} epoch {}", GetRequestName<T>(), header.id,
                                 kStatusNames.at(static_cast<size_t>(header.status)), header.epoch);
  if constexpr (requires { request.key; }) text += " " + FormatField(request.key);
  if (header.status == Status::kOk) text += " " + FormatField(decoder.DecodeNext<typename T::Reply>());
  return text;
}

}  // namespace

std::string MessageFormatter::operator()(uint64_t connection_number, const Buffer& message, bool is_request) {
  if (OpenMessage(message).FindInputError() != nullptr) return "CORRUPT";
  if (is_request) {
    const RequestEnvelope envelope = DecodeRequest(message).value();
    requests_[{connection_number, envelope.id}] = envelope.request;
    return std::visit(
        [&]<typename T>(const T& request) {
          return fmt::format("{} {} {}", GetRequestName<T>(), envelope.id, FormatField(request));
        },
        envelope.request);
  }
  Decoder decoder = OpenMessage(message);
  const ReplyHeader header = decoder.DecodeNext<ReplyHeader>().value();
  if (header.status == Status::kOutdatedProgram) return "OUTDATED_PROGRAM";
  if (header.id == kUnsolicitedId) return "Recall " + FormatField(decoder.DecodeNext<Key>());
  return std::visit([&](const auto& request) { return FormatReply(request, header, decoder); },
                    requests_.at({connection_number, header.id}));
}

}  // namespace mendfs
