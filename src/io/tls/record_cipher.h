#pragma once

#include <sys/uio.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace walbd::tls {

inline constexpr size_t kRecordHeaderSize = 5;
inline constexpr size_t kMaxContentSize = 16 * kKiB;
inline constexpr size_t kTagSize = 16;
// Of a record without padding: the header, the content type and the tag.
inline constexpr size_t kRecordOverhead = kRecordHeaderSize + 1 + kTagSize;
inline constexpr size_t kMaxRecordSize = kMaxContentSize + kRecordOverhead;

using TrafficSecret = std::array<uint8_t, 32>;

enum class ContentType : uint8_t {
  kInvalid = 0,
  kAlert = 21,
  kHandshake = 22,
  kApplicationData = 23
};

struct CpuFeatures {
  bool has_sse4_2 = false;
  bool has_aes_ni = false;
  bool has_pclmulqdq = false;
};

CpuFeatures DetectCpuFeatures();
// Fails unless RecordCipher can run on a CPU with `features`.
Status CheckCpuFeatures(const CpuFeatures& features);

// Reads consecutive bytes from several ranges.
class GatherReader {
 public:
  explicit GatherReader(std::span<const iovec> vectors) : vectors_(vectors) {}

  // Returns the next contiguous bytes, at most `max_size`. There must be some.
  ByteSpan Read(size_t max_size);

 private:
  std::span<const iovec> vectors_;
  size_t offset_ = 0;  // In the first vector.
};

// One direction of TLS_AES_128_GCM_SHA256 (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3). It uses
// Intel's library, whose AES-GCM is over four times as fast as OpenSSL 3.0's on a CPU with VAES
// (journal/tls-data-path.md).
class RecordCipher {
 public:
  struct Content {
    ContentType type;
    size_t size;
  };

  // `record_count` records have used `secret` so far.
  explicit RecordCipher(const TrafficSecret& secret, uint64_t record_count = 0);
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;
  ~RecordCipher();

  const TrafficSecret& GetSecret() const { return secret_; }
  // The number of records under the current key.
  uint64_t GetRecordCount() const { return record_count_; }
  // Moves to the next traffic secret, as after a KeyUpdate message.
  void UpdateKey();

  // Writes a record with the next `size` bytes of `content` to `output`, and returns its end.
  uint8_t* Seal(ContentType type, GatherReader& content, size_t size, uint8_t* output);
  // `record` has at least kRecordOverhead bytes, and `output` has room for as many as it has.
  // Returns nothing unless it is authentic; `output` must then be ignored. A record of only
  // padding has the type kInvalid.
  std::optional<Content> Open(ByteSpan record, uint8_t* output);

 private:
  struct ExpandedKey;
  using Nonce = std::array<uint8_t, 12>;

  void DeriveKey();
  Nonce TakeNonce();

  TrafficSecret secret_;
  std::unique_ptr<ExpandedKey> key_;
  Nonce initialization_vector_{};
  uint64_t record_count_ = 0;
};

}  // namespace walbd::tls
