#include "gateway/nbd/server.h"

#include <functional>
#include <utility>

#include "io/address.h"

namespace walbd::nbd {

Status Server::Listen(const std::string& address) {
  if (Status valid = ValidateListenAddress(address); !valid) return valid;
  Result<std::unique_ptr<Listener>> listener =
      loop_.Listen(address, std::bind_front(&Server::Accept, this, RequiresTls(address)));
  if (!listener) return std::unexpected(std::move(listener.error()));
  listeners_.push_back(std::move(*listener));
  return {};
}

void Server::Accept(bool requires_tls, std::unique_ptr<Stream> stream) {
  const uint64_t id = next_negotiation_id_++;
  negotiations_.emplace(
      id, std::make_unique<Negotiation>(loop_, std::move(stream), provider_, resumer_, requires_tls,
                                        [this, id] { negotiations_.erase(id); }));
  if (requires_tls) recent_remote_ids_.push_back(id);
  if (recent_remote_ids_.size() <= kMaxAwaitingTlsCount) return;
  const auto oldest = negotiations_.find(recent_remote_ids_.front());
  recent_remote_ids_.pop_front();
  if (oldest != negotiations_.end() && oldest->second->AwaitsTls()) negotiations_.erase(oldest);
}

Status ValidateListenAddress(const std::string& address) {
  const Result<Address> parsed = ParseAddress(address);
  if (!parsed) return std::unexpected(parsed.error());
  if (parsed->IsWildcard()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "NBD address '{}' must name the host that clients connect to and that the "
                     "gateway's certificate lists",
                     address);
  }
  return {};
}

bool RequiresTls(const std::string& address) {
  const Result<Address> parsed = ParseAddress(address);
  return !parsed || !parsed->IsLoopback();
}

}  // namespace walbd::nbd
