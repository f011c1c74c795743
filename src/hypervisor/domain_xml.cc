#include "hypervisor/domain_xml.h"

#include <pugixml.hpp>
#include <sstream>

#include "hypervisor/vmstate_object.h"

namespace walbd {
namespace {

constexpr const char* kQemuNamespace = "http://libvirt.org/schemas/domain/qemu/1.0";

Status ParseDomain(std::string_view xml, pugi::xml_document& document) {
  const pugi::xml_parse_result result =
      document.load_buffer(xml.data(), xml.size(), pugi::parse_full | pugi::parse_ws_pcdata);
  if (result && document.child("domain")) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the domain's XML is invalid: {}",
                   result ? "its root is not <domain>" : result.description());
}

pugi::xml_node FindChild(pugi::xml_node parent, const char* namespace_uri, const char* name) {
  const std::string query =
      fmt::format("*[namespace-uri()='{}' and local-name()='{}']", namespace_uri, name);
  return parent ? parent.select_node(query.c_str()).node() : pugi::xml_node();
}

}  // namespace

std::string FormatVmstateMarker(std::string_view relay_address) {
  return fmt::format("<vmstate address='{}'/>", relay_address);
}

std::string FormatVmstateElement(std::string_view relay_address) {
  return fmt::format(R"(<commandline xmlns='{}'>
  <arg value='-object'/>
  <arg value='{}'/>
</commandline>
)",
                     kQemuNamespace, FormatVmstateObject(relay_address));
}

Result<std::string> AddVmstateObject(std::string_view xml, std::string_view relay_address) {
  pugi::xml_document document;
  if (Status parsed = ParseDomain(xml, document); !parsed) return std::unexpected(parsed.error());
  pugi::xml_node domain = document.child("domain");
  pugi::xml_node command_line = FindChild(domain, kQemuNamespace, "commandline");
  for (const pugi::xml_node argument : command_line.children()) {
    const std::string_view value = argument.attribute("value").value();
    if (!value.contains("dbus-vmstate")) continue;
    if (value.contains(fmt::format("id-list={}", kVmstateId))) return "";
    return MakeError(ErrorCode::kConflict,
                     "the domain has the object '{}', and QEMU permits only one of that type",
                     value);
  }
  if (!command_line) {
    command_line = domain.append_child("commandline");
    command_line.append_attribute("xmlns") = kQemuNamespace;
  }
  // The arguments need their parent's prefix, and precede its <env> elements.
  const std::string_view parent_name = command_line.name();
  const std::string name = fmt::format("{}arg", parent_name.substr(0, parent_name.find(':') + 1));
  for (const std::string& value : {FormatVmstateObject(relay_address), std::string("-object")}) {
    command_line.prepend_child(name.c_str()).append_attribute("value") = value.c_str();
  }
  std::ostringstream output;
  document.save(output, "", pugi::format_raw | pugi::format_no_declaration);
  return output.str();
}

Result<std::string> AddMarkedVmstateObject(std::string_view xml) {
  pugi::xml_document document;
  if (Status parsed = ParseDomain(xml, document); !parsed) return std::unexpected(parsed.error());
  const pugi::xml_node marker =
      FindChild(document.child("domain").child("metadata"), kMarkerNamespace, "vmstate");
  if (!marker) return "";
  return AddVmstateObject(xml, marker.attribute("address").value());
}

Result<std::vector<std::filesystem::path>> ListVhostUserSockets(std::string_view xml) {
  pugi::xml_document document;
  if (Status parsed = ParseDomain(xml, document); !parsed) return std::unexpected(parsed.error());
  std::vector<std::filesystem::path> paths;
  for (const pugi::xpath_node& path :
       document.select_nodes("/domain/devices/disk[@type='vhostuser']/source/@path")) {
    paths.emplace_back(path.attribute().value());
  }
  return paths;
}

}  // namespace walbd
