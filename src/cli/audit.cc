#include "cli/audit.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <ctime>

#include "metadata/audit_log.h"

namespace walbd {
namespace {

std::string DescribeLocalUser() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), host.size() - 1);
  const passwd* account = ::getpwuid(::getuid());
  const std::string user = account != nullptr ? account->pw_name : std::to_string(::getuid());
  const char* sudo_user = std::getenv("SUDO_USER");
  return fmt::format("{}@{}{}", user, host.data(),
                     sudo_user != nullptr ? fmt::format(", sudo from {}", sudo_user) : "");
}

}  // namespace

Task<> RecordAudit(KeyValueStore& store, std::vector<std::string> actions) {
  if (actions.empty()) co_return;
  const PeerIdentity& identity = tls::GetProcessCredentials()->GetIdentity();
  const std::string author =
      fmt::format("{:%FT%TZ} {} {} ({})", fmt::gmtime(std::time(nullptr)),
                  GetRoleName(identity.role), identity.name, DescribeLocalUser());
  for (std::string& action : actions)
    action = absl::Utf8SafeCEscape(fmt::format("{}: {}", author, action));
  const Status recorded = co_await AppendAuditLines(store, actions);
  if (recorded) co_return;
  for (const std::string& line : actions) {
    spdlog::warn("etcd may lack this audit line ({}): {}", recorded.error().message, line);
  }
}

void AddAuditedAction(std::string action, const Status& status, std::vector<std::string>& actions) {
  if (!status && !IsTransient(status.error())) return;
  if (!status) action += fmt::format(" (not confirmed: {})", status.error().message);
  actions.push_back(std::move(action));
}

}  // namespace walbd
