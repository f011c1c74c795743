#include "gateway/nbd/server.h"

#include <utility>

#include "io/address.h"

namespace walbd::nbd {

Status Server::Listen(const std::string& address) {
  if (Status valid = ValidateListenAddress(address); !valid) return valid;
  Result<std::unique_ptr<Listener>> listener =
      loop_.Listen(address, [this](std::unique_ptr<Stream> stream) { Accept(std::move(stream)); });
  if (!listener) return std::unexpected(std::move(listener.error()));
  listeners_.push_back(std::move(*listener));
  return {};
}

void Server::Accept(std::unique_ptr<Stream> stream) {
  const uint64_t id = next_negotiation_id_++;
  negotiations_.emplace(id, std::make_unique<Negotiation>(loop_, std::move(stream), provider_,
                                                          [this, id] { negotiations_.erase(id); }));
}

Status ValidateListenAddress(const std::string& address) {
  const Result<Address> parsed = ParseAddress(address);
  if (!parsed) return std::unexpected(parsed.error());
  if (!parsed->IsLoopback()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "NBD address '{}' is neither a Unix socket nor a loopback address, and NBD "
                     "clients are not authenticated",
                     address);
  }
  return {};
}

}  // namespace walbd::nbd
