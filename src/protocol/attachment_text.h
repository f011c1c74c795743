#pragma once

#include <fmt/format.h>

#include <string>

#include "protocol/attachment.h"

namespace walbd {

// For example "host1 (VM process 4242)" or "host1 (attachment cinder-7)".
inline std::string FormatHolder(const Holder& holder) {
  if (holder.IsReaderGroup()) return fmt::format("{} (read-only VMs)", holder.gateway_name);
  return holder.vm ? fmt::format("{} (VM process {})", holder.gateway_name, holder.vm->process_id)
                   : fmt::format("{} (attachment {})", holder.gateway_name, holder.name);
}

}  // namespace walbd
