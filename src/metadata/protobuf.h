#pragma once

// Protocol Buffers messages by field number, for the few that etcd's API needs.

#include <cstdint>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace walbd {

class ProtobufBuilder {
 public:
  ProtobufBuilder& AddBytes(uint32_t field, std::string_view bytes) {
    protozero::pbf_writer(bytes_).add_bytes(field, bytes.data(), bytes.size());
    return *this;
  }
  ProtobufBuilder& AddMessage(uint32_t field, const ProtobufBuilder& message) {
    return AddBytes(field, message.bytes_);
  }
  // Also for booleans and enumerations.
  ProtobufBuilder& AddInteger(uint32_t field, int64_t value) {
    protozero::pbf_writer(bytes_).add_int64(field, value);
    return *this;
  }

  std::string Build() { return std::move(bytes_); }

 private:
  std::string bytes_;
};

// Refers to an encoded message. An absent field is zero or empty. Its methods throw
// protozero::exception on malformed bytes.
class ProtobufView {
 public:
  explicit ProtobufView(std::string_view bytes) : bytes_(bytes) {}

  int64_t GetInteger(uint32_t field) const {
    protozero::pbf_reader reader = CreateReader();
    return reader.next(field, protozero::pbf_wire_type::varint) ? reader.get_int64() : 0;
  }
  std::string_view GetBytes(uint32_t field) const {
    protozero::pbf_reader reader = CreateReader();
    return reader.next(field, kBytesType) ? TakeBytes(reader) : std::string_view();
  }
  ProtobufView GetMessage(uint32_t field) const { return ProtobufView(GetBytes(field)); }
  std::vector<ProtobufView> GetMessages(uint32_t field) const {
    return ListValues<ProtobufView>(field);
  }
  std::vector<std::string> GetStrings(uint32_t field) const {
    return ListValues<std::string>(field);
  }

 private:
  static constexpr auto kBytesType = protozero::pbf_wire_type::length_delimited;

  static std::string_view TakeBytes(protozero::pbf_reader& reader) {
    const protozero::data_view bytes = reader.get_view();
    return {bytes.data(), bytes.size()};
  }
  template <typename T>
  std::vector<T> ListValues(uint32_t field) const {
    std::vector<T> values;
    protozero::pbf_reader reader = CreateReader();
    while (reader.next(field, kBytesType)) values.emplace_back(TakeBytes(reader));
    return values;
  }
  protozero::pbf_reader CreateReader() const { return {bytes_.data(), bytes_.size()}; }

  std::string_view bytes_;
};

}  // namespace walbd
