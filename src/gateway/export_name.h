#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace walbd {

enum class ExportAccess : uint8_t {
  kReadWrite,
  kReadOnly,  // "@ro". Refused while the volume is attached to a VM.
  kLive,      // "@live". Read-only, and admitted beside a VM that writes through this gateway.
};

// An NBD export's name, or a vhost-user socket's without ".sock": NAME[@ro|@live][@ID[+N]].
struct ExportName {
  std::string volume_name;
  ExportAccess access = ExportAccess::kReadWrite;
  // A nonzero id marks the client as a VM, and must equal the id of the volume `volume_name`.
  uint64_t volume_id = 0;
  // N, or 0 without it. It distinguishes a new NBD disk from an earlier one of the same VM.
  uint8_t disk_number = 0;

  // `text` is untrusted. Fails with kInvalidArgument.
  static Result<ExportName> Parse(std::string_view text);
  std::string Format() const;
  bool IsReadOnly() const { return access != ExportAccess::kReadWrite; }

  bool operator==(const ExportName&) const = default;
};

}  // namespace walbd
