#include "launcher/nbd_port.h"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "config/files.h"

namespace walbd {

Result<bool> SetNbdPort(const std::filesystem::path& config_path, const std::string& address,
                        bool is_open) {
  toml::table config;
  try {
    config = toml::parse_file(config_path.native());
  } catch (const toml::parse_error&) {
    return false;
  }
  toml::array* addresses = config["gateway"]["listen"].as_array();
  if (addresses == nullptr) return false;
  const auto position =
      std::find_if(addresses->begin(), addresses->end(),
                   [&](const toml::node& node) { return node.value<std::string>() == address; });
  if (is_open == (position != addresses->end())) return false;
  if (is_open) {
    addresses->push_back(address);
  } else {
    addresses->erase(position);
  }
  if (addresses->empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "'{}' has no NBD address but {}, which every local user can reach; add a "
                     "\"unix:PATH\" to its `listen`, or run `walbd dev up --nbd-tcp`",
                     config_path.string(), address);
  }
  std::ostringstream text;
  text << config << '\n';
  if (Status written = WriteTextFile(config_path, text.str()); !written) {
    return std::unexpected(written.error());
  }
  return true;
}

}  // namespace walbd
