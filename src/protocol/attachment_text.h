#pragma once

#include <fmt/format.h>

#include <string>

#include "protocol/attachment.h"

namespace walbd {

// For example "host1 (VM process 4242)".
inline std::string FormatAttachment(const Attachment& attachment) {
  return fmt::format("{} (VM process {})", attachment.gateway_name, attachment.vm.process_id);
}

}  // namespace walbd
