// Two candidates on the cereal archive of base/codec.h: no tags, as in replica format 2, and a header before
// each field of a structure that can grow. The second handles no unknown field, so its times are lower
// bounds.
#pragma once

#include "base/codec.h"
#include "protocol/value.h"

namespace mendfs::archive_codec {

// The field's number in the low byte, and its size above.
using FieldHeader = uint32_t;

template <typename T>
concept Tagged = requires(T value) { value.unknown_fields; };

template <typename T>
void Write(Encoder& encoder, const T& value) {
  if constexpr (Tagged<T>) {
    boost::pfr::for_each_field(value, [&](const auto& member, size_t index) {
      if constexpr (std::is_same_v<decltype(member), const UnknownFields&>) {
        encoder(uint8_t{0});
      } else {
        if constexpr (requires { member.empty(); }) {
          if (member.empty()) return;
        } else if constexpr (requires { !member; }) {
          if (!member) return;
        }
        const size_t offset = encoder.fields.size() + sizeof(FieldHeader);
        encoder(FieldHeader{});
        Write(encoder, member);
        const auto header = static_cast<FieldHeader>(((encoder.fields.size() - offset) << 8U) + index + 1);
        std::memcpy(encoder.fields.data() + offset - sizeof(header), &header, sizeof(header));
      }
    });
  } else if constexpr (requires { value.has_value(); }) {
    if (value) Write(encoder, *value);
  } else if constexpr (requires { value.index(); }) {
    encoder(static_cast<uint8_t>(value.index()));
    std::visit([&](const auto& alternative) { Write(encoder, alternative); }, value);
  } else if constexpr (requires { value.front().unknown_fields; }) {
    encoder(static_cast<uint32_t>(value.size()));
    for (const auto& element : value) Write(encoder, element);
  } else {
    encoder(value);
  }
}

template <typename T>
void Read(Decoder& decoder, T& value) {
  if constexpr (Tagged<T>) {
    uint8_t number = 0;
    std::array<char, sizeof(FieldHeader) - 1> size{};
    decoder(number);
    boost::pfr::for_each_field(value, [&](auto& member, size_t index) {
      if (number != index + 1) return;
      decoder.ReadBytes(size.data(), size.size());
      Read(decoder, member);
      decoder(number);
    });
  } else if constexpr (requires { value.has_value(); }) {
    Read(decoder, value.emplace());
  } else if constexpr (requires { value.index(); }) {
    uint8_t index = 0;
    decoder(index);
    if (index == 1) Read(decoder, value.template emplace<Inode>());
    if (index == 3) Read(decoder, value.template emplace<Entry>());
  } else if constexpr (requires { value.front().unknown_fields; }) {
    uint32_t count = 0;
    decoder(count);
    while (value.size() < count) Read(decoder, value.emplace_back());
  } else {
    decoder(value);
  }
}

}  // namespace mendfs::archive_codec
