#include "protocol/layout_signature.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "base/codec.h"

namespace walbd {

LayoutSignature SignBytes(ByteSpan message, const LayoutKey& key) {
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  WALBD_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), message.data(),
                   message.size(), digest.data(), nullptr) != nullptr);
  LayoutSignature signature;
  Decoder decoder(digest);
  decoder(signature);
  return signature;
}

bool AreSignaturesEqual(const LayoutSignature& first, const LayoutSignature& second) {
  return CRYPTO_memcmp(&first, &second, sizeof(first)) == 0;
}

LayoutSignature ComputeSignature(VolumeLayout layout, const LayoutKey& key) {
  layout.signature = {};
  return SignBytes(Encode(layout), key);
}

bool HasValidSignature(const VolumeLayout& layout, const LayoutKey& key) {
  return AreSignaturesEqual(layout.signature, ComputeSignature(layout, key));
}

}  // namespace walbd
