#pragma once

#include <string>

namespace walbd {

// Returns the virtio serial number of a volume, which has at most 20 characters: the name if it
// fits, and otherwise its first 7 characters, '+' and the first 12 hexadecimal digits of its
// SHA-256. No name contains '+'. Guests mount disks by this value, so it must never change.
std::string MakeDiskSerial(const std::string& volume_name);

}  // namespace walbd
