// The encoding of structures that can gain fields: plain structs in the wire format of Protocol
// Buffers. A structure lists its members in kFields, and keeps the fields that it does not know in
// `unknown_fields`.
//
//   type of the member                 encoding                          omitted if
//   integer, bool, enumeration         varint                            0
//   std::string                        bytes                             empty
//   a structure with kFields           message                           never
//   any other structure                bytes: its encoding by codec.h    never
//   std::optional, std::variant        the value that it holds           it holds none
//   std::vector of strings or messages a field for each element          empty
//   std::array of messages             a message with a field for each   never
//   any other std::vector              bytes: the elements by codec.h    empty
//
// An absent field decodes as 0 or empty, so that must mean what the structure meant before it had the field.
#pragma once

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <span>
#include <tuple>
#include <utility>

#include "base/codec.h"
#include "base/unknown_fields.h"

namespace mendfs {

// A number is never changed or used again. A new field takes the next one, and is listed last.
template <typename T, typename Member>
struct Field {
  uint32_t number;
  Member T::* member;
};
template <typename T, typename Member>
Field(uint32_t, Member T::*) -> Field<T, Member>;

// A structure that is omitted while it equals its default value.
template <typename T, typename Member>
struct SparseField : Field<T, Member> {};
template <typename T, typename Member>
SparseField(uint32_t, Member T::*) -> SparseField<T, Member>;

// The alternative `Alternative` of a variant member.
template <typename Alternative, typename T, typename Variant>
struct VariantField {
  uint32_t number;
  Variant T::* member;
};
template <typename Alternative, typename T, typename Variant>
constexpr VariantField<Alternative, T, Variant> MakeVariantField(uint32_t number, Variant T::* member) {
  return {number, member};
}

// Specialized as a tuple of fields, before those of the structures that contain T.
template <typename T>
inline constexpr std::nullptr_t kFields = nullptr;

// An element of a list of messages may take 2 bytes of input and a hundred times as much memory.
inline constexpr size_t kMaxMessageListSize = 150000;

namespace tagged_codec {

template <typename T>
concept Message = requires(T value) { value.unknown_fields; };
template <typename T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T>;
// Its bytes in memory are its encoding by codec.h.
template <typename T>
concept Unpadded = std::is_aggregate_v<T> && std::has_unique_object_representations_v<T>;
template <typename T>
concept Repeatable = Message<T> || std::is_same_v<T, std::string>;

template <typename T, typename Member>
constexpr bool StartsMember(const Field<T, Member>& /*field*/) {
  return true;
}

template <typename Alternative, typename T, typename Variant>
constexpr bool StartsMember(const VariantField<Alternative, T, Variant>& /*field*/) {
  return std::is_same_v<Alternative, std::variant_alternative_t<1, Variant>>;
}

template <typename T>
constexpr bool HasValidFieldList() {
  const auto check = [](const auto&... fields) {
    [[maybe_unused]] uint32_t previous_number = 0;
    return ((std::exchange(previous_number, fields.number) < fields.number) && ...) &&
           (size_t{1} + ... + StartsMember(fields)) == boost::pfr::tuple_size_v<T>;
  };
  return std::apply(check, kFields<T>);
}

// Writes the fields of one message.
class FieldWriter {
 public:
  explicit FieldWriter(std::string& output) : output_(output), writer_(output) {}

  template <Message T>
  void WriteMessage(const T& message) {
    static_assert(HasValidFieldList<T>(), "kFields must list every member, with rising numbers");
    std::apply([&](const auto&... fields) { (WriteField(fields, message), ...); }, kFields<T>);
    if (const std::string_view bytes = message.unknown_fields.GetBytes(); !bytes.empty()) output_ += bytes;
  }

 private:
  FieldWriter(FieldWriter& parent, uint32_t number)
      : output_(parent.output_), writer_(parent.writer_, number) {}

  template <typename T, typename Member>
  void WriteField(const Field<T, Member>& field, const T& message) {
    const Member& member = message.*field.member;
    if constexpr (Number<Member>) {
      if (member == Member{}) return;
    } else if constexpr (requires { member.empty(); }) {
      if (member.empty()) return;
    }
    Write(field.number, member);
  }

