#pragma once

// Reads the content of a disk image that is not raw. `qemu-img convert` writes it to an NBD export
// on a socket pair, so there is no temporary file, no other process can connect, and what the image
// leaves unallocated is never transferred.

#include <memory>
#include <string>

#include "cli/volume/image_file.h"

namespace walbd {

struct ConversionOptions {
  std::string qemu_driver;
  // An untrusted image can name any file or URL as its backing file, data file or extent.
  bool follows_references = false;
};

// Fails unless `file` is a file or a block device with an intact image of that format. It must not
// change until the source has been read.
Result<std::unique_ptr<ImageSource>> ConvertImage(const ImageReader& file,
                                                  const ConversionOptions& options);

}  // namespace walbd
