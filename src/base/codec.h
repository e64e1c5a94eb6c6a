// The positional encoding of messages and fixed rows: a cereal archive over memory that bounds every length.
// An aggregate is encoded as its fields in declaration order, so a released one never changes. tagged_codec.h
// is for structures that can gain fields.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/blob_bytes.h"
#include "base/result.h"

namespace mendfs {

static_assert(std::endian::native == std::endian::little, "integers are encoded in little-endian order");

using Fragments = absl::InlinedVector<Buffer, 2>;
using BlobList = absl::InlinedVector<BlobBytes, 1>;

// A BlobBytes field is encoded as its size. Its bytes travel uncopied after the fields: see rpc/envelope.
class Encoder : public cereal::OutputArchive<Encoder, cereal::AllowEmptyClassElision> {
 public:
  Encoder() : OutputArchive(this) {}

  void WriteBytes(const void* bytes, size_t size) {
    const size_t offset = fields.size();
    fields.resize(offset + size);
    std::copy_n(static_cast<const char*>(bytes), size, fields.data() + offset);
  }
  std::string_view GetFields() const { return {fields.data(), fields.size()}; }

  fmt::basic_memory_buffer<char, 1024> fields;
  absl::InlinedVector<const BlobBytes*, 2> blobs;  // They point into the encoded values.
  std::string header_extension;                    // See rpc/envelope.h.
};

class Decoder : public cereal::InputArchive<Decoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Decoder(std::string_view fields) : InputArchive(this), fields_(fields) {}
  // If `blobs` is an error, the input as a whole is unusable, and nothing decodes.
  Decoder(std::string_view fields, Result<BlobList> blobs, std::string_view header_extension = {})
      : InputArchive(this), fields_(fields), blobs_(std::move(blobs)), header_extension_(header_extension) {}

  std::string_view GetHeaderExtension() const { return header_extension_; }

  const Error* FindInputError() const { return blobs_ ? nullptr : &blobs_.error(); }

  // Fails with EBADMSG if the input is truncated or invalid.
  template <typename T>
  Result<T> DecodeNext() {
    return DecodeWith<T>([this](T& value) { return (*this)(value), Result<>(); });
  }

  // The same for a value that decode(value) reads from this decoder. That function returns a Result<>.
  template <typename T>
  Result<T> DecodeWith(auto decode) {
    if (!blobs_) return tl::unexpected(blobs_.error());
    try {
      Result<T> value;
      if (Result<> result = decode(*value); !result) value = tl::unexpected(std::move(result.error()));
      return value;
    } catch (const cereal::Exception& exception) {
      return MakeError(EBADMSG, "malformed encoding: {}", exception.what());
    }
  }

  bool IsAtEnd() const { return fields_.empty(); }

  std::string_view TakeRemainingBytes() { return std::exchange(fields_, {}); }

  void RequireBytes(size_t size) const {
    if (size > fields_.size()) throw cereal::Exception("a length exceeds the input");
  }

  void ReadBytes(void* output, size_t size) {
    RequireBytes(size);
    std::copy_n(fields_.begin(), size, static_cast<char*>(output));
    fields_.remove_prefix(size);
  }

  BlobBytes TakeBlob(size_t size) {
    if (next_blob_index_ == blobs_->size() || (*blobs_)[next_blob_index_].GetSize() != size)
      throw cereal::Exception("a blob is missing or has another size");
    return std::move((*blobs_)[next_blob_index_++]);
  }

 private:
  std::string_view fields_;
  Result<BlobList> blobs_;
  std::string_view header_extension_;
  size_t next_blob_index_ = 0;
};

// REQUIRES: T has no BlobBytes field.
template <typename T>
std::string Encode(const T& value) {
  Encoder encoder;
  encoder(value);
  return std::string(encoder.GetFields());
}

template <typename T>
Result<T> Decode(std::string_view bytes) {
  return Decoder(bytes).DecodeNext<T>();
}

// For bytes that this program encoded and a checksum protected.
template <typename T>
T DecodeTrusted(std::string_view bytes) {
  Result<T> value = Decode<T>(bytes);
  MENDFS_CHECK(value);
  return std::move(*value);
}

// NOLINTBEGIN(readability-identifier-naming): cereal finds these functions by name.
template <typename T>
  requires std::is_arithmetic_v<T>
void save(Encoder& encoder, const T& value) {
  encoder.WriteBytes(&value, sizeof(value));
}

template <typename T>
  requires std::is_arithmetic_v<T>
void load(Decoder& decoder, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, uint8_t, T> encoded{};
  decoder.ReadBytes(&encoded, sizeof(encoded));
  value = static_cast<T>(encoded);
}

template <typename T>
void save(Encoder& encoder, const cereal::BinaryData<T>& bytes) {
  encoder.WriteBytes(bytes.data, bytes.size);
}

template <typename T>
void load(Decoder& decoder, cereal::BinaryData<T>& bytes) {
  decoder.ReadBytes(bytes.data, bytes.size);
}

template <typename T>
void save(Encoder& encoder, const cereal::SizeTag<T>& tag) {
  encoder(static_cast<uint32_t>(tag.size));
}

template <typename T>
void load(Decoder& decoder, cereal::SizeTag<T>& tag) {
  uint32_t size = 0;
  decoder(size);
  decoder.RequireBytes(size);
  tag.size = size;
}

// Grows with the decoded elements. cereal would allocate the claimed count first, which can take a hundred
// times the size of the input.
template <typename T>
  requires(!std::is_arithmetic_v<T>)
void load(Decoder& decoder, std::vector<T>& elements) {
  constexpr size_t kMaxReservedCount = 1024;
  cereal::size_type count = 0;
  decoder(cereal::make_size_tag(count));
  elements.clear();
  elements.reserve(std::min<size_t>(count, kMaxReservedCount));
  while (elements.size() < count) decoder(elements.emplace_back());
}

inline void save(Encoder& encoder, const BlobBytes& blob) {
  encoder(static_cast<uint32_t>(blob.GetSize()));
  encoder.blobs.push_back(&blob);
}

inline void load(Decoder& decoder, BlobBytes& blob) {
  uint32_t size = 0;
  decoder(size);
  blob = decoder.TakeBlob(size);
}

template <typename Archive, typename T>
void serialize(Archive& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}

// A structure that declares IsTagged has its own save and load. See SaveTagged.
template <typename Archive, typename T>
  requires(std::is_aggregate_v<T> && !std::ranges::range<T> && !std::is_same_v<T, std::monostate> &&
           !requires { typename T::IsTagged; })
void serialize(Archive& archive, T& aggregate) {
  boost::pfr::for_each_field(aggregate, [&archive](auto& field) { archive(field); });
}
// NOLINTEND(readability-identifier-naming)

}  // namespace mendfs

CEREAL_SETUP_ARCHIVE_TRAITS(mendfs::Decoder, mendfs::Encoder)