  template <typename T, typename Member>
  void WriteField(const SparseField<T, Member>& field, const T& message) {
    if (message.*field.member != Member{}) Write(field.number, message.*field.member);
  }

  template <typename Alternative, typename T, typename Variant>
  void WriteField(const VariantField<Alternative, T, Variant>& field, const T& message) {
    if (const auto* value = std::get_if<Alternative>(&(message.*field.member))) Write(field.number, *value);
  }

  template <typename T>
  void Write(uint32_t number, const T& value) {
    if constexpr (Number<T>) {
      writer_.add_uint64(number, static_cast<uint64_t>(value));
    } else if constexpr (std::is_same_v<T, std::string>) {
      writer_.add_bytes(number, value);
    } else if constexpr (Message<T>) {
      const size_t offset = output_.size();
      FieldWriter(*this, number).WriteMessage(value);
      // protozero removes a message without fields.
      if (output_.size() == offset) writer_.add_bytes(number, "", 0);
    } else {
      WritePacked(number, std::span(&value, 1));
    }
  }

  template <typename T>
  void Write(uint32_t number, const std::optional<T>& value) {
    if (value) Write(number, *value);
  }

  template <typename T>
  void Write(uint32_t number, const std::vector<T>& elements) {
    if constexpr (Repeatable<T>) {
      for (const T& element : elements) Write(number, element);
    } else {
      WritePacked(number, std::span(elements));
    }
  }

  template <Message T, size_t Size>
  void Write(uint32_t number, const std::array<T, Size>& elements) {
    FieldWriter list(*this, number);
    for (uint32_t index = 0; index < Size; ++index) list.Write(index + 1, elements[index]);
  }

  template <typename T>
  void WritePacked(uint32_t number, std::span<const T> elements) {
    if constexpr (Unpadded<T>) {
      writer_.add_bytes(number, reinterpret_cast<const char*>(elements.data()), elements.size_bytes());
    } else {
      Encoder encoder;
      for (const T& element : elements) encoder(element);
      writer_.add_bytes(number, encoder.fields.data(), encoder.fields.size());
    }
  }

  std::string& output_;
  protozero::pbf_writer writer_;
};

// Reads the fields of one message. Throws cereal::Exception or protozero::exception.
class FieldReader {
 public:
  explicit FieldReader(std::string_view bytes) : reader_(bytes.data(), bytes.size()) {}

  template <Message T>
  void ReadMessage(T& message) {
    std::apply([&](const auto&... fields) { (ClearNumber(message.*fields.member), ...); }, kFields<T>);
    const auto read_known_field = [&](const auto&... fields) {
      return ((reader_.tag() == fields.number && (ReadField(fields, message), true)) || ...);
    };
    std::string unknown_bytes;
    for (const char* begin = reader_.data().data(); reader_.next(); begin = reader_.data().data()) {
      if (std::apply(read_known_field, kFields<T>)) continue;
      reader_.skip();
      unknown_bytes.append(begin, reader_.data().data());
    }
    if (!unknown_bytes.empty()) message.unknown_fields = UnknownFields(std::move(unknown_bytes));
  }

 private:
  // The initializer of a member need not be 0.
  template <typename T>
  static void ClearNumber(T& member) {
    if constexpr (Number<T>) member = T{};
  }

  [[noreturn, gnu::noinline]] void ThrowViolation(std::string_view violation) const {
    throw cereal::Exception(fmt::format("field {} {}", number_, violation));
  }

  void Require(bool condition, std::string_view violation) const {
    if (!condition) ThrowViolation(violation);
  }

  std::string_view ReadBytes() {
    Require(reader_.wire_type() == protozero::pbf_wire_type::length_delimited, "is not length-delimited");
    const protozero::data_view view = reader_.get_view();
    return {view.data(), view.size()};
  }

  template <typename T, typename Member>
  void ReadField(const Field<T, Member>& field, T& message) {
    number_ = field.number;
    Read(message.*field.member);
  }

