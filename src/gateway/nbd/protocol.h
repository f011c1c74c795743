#pragma once

// The constants and the big-endian encoding of the NBD protocol
// (https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md).

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "io/stream.h"

namespace walbd::nbd {

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr size_t kOptionHeaderSize = 16;
inline constexpr size_t kRequestHeaderSize = 28;
inline constexpr size_t kMaxStringSize = 4096;

// The server's handshake flags and the client's have the same bits.
inline constexpr uint16_t kHandshakeFixedNewstyle = 1 << 0;
inline constexpr uint16_t kHandshakeNoZeroes = 1 << 1;

inline constexpr uint16_t kExportHasFlags = 1 << 0;
inline constexpr uint16_t kExportReadOnly = 1 << 1;
inline constexpr uint16_t kExportSendFlush = 1 << 2;
inline constexpr uint16_t kExportSendFua = 1 << 3;
inline constexpr uint16_t kExportSendTrim = 1 << 5;
inline constexpr uint16_t kExportSendWriteZeroes = 1 << 6;
inline constexpr uint16_t kExportSendDontFragment = 1 << 7;
inline constexpr uint16_t kExportCanMultiConn = 1 << 8;
inline constexpr uint16_t kExportSendCache = 1 << 10;
inline constexpr uint16_t kExportSendFastZero = 1 << 11;

inline constexpr uint16_t kCommandFua = 1 << 0;
inline constexpr uint16_t kCommandNoHole = 1 << 1;
inline constexpr uint16_t kCommandDontFragment = 1 << 2;
inline constexpr uint16_t kCommandRequestOne = 1 << 3;
inline constexpr uint16_t kCommandFastZero = 1 << 4;

inline constexpr uint16_t kChunkDone = 1 << 0;

inline constexpr std::string_view kAllocationContextName = "base:allocation";
inline constexpr std::string_view kDirtyBitmapContextPrefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t kAllocationContextId = 1;  // The server's choice.
inline constexpr uint32_t kStateDirty = 1 << 0;
inline constexpr uint32_t kStateHole = 1 << 0;
inline constexpr uint32_t kStateZero = 1 << 1;

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kStartTls = 5,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = 0x80000001,
  kErrorPolicy = 0x80000002,
  kErrorInvalid = 0x80000003,
  kErrorTlsRequired = 0x80000005,
  kErrorUnknown = 0x80000006,
};

enum class InfoType : uint16_t { kExport = 0, kBlockSizes = 3 };

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kCache = 5,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

enum class ChunkType : uint16_t { kOffsetData = 1, kBlockStatus = 5, kError = 0x8001 };

enum class ReplyError : uint32_t {
  kNone = 0,
  kPermission = 1,
  kIo = 5,
  kInvalid = 22,
  kNoSpace = 28,
  kOverflow = 75,
};

// What negotiation has enabled for the transmission phase.
struct Features {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  // The snapshots whose dirty bitmaps are selected. Their context ids follow kAllocationContextId.
  std::vector<uint64_t> base_snapshot_ids;

  size_t CountContexts() const {
    return (has_allocation_context ? 1 : 0) + base_snapshot_ids.size();
  }
};

template <typename T>
concept IntegerField = std::unsigned_integral<T> || std::is_enum_v<T>;

template <IntegerField T>
T SwapByteOrder(T value) {
  static_assert(std::endian::native == std::endian::little);
  if constexpr (std::is_enum_v<T>) {
    return static_cast<T>(std::byteswap(std::to_underlying(value)));
  } else {
    return std::byteswap(value);
  }
}

constexpr size_t GetFieldSize(IntegerField auto value) { return sizeof(value); }
constexpr size_t GetFieldSize(std::string_view text) { return text.size(); }

constexpr uint32_t GetFieldsSize(const auto&... fields) { return (0 + ... + GetFieldSize(fields)); }

// Both return the end of the field.
uint8_t* WriteField(uint8_t* output, IntegerField auto value) {
  value = SwapByteOrder(value);
  std::memcpy(output, &value, sizeof(value));
  return output + sizeof(value);
}
uint8_t* WriteField(uint8_t* output, std::string_view text);

// Queues the concatenation of `fields`: integers, enums and strings.
void SendFields(Stream& stream, const auto&... fields) {
  uint8_t* output = stream.AllocateSendBytes(GetFieldsSize(fields...));
  ((output = WriteField(output, fields)), ...);
}

// Reads fields from untrusted bytes. Past the end, it returns zeros and empty strings.
class FieldReader {
 public:
  explicit FieldReader(ByteSpan input) : input_(input) {}

  template <IntegerField T>
  T Read() {
    T value{};
    const std::string_view bytes = ReadBytes(sizeof(value));
    bytes.copy(reinterpret_cast<char*>(&value), sizeof(value));
    return SwapByteOrder(value);
  }

  std::string_view ReadBytes(size_t size) {
    has_overrun_ = has_overrun_ || size > input_.size();
    if (has_overrun_) return {};
    const std::string_view bytes(reinterpret_cast<const char*>(input_.data()), size);
    input_ = input_.subspan(size);
    return bytes;
  }

  // Reads a 32-bit size and then the string.
  std::string_view ReadString() { return ReadBytes(Read<uint32_t>()); }

  bool HasOverrun() const { return has_overrun_; }
  // True if the reads consumed exactly the input.
  bool IsComplete() const { return !has_overrun_ && input_.empty(); }

 private:
  ByteSpan input_;
  bool has_overrun_ = false;
};

// Returns `text` as a legal protocol string that is also safe to log: at most kMaxStringSize
// printable ASCII characters.
std::string SanitizeMessage(std::string_view text);

}  // namespace walbd::nbd
