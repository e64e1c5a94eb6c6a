#include "rpc/envelope.h"

#include <cstring>

#include "base/checksum.h"
#include "base/network.h"
#include "base/tagged_codec.h"
#include "base/test_hooks.h"
#include "protocol/request_codes.h"

namespace mendfs {

template <>
inline constexpr auto kFields<HeaderExtension> = std::tuple{
    Field{1, &HeaderExtension::required_level},   Field{2, &HeaderExtension::usable_level},
    Field{3, &HeaderExtension::slot_map_version}, Field{150, &HeaderExtension::layout_version},
    Field{151, &HeaderExtension::import_move_id}, Field{152, &HeaderExtension::is_replication},
    Field{153, &HeaderExtension::redirect},
};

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

template <typename RequestType>
void DecodeBody(Decoder& decoder, Request& request) {
  decoder(request.emplace<RequestType>());
}

using BodyDecoder = void (*)(Decoder&, Request&);

// By request code. Null where a code is unused.
constexpr auto kBodyDecoders =
    []<typename... RequestTypes>(std::type_identity<std::variant<RequestTypes...>>) {
      std::array<BodyDecoder, std::max({kRequestCode<RequestTypes>...}) + 1> decoders{};
      ((decoders[kRequestCode<RequestTypes>] = DecodeBody<RequestTypes>), ...);
      return decoders;
    }(std::type_identity<Request>());

// Removes the extension and its size from the end of `fields`.
Result<std::string_view> TakeHeaderExtension(std::string_view& fields) {
  const size_t end = fields.size() - std::min(fields.size(), sizeof(uint32_t));
  uint32_t size = UINT32_MAX;
  fields.copy(reinterpret_cast<char*>(&size), sizeof(size), end);
  if (size > end) return MakeError(kCorruptionCode, "the header extension of a message exceeds its fields");
  const std::string_view extension = fields.substr(end - size, size);
  fields = fields.substr(0, end - size);
  return extension;
}

}  // namespace

void save(Encoder& encoder, const HeaderExtension& extension) {
  AppendTagged(extension, encoder.header_extension);
}

void load(Decoder& decoder, HeaderExtension& extension) {
  if (!decoder.GetHeaderExtension().empty()) LoadTagged(decoder.GetHeaderExtension(), extension);
}

Fragments FinishMessage(Encoder& encoder) {
  const std::string& extension = encoder.header_extension;
  if (!extension.empty()) {
    encoder.WriteBytes(extension.data(), extension.size());
    encoder(static_cast<uint32_t>(extension.size()));
  }
  MessageHeader header{.field_bytes = static_cast<uint32_t>(encoder.fields.size() - sizeof(MessageHeader))};
  Fragments fragments(1);
  for (const BlobBytes* blob : encoder.blobs) {
    encoder(BlobEntry{blob->GetKeyChecksum(), blob->GetOffset(), static_cast<uint32_t>(blob->GetSize())});
    encoder.WriteBytes(blob->GetChecksums().data(), blob->GetChecksums().size() * sizeof(uint64_t));
    fragments.push_back(blob->GetBuffer());
  }
  header.table_bytes = encoder.fields.size() - sizeof(MessageHeader) - header.field_bytes;
  if (!extension.empty()) header.field_bytes |= kHeaderExtensionFlag;
  std::memcpy(encoder.fields.data(), &header, sizeof(header));
  header.checksum = ComputeChecksum(encoder.GetFields().substr(kChecksumBytes), 0);
  std::memcpy(encoder.fields.data(), &header.checksum, kChecksumBytes);
  fragments.front() = Buffer::Copy(encoder.GetFields());
  return fragments;
}

Fragments EncodeRequest(RequestId id, const Request& request, const FeatureLevels& levels,
                        RequestFlags flags) {
  Encoder encoder;
  encoder(MessageHeader{}, id, HeaderExtension::Make(levels, flags));
  std::visit([&]<typename RequestType>(const RequestType& body) { encoder(kRequestCode<RequestType>, body); },
             request);
  return FinishMessage(encoder);
}

Result<RequestEnvelope> DecodeRequest(const Buffer& message) {
  if (const uint32_t field_bytes = ReadHeader(message).field_bytes & ~kHeaderExtensionFlag;
      field_bytes > kMaxRequestFieldBytes) {
    return MakeError(EBADMSG, "a request has {} bytes of fields; the limit is {}", field_bytes,
                     kMaxRequestFieldBytes);
  }
  Decoder decoder = OpenMessage(message);
  return decoder.DecodeWith<RequestEnvelope>([&](RequestEnvelope& envelope) -> Result<> {
    RequestCode code = 0;
    decoder(envelope.id, code, envelope.extension);
    if (code >= kBodyDecoders.size() || kBodyDecoders[code] == nullptr)
      return MakeError(ENOSYS, "request code {} is unknown", code);
    kBodyDecoders[code](decoder, envelope.request);
    return {};
  });
}

Decoder OpenMessage(const Buffer& message) {
  const std::string_view bytes = message.GetView();
  const MessageHeader header = ReadHeader(message);
  const size_t field_bytes = header.field_bytes & ~kHeaderExtensionFlag;
  const size_t table_offset = sizeof(header) + field_bytes;
  const size_t payload_offset = table_offset + header.table_bytes;
  if (payload_offset > bytes.size() ||
      (IsEnabled(SafetyRule::kVerifyMessageChecksum) &&
       header.checksum !=
           ComputeChecksum(bytes.substr(kChecksumBytes, payload_offset - kChecksumBytes), 0))) {
    return {{}, MakeError(kCorruptionCode, "a message of {} bytes has a wrong checksum", bytes.size())};
  }
  std::string_view fields = bytes.substr(sizeof(header), field_bytes);
  const Result<std::string_view> extension =
      field_bytes == header.field_bytes ? std::string_view() : TakeHeaderExtension(fields);
  if (!extension) return {{}, tl::unexpected(extension.error())};
  return {fields, DecodeBlobs(bytes.substr(table_offset, header.table_bytes), message.Slice(payload_offset)),
          *extension};
}

}  // namespace mendfs
