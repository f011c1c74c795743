#include "gateway/disk_serial.h"

#include <fmt/format.h>
#include <linux/virtio_blk.h>
#include <openssl/sha.h>

#include <array>
#include <cstdint>
#include <span>

#include "base/check.h"

namespace walbd {

std::string MakeDiskSerial(const std::string& volume_name) {
  if (volume_name.size() <= VIRTIO_BLK_ID_BYTES) return volume_name;
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  WALBD_CHECK(SHA256(reinterpret_cast<const uint8_t*>(volume_name.data()), volume_name.size(),
                     digest.data()) != nullptr);
  return fmt::format("{:.7}+{:02x}", volume_name, fmt::join(std::span(digest).first(6), ""));
}

}  // namespace walbd
