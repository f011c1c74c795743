#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace walbd {

// Gives the libvirt domain `domain` the dbus-vmstate object: its QEMU, if that runs, and its
// persistent definition, if it has one. A QEMU that already has the object is connected anew, which
// repairs it after a restart of the relay. An empty `connection_uri` is virsh's default.
Status EnableVmstate(const std::string& connection_uri, const std::string& domain,
                     const std::filesystem::path& relay_directory);

}  // namespace walbd
