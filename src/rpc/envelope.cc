#include "rpc/envelope.h"

#include <cstring>

namespace mendfs {

Fragments FinishMessage(Encoder& encoder) {
  const auto field_bytes = static_cast<uint32_t>(encoder.fields.size() - sizeof(uint32_t));
  std::memcpy(encoder.fields.data(), &field_bytes, sizeof(field_bytes));
  Fragments fragments = std::move(encoder.payloads);
  fragments.insert(fragments.begin(), Buffer::Copy(encoder.GetFields()));
  return fragments;
}

Fragments EncodeRequest(RequestId id, const Request& request) { return EncodeMessage(id, request); }

Result<RequestEnvelope> DecodeRequest(const Buffer& message) {
  return OpenMessage(message).DecodeNext<RequestEnvelope>();
}

Decoder OpenMessage(const Buffer& message) {
  uint32_t field_bytes = 0;
  if (message.GetSize() < sizeof(field_bytes)) return Decoder({});
  std::memcpy(&field_bytes, message.GetView().data(), sizeof(field_bytes));
  if (field_bytes > message.GetSize() - sizeof(field_bytes)) return Decoder({});
  return Decoder(message.GetView().substr(sizeof(field_bytes), field_bytes),
                 message.Slice(sizeof(field_bytes) + field_bytes));
}

}  // namespace mendfs
