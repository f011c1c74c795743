#include "io/tls/record_cipher.h"

// Its old names, such as SHA1, collide with those of OpenSSL.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace walbd::tls {
namespace {

constexpr size_t kKeySize = 16;
constexpr uint8_t kLegacyVersionByte = 3;

// The table of functions for this CPU. They keep no state in it, so all threads share it. It is
// never freed, because the handshake thread may still be running when the process exits.
const IMB_MGR* GetFunctions() {
  static const IMB_MGR* const kManager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    WALBD_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    WALBD_CHECK(imb_get_errno(manager) == 0);
    return manager;
  }();
  return kManager;
}

// HKDF-Expand-Label with an empty context. The output fits one HMAC.
template <size_t kSize>
std::array<uint8_t, kSize> ExpandLabel(const TrafficSecret& secret, std::string_view label) {
  static_assert(kSize <= sizeof(TrafficSecret));
  const std::string full_label = "tls13 " + std::string(label);
  const std::string input =
      std::string{0, kSize, static_cast<char>(full_label.size())} + full_label + std::string{0, 1};
  TrafficSecret digest{};
  WALBD_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(),
                   reinterpret_cast<const uint8_t*>(input.data()), input.size(), digest.data(),
                   nullptr) != nullptr);
  std::array<uint8_t, kSize> output{};
  std::copy_n(digest.begin(), kSize, output.begin());
  return output;
}

}  // namespace

struct RecordCipher::ExpandedKey {
  alignas(64) gcm_key_data data;
};

CpuFeatures DetectCpuFeatures() {
  return {.has_sse4_2 = __builtin_cpu_supports("sse4.2") != 0,
          .has_aes_ni = __builtin_cpu_supports("aes") != 0,
          .has_pclmulqdq = __builtin_cpu_supports("pclmul") != 0};
}

Status CheckCpuFeatures(const CpuFeatures& features) {
  std::string missing_names;
  if (!features.has_sse4_2) missing_names += " SSE4.2";
  if (!features.has_aes_ni) missing_names += " AES-NI";
  if (!features.has_pclmulqdq) missing_names += " PCLMULQDQ";
  if (missing_names.empty()) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "the CPU lacks instructions that TLS needs:{}; if this is a QEMU guest, start it "
      "with `-cpu host`",
      missing_names);
}

ByteSpan GatherReader::Read(size_t max_size) {
  const iovec& vector = vectors_.front();
  const ByteSpan bytes(static_cast<const uint8_t*>(vector.iov_base) + offset_,
                       std::min(vector.iov_len - offset_, max_size));
  offset_ += bytes.size();
  if (offset_ == vector.iov_len) {
    vectors_ = vectors_.subspan(1);
    offset_ = 0;
  }
  return bytes;
}

RecordCipher::RecordCipher(const TrafficSecret& secret, uint64_t record_count)
    : secret_(secret), key_(std::make_unique<ExpandedKey>()) {
  DeriveKey();
  record_count_ = record_count;
}

RecordCipher::~RecordCipher() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
  OPENSSL_cleanse(key_.get(), sizeof(ExpandedKey));
}

void RecordCipher::UpdateKey() {
  secret_ = ExpandLabel<sizeof(TrafficSecret)>(secret_, "traffic upd");
  DeriveKey();
}

uint8_t* RecordCipher::Seal(ContentType type, GatherReader& content, size_t size, uint8_t* output) {
  WALBD_CHECK(size <= kMaxContentSize);
  const size_t body_size = size + kRecordOverhead - kRecordHeaderSize;
  const std::array<uint8_t, kRecordHeaderSize> header = {
      std::to_underlying(ContentType::kApplicationData), kLegacyVersionByte, kLegacyVersionByte,
      static_cast<uint8_t>(body_size >> 8), static_cast<uint8_t>(body_size)};
  output = std::copy_n(header.data(), header.size(), output);

  // One call on a copy is faster than a call for each piece (journal/node-write-path.md).
  uint8_t* end = output;
  while (end < output + size) {
    const ByteSpan bytes = content.Read(output + size - end);
    end = std::copy_n(bytes.data(), bytes.size(), end);
  }
  *end++ = std::to_underlying(type);
  gcm_context_data context;
  GetFunctions()->gcm128_enc(&key_->data, &context, output, output, end - output,
                             TakeNonce().data(), header.data(), header.size(), end, kTagSize);
  return end + kTagSize;
}

std::optional<RecordCipher::Content> RecordCipher::Open(ByteSpan record, uint8_t* output) {
  WALBD_CHECK(record.size() >= kRecordOverhead);
  size_t size = record.size() - kRecordHeaderSize - kTagSize;
  gcm_context_data context;
  std::array<uint8_t, kTagSize> tag{};
  GetFunctions()->gcm128_dec(&key_->data, &context, output, &record[kRecordHeaderSize], size,
                             TakeNonce().data(), record.data(), kRecordHeaderSize, tag.data(),
                             tag.size());
  if (CRYPTO_memcmp(tag.data(), record.last(kTagSize).data(), kTagSize) != 0) return std::nullopt;
  while (size > 1 && output[size - 1] == 0) --size;  // Padding.
  return Content{static_cast<ContentType>(output[size - 1]), size - 1};
}

void RecordCipher::DeriveKey() {
  GetFunctions()->gcm128_pre(ExpandLabel<kKeySize>(secret_, "key").data(), &key_->data);
  initialization_vector_ = ExpandLabel<sizeof(Nonce)>(secret_, "iv");
  record_count_ = 0;
}

RecordCipher::Nonce RecordCipher::TakeNonce() {
  Nonce nonce = initialization_vector_;
  uint8_t* const counter_bytes = nonce.data() + nonce.size() - sizeof(record_count_);
  uint64_t counter = 0;
  std::memcpy(&counter, counter_bytes, sizeof(counter));
  counter ^= std::byteswap(record_count_++);
  std::memcpy(counter_bytes, &counter, sizeof(counter));
  return nonce;
}

}  // namespace walbd::tls
