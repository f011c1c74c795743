#include "protocol/layout_signature.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "base/codec.h"

namespace walbd {

LayoutSignature ComputeSignature(VolumeLayout layout, const LayoutKey& key) {
  layout.signature = {};
  const std::vector<uint8_t> message = Encode(layout);
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  WALBD_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), message.data(),
                   message.size(), digest.data(), nullptr) != nullptr);
  LayoutSignature signature;
  Decoder decoder(digest);
  decoder(signature);
  return signature;
}

bool HasValidSignature(const VolumeLayout& layout, const LayoutKey& key) {
  const LayoutSignature expected = ComputeSignature(layout, key);
  return CRYPTO_memcmp(&expected, &layout.signature, sizeof(expected)) == 0;
}

}  // namespace walbd
