#include "rpc/envelope.h"

#include <cstring>

#include "base/checksum.h"
#include "base/network.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

constexpr size_t kChecksumBytes = sizeof(MessageHeader::checksum);

// The entry of a blob in the table. Its chunk checksums follow it.
struct BlobEntry {
  uint64_t key_checksum = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
};

// The fields that a short message lacks are zero.
MessageHeader ReadHeader(const Buffer& message) {
  MessageHeader header;
  message.GetView().copy(reinterpret_cast<char*>(&header), sizeof(header));
  return header;
}

Result<BlobList> DecodeBlobs(std::string_view table, Buffer payloads) {
  BlobList blobs;
  if (table.empty()) return blobs;
  for (Decoder decoder(table); !decoder.IsAtEnd();) {
    ASSIGN_OR_RETURN(const auto entry, decoder.DecodeNext<BlobEntry>());
    if (entry.size > payloads.GetSize() || blobs.size() == kMaxMessageBlobCount)
      return MakeError(kCorruptionCode, "the blob table of a message exceeds its payloads or its limit");
    ChunkChecksums checksums(BlobBytes::CountChunks(entry.offset, entry.size));
    for (uint64_t& checksum : checksums) {
      ASSIGN_OR_RETURN(checksum, decoder.DecodeNext<uint64_t>());
    }
    blobs.emplace_back(entry.key_checksum, entry.offset, payloads.Slice(0, entry.size), std::move(checksums));
    payloads = payloads.Slice(entry.size);
    if (IsEnabled(SafetyRule::kVerifyBlobChecksums) && !blobs.back().HasValidChecksums())
      return MakeError(kCorruptionCode, "{} file bytes in a message have a wrong checksum", entry.size);
  }
  return blobs;
}

}  // namespace

Fragments FinishMessage(Encoder& encoder) {
  MessageHeader header{.field_bytes = static_cast<uint32_t>(encoder.fields.size() - sizeof(MessageHeader))};
  Fragments fragments(1);
  for (const BlobBytes* blob : encoder.blobs) {
    encoder(BlobEntry{blob->GetKeyChecksum(), blob->GetOffset(), static_cast<uint32_t>(blob->GetSize())});
    encoder.WriteBytes(blob->GetChecksums().data(), blob->GetChecksums().size() * sizeof(uint64_t));
    fragments.push_back(blob->GetBuffer());
  }
  header.table_bytes = encoder.fields.size() - sizeof(MessageHeader) - header.field_bytes;
  std::memcpy(encoder.fields.data(), &header, sizeof(header));
  header.checksum = ComputeChecksum(encoder.GetFields().substr(kChecksumBytes), 0);
  std::memcpy(encoder.fields.data(), &header.checksum, kChecksumBytes);
  fragments.front() = Buffer::Copy(encoder.GetFields());
  return fragments;
}

Fragments EncodeRequest(RequestId id, const Request& request) { return EncodeMessage(id, request); }

Result<RequestEnvelope> DecodeRequest(const Buffer& message) {
  if (const uint32_t field_bytes = ReadHeader(message).field_bytes; field_bytes > kMaxRequestFieldBytes) {
    return MakeError(EBADMSG, "a request has {} bytes of fields; the limit is {}", field_bytes,
                     kMaxRequestFieldBytes);
  }
  return OpenMessage(message).DecodeNext<RequestEnvelope>();
}

Decoder OpenMessage(const Buffer& message) {
  const std::string_view bytes = message.GetView();
  const MessageHeader header = ReadHeader(message);
  const size_t table_offset = sizeof(header) + header.field_bytes;
  const size_t payload_offset = table_offset + header.table_bytes;
  if (payload_offset > bytes.size() ||
      (IsEnabled(SafetyRule::kVerifyMessageChecksum) &&
       header.checksum !=
           ComputeChecksum(bytes.substr(kChecksumBytes, payload_offset - kChecksumBytes), 0))) {
    return {{}, MakeError(kCorruptionCode, "a message of {} bytes has a wrong checksum", bytes.size())};
  }
  return {bytes.substr(sizeof(header), header.field_bytes),
          DecodeBlobs(bytes.substr(table_offset, header.table_bytes), message.Slice(payload_offset))};
}

}  // namespace mendfs
