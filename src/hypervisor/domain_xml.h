#pragma once

// Reads and edits libvirt's definition of a domain.

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace walbd {

// The namespace of the marker: an element of <metadata> that names the relay of an object which a
// running domain has got through its monitor, and which its definition therefore lacks.
inline constexpr const char* kMarkerNamespace = "urn:walbd";

std::string FormatVmstateMarker(std::string_view relay_address);

// Returns the element of <domain> that gives QEMU the object.
std::string FormatVmstateElement(std::string_view relay_address);

// Returns the definition with the object, or "" if it already has it. Fails if the definition has
// another program's object, because QEMU permits only one.
Result<std::string> AddVmstateObject(std::string_view xml, std::string_view relay_address);

// Like AddVmstateObject, with the marker's address. Returns "" for a definition without a marker.
Result<std::string> AddMarkedVmstateObject(std::string_view xml);

Result<std::vector<std::filesystem::path>> ListVhostUserSockets(std::string_view xml);

}  // namespace walbd