  template <typename Alternative, typename T, typename Variant>
  void ReadField(const VariantField<Alternative, T, Variant>& field, T& message) {
    number_ = field.number;
    Read((message.*field.member).template emplace<Alternative>());
  }

  template <typename T>
  void Read(T& value) {
    if constexpr (Number<T>) {
      Require(reader_.wire_type() == protozero::pbf_wire_type::varint, "is not a varint");
      const uint64_t encoded = reader_.get_uint64();
      value = static_cast<T>(encoded);
      Require(static_cast<uint64_t>(value) == encoded, "is out of range");
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = ReadBytes();
    } else if constexpr (Message<T>) {
      FieldReader(ReadBytes()).ReadMessage(value);
    } else if constexpr (Unpadded<T>) {
      const std::string_view bytes = ReadBytes();
      Require(bytes.size() == sizeof(T), "has a wrong size");
      bytes.copy(reinterpret_cast<char*>(&value), sizeof(T));
    } else {
      Decoder decoder(ReadBytes());
      decoder(value);
      Require(decoder.IsAtEnd(), "has a wrong size");
    }
  }

  template <typename T>
  void Read(std::optional<T>& value) {
    Read(value.emplace());
  }

  template <typename T>
  void Read(std::vector<T>& elements) {
    if constexpr (Repeatable<T>) {
      Require(!Message<T> || elements.size() < kMaxMessageListSize, "has too many elements");
      Read(elements.emplace_back());
    } else if constexpr (Unpadded<T>) {
      const std::string_view bytes = ReadBytes();
      Require(bytes.size() % sizeof(T) == 0, "ends within an element");
      elements.resize(bytes.size() / sizeof(T));
      bytes.copy(reinterpret_cast<char*>(elements.data()), bytes.size());
    } else {
      const std::string_view bytes = ReadBytes();
      elements.clear();
      elements.reserve((bytes.size() / sizeof(T)) + 1);
      for (Decoder decoder(bytes); !decoder.IsAtEnd();) decoder(elements.emplace_back());
    }
  }

  template <Message T, size_t Size>
  void Read(std::array<T, Size>& elements) {
    for (FieldReader list(ReadBytes()); list.reader_.next();) {
      Require(list.reader_.tag() <= Size, "has too many elements");
      list.Read(elements[list.reader_.tag() - 1]);
    }
  }

  protozero::pbf_reader reader_;
  uint32_t number_ = 0;  // Of the field that is being read.
};

}  // namespace tagged_codec

template <typename T>
void AppendTagged(const T& message, std::string& output) {
  tagged_codec::FieldWriter(output).WriteMessage(message);
}

// Fails with EBADMSG.
template <typename T>
Result<T> DecodeTagged(std::string_view bytes) {
  Result<T> message;
  try {
    tagged_codec::FieldReader(bytes).ReadMessage(*message);
  } catch (const cereal::Exception& exception) {
    message = MakeError(EBADMSG, "malformed encoding: {}", exception.what());
  } catch (const protozero::exception& exception) {
    message = MakeError(EBADMSG, "malformed encoding: {}", exception.what());
  }
  return message;
}

// For the `load` of a structure that declares IsTagged. Throws as the positional encoding does.
template <typename T>
void LoadTagged(std::string_view bytes, T& message) {
  try {
    tagged_codec::FieldReader(bytes).ReadMessage(message);
  } catch (const protozero::exception& exception) {
    throw cereal::Exception(exception.what());
  }
}

// These two encode the last part of a request or a reply. It has no length, so it takes 0 bytes if it is
// empty, and a program that does not know it ignores it.
template <typename T>
void SaveTagged(Encoder& encoder, const T& message) {
  std::string bytes;
  AppendTagged(message, bytes);
  encoder.WriteBytes(bytes.data(), bytes.size());
}

template <typename T>
void LoadTagged(Decoder& decoder, T& message) {
  LoadTagged(decoder.TakeRemainingBytes(), message);
}

}  // namespace mendfs
