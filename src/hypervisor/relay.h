#pragma once

#include <filesystem>

#include "base/result.h"

namespace walbd::relay {

// Acts as the D-Bus of each QEMU's dbus-vmstate object, and forwards its calls to the gateway that
// shares `directory`. It uses the socket that systemd has passed, or else creates one. QEMU never
// reconnects the object, which is why this is a process of its own, whose connections systemd keeps
// across its restarts. Returns only on failure.
Status RunRelay(const std::filesystem::path& directory);

}  // namespace walbd::relay
