#include "admin/audit_batch.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <pwd.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <ctime>

#include "io/tls/credentials.h"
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

std::string FormatAuthor(std::string_view actor, std::string_view origin) {
  return fmt::format("{:%FT%TZ} {} ({})", fmt::gmtime(std::time(nullptr)), actor, origin);
}

std::string FormatLine(std::string_view author, std::string_view action, std::string_view outcome) {
  return absl::Utf8SafeCEscape(fmt::format("{}: {}{}", author, action, outcome));
}

std::string DescribeAuthor(const PeerIdentity* requester) {
  const std::shared_ptr<tls::Credentials> credentials = tls::GetProcessCredentials();
  if (!credentials) return "a process without a certificate";
  const PeerIdentity& own = credentials->GetIdentity();
  const PeerIdentity& identity = requester != nullptr ? *requester : own;
  return FormatAuthor(fmt::format("{} {}", GetRoleName(identity.role), identity.name),
                      requester != nullptr ? "API of " + own.name : DescribeLocalUser());
}

// An operation of several steps may have taken some of them before any error.
std::string DescribeOutcome(const Status& result) {
  if (result) return "";
  return fmt::format(" ({}: {})", IsTransient(result.error()) ? "not confirmed" : "failed",
                     result.error().message);
}

}  // namespace

AuditBatch::AuditBatch(KeyValueStore& store, std::vector<std::string> actions,
                       const PeerIdentity* requester)
    : store_(store),
      batch_id_(store.GetLoop().GenerateRandom()),
      actions_(std::move(actions)),
      author_(DescribeAuthor(requester)) {}

// RecordResults reports a failure of etcd.
Task<> AuditBatch::RecordStart() {
  std::vector<std::string> lines;
  lines.reserve(actions_.size());
  for (const std::string& action : actions_) {
    lines.push_back(FormatLine(author_, action, " (not confirmed: started)"));
  }
  co_await WriteAuditLines(store_, batch_id_, std::move(lines));
}

Task<> AuditBatch::RecordResults(std::vector<Status> results) {
  std::vector<std::string> lines;
  lines.reserve(actions_.size());
  for (size_t index = 0; index < actions_.size(); ++index) {
    lines.push_back(FormatLine(author_, actions_[index], DescribeOutcome(results.at(index))));
  }
  const Status recorded = co_await WriteAuditLines(store_, batch_id_, lines);
  // A certificate that may not write the log may not perform the actions either.
  if (recorded || recorded.error().code == ErrorCode::kPermissionDenied) co_return;
  for (const std::string& line : lines) {
    spdlog::warn("etcd may lack this audit line ({}): {}", recorded.error().message, line);
  }
}

std::string FormatLocalAuditLine(std::string_view actor, std::string_view action) {
  return FormatLine(FormatAuthor(actor, DescribeLocalUser()), action, "");
}

}  // namespace walbd
