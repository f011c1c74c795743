#pragma once

// Recognizes the files that are not raw disk images. Only signatures at their own offsets count, so
// a raw disk that holds such a file, an ISO image and a LUKS volume are raw.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace walbd {

inline constexpr size_t kImageHeaderSize = 4096;
inline constexpr size_t kImageFooterSize = 512;

// The two ends of a file. The footer of a pipe is empty until it has been read.
struct ImageEnds {
  std::string header;
  std::string footer;
  uint64_t size_bytes = 0;
};

struct ImageFormat {
  std::string_view name;
  std::string_view qemu_driver;  // Empty if `--format` does not convert it.

  bool operator==(const ImageFormat&) const = default;
};

std::optional<ImageFormat> DetectImageFormat(const ImageEnds& ends);

// Fails, with the format's name and the way to import it, if DetectImageFormat finds one.
Status CheckImageIsRaw(const std::string& path, const ImageEnds& ends);

// Names the kind of other file that qemu-img may open even to describe the image.
std::optional<std::string_view> FindExternalFileKind(const ImageEnds& ends);
bool IsDifferencingVhd(const ImageEnds& ends);
// qemu-img does not notice that.
bool IsTruncatedVhdOrVdi(const ImageEnds& ends);

std::vector<std::string> ListQemuDrivers();

}  // namespace walbd
