#include "writer/qcow2_activation.h"

#include <bit>
#include <cstring>

#include "base/units.h"

namespace walbd {
namespace {

constexpr uint64_t kMagicAndVersion3 = 0x514649fb00000003;
constexpr size_t kAutoclearFeaturesOffset = 88;
constexpr size_t kHeaderLengthOffset = 100;
constexpr uint64_t kAutoclearBitmaps = 1;
constexpr uint32_t kBitmapsExtensionType = 0x23852875;
constexpr size_t kExtensionAlignment = 8;

// Returns 0 if the field exceeds `data`.
template <typename T>
T LoadBigEndian(ByteSpan data, uint64_t offset) {
  static_assert(std::endian::native == std::endian::little);
  T value = 0;
  if (offset + sizeof(T) <= data.size()) std::memcpy(&value, data.data() + offset, sizeof(T));
  return std::byteswap(value);
}

}  // namespace

// The header has the bitmaps extension without its feature bit only while QEMU updates the bitmap
// directory in place.
bool IsQcow2ActivationWrite(uint64_t offset, ByteSpan data) {
  if (offset != 0 || LoadBigEndian<uint64_t>(data, 0) != kMagicAndVersion3 ||
      (LoadBigEndian<uint64_t>(data, kAutoclearFeaturesOffset) & kAutoclearBitmaps) != 0) {
    return false;
  }
  uint64_t extension_offset = LoadBigEndian<uint32_t>(data, kHeaderLengthOffset);
  while (const auto type = LoadBigEndian<uint32_t>(data, extension_offset)) {
    if (type == kBitmapsExtensionType) return true;
    const uint64_t size = LoadBigEndian<uint32_t>(data, extension_offset + sizeof(type));
    extension_offset += (1 + DivideRoundingUp(size, kExtensionAlignment)) * kExtensionAlignment;
  }
  return false;
}

}  // namespace walbd
