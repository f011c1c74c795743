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

// An NBD export's name, or a vhost-user socket's without ".sock":
//   NAME[@ro|@live][@single|@ID[+N]|@ID:ATTACHMENT[@ATTACHMENT_ID]]
//   NAME@snapshot:SNAPSHOT[@SNAPSHOT_ID], only for NBD
struct ExportName {
  std::string volume_name;
  ExportAccess access = ExportAccess::kReadWrite;
  // A nonzero id must be that of the volume `volume_name`. Without `attachment_name` it marks the
  // client as a VM.
  uint64_t volume_id = 0;
  // N, or 0 without it. It distinguishes a new disk from an earlier one of the same VM.
  uint8_t disk_number = 0;
  std::string attachment_name;  // Of `walbd attachment create`. It passes ValidateName.
  bool is_single = false;       // "@single". A plain client's connection replaces its earlier one.
  std::string snapshot_name;    // It passes ValidateName. `access` is then kReadOnly.
  uint64_t snapshot_id = 0;     // A nonzero id must be that of the snapshot `snapshot_name`.
  // A nonzero id must be that of the attachment `attachment_name`, so that the reconnect of a
  // fenced client does not reach a later attachment of the same name.
  uint64_t attachment_id = 0;

  // `text` is untrusted. Fails with kInvalidArgument.
  static Result<ExportName> Parse(std::string_view text);
  std::string Format() const;
  bool IsReadOnly() const { return access != ExportAccess::kReadWrite; }

  bool operator==(const ExportName&) const = default;
};

}  // namespace walbd
